package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/pgoutput/changestream"
	"pgfanout/internal/relay/pgoutput/command"
	"pgfanout/internal/relay/pgoutput/message"
	"pgfanout/internal/relay/pgoutput/slots"
	"pgfanout/internal/relay/pgoutput/wire"
)

// moneySQL tells whether lc_monetary formats an amount as the C locale does.
const moneySQL = `SELECT '-1234567.89'::pg_catalog.numeric::pg_catalog.money::pg_catalog.text OPERATOR(pg_catalog.=) '-$1,234,567.89'`

// startReplication returns an error for a refusal. Once the stream has started, an error ends the session.
func (s *session) startReplication(ctx context.Context, start command.StartReplication) error {
	if s.getTransactionStatus() != 'I' {
		return wire.NewError(wire.CodeActiveTransaction, "START_REPLICATION must not be called inside a transaction")
	}
	log, err := s.getLog()
	if err != nil {
		return err
	}
	options := changestream.Options{Log: log, ToastValues: s.server.ToastValues, SpoolDirectory: s.server.Settings.DataDirectory, OmitsOrigins: start.OmitsOrigins}
	clientEncoding, err := s.chooseFormat(ctx, &options, start.IsBinary)
	if err == nil {
		options.Publications, err = s.authorizePublications(log, clientEncoding, start.Publications)
	}
	if err == nil && start.IncludesMessages {
		options.MessagePrefixes, err = s.authorizeMessages(log)
	}
	// The client may have come from a faster relay, or have just created its publication.
	if err == nil && (start.LSN > log.GetEnd().LSN || publication.CheckPublications(log.GetState(), options.Publications) != nil) {
		err = s.server.Relay.Synchronize(ctx, log)
	}
	if err != nil {
		return err
	}
	if err := publication.CheckPublications(log.GetState(), options.Publications); err != nil {
		return wire.NewError(sqlconn.CodeUndefinedObject, "%s", datum.DecodeText(log.GetState(), err.Error()))
	}
	err = s.useSlot(ctx, start.Slot, func(lease *slots.Lease) error { return s.streamSlot(ctx, lease, start, options) })
	if err == nil {
		s.conn.SendCompletion("COPY 0")
		s.conn.SendCompletion("START_REPLICATION")
	}
	return err
}

// chooseFormat sets options.Format from the settings of the client's session.
func (s *session) chooseFormat(ctx context.Context, options *changestream.Options, isBinary bool) (clientEncoding string, err error) {
	upstream, err := s.connectUpstream(ctx)
	if err != nil {
		return "", err
	}
	hasDefaultMoney, err := upstream.QueryValue(moneySQL)
	options.Format = message.Format{IsBinary: isBinary}
	if hasDefaultMoney != "t" {
		options.Format.MoneyErr = errors.New("a relay formats money only for lc_monetary C: set binary = true, or lc_monetary=C on the client and its connection")
	}
	clientEncoding, serverEncoding := upstream.Parameters["client_encoding"], options.Log.GetState().Database.Encoding
	switch {
	case err != nil || clientEncoding == serverEncoding || serverEncoding == "SQL_ASCII":
		return clientEncoding, err
	case clientEncoding == "SQL_ASCII":
		return serverEncoding, nil
	case isBinary:
		return "", wire.NewError(sqlconn.CodeFeatureNotSupported, "binary = true needs client_encoding %s, actual %s", serverEncoding, clientEncoding)
	}
	options.Format.ConvertText = func(text []byte) (converted []byte, err error) {
		decoded, err := charset.ToUTF8(serverEncoding, text)
		if err == nil {
			converted, err = charset.FromUTF8(clientEncoding, decoded)
		}
		if err != nil { // which quotes the text
			return nil, failure.New(failure.CodeUnsupportedType, "the relay cannot convert a character from encoding %s to %s", serverEncoding, clientEncoding)
		}
		return converted, nil
	}
	return clientEncoding, nil
}

// authorizePublications returns the requested names in the server encoding.
func (s *session) authorizePublications(log *changelog.Log, clientEncoding string, requested []string) (names []string, err error) {
	for _, encoded := range requested {
		name, err := charset.ToUTF8(clientEncoding, []byte(encoded))
		if err != nil || !slices.Contains(s.consumer.Publications, name) {
			return nil, wire.NewError(sqlconn.CodeInsufficientPrivilege, "permission denied for publication %.63q: consumer %q has publications = %q", encoded, s.consumer.Name, s.consumer.Publications)
		}
		names = append(names, name)
	}
	return publication.EncodeNames(log.GetState(), names)
}

// authorizeMessages returns the consumer's prefixes in the server encoding. Without that key, a client would silently lack its messages.
func (s *session) authorizeMessages(log *changelog.Log) ([]string, error) {
	if s.consumer.MessagePrefixes == nil {
		err := wire.NewError(sqlconn.CodeInsufficientPrivilege, "permission denied for logical messages: consumer %q has no message_prefixes", s.consumer.Name)
		err.Hint = `Add message_prefixes = ["PREFIX"] to the [[consumer]], or message_prefixes = [] if the client needs no message.`
		return nil, err
	}
	return publication.EncodeNames(log.GetState(), s.consumer.MessagePrefixes)
}

func (s *session) streamSlot(ctx context.Context, lease *slots.Lease, start command.StartReplication, options changestream.Options) error {
	if err := checkAnnotations(options.Log, lease.GetSlot()); err != nil {
		return s.server.newUnavailableError(err)
	}
	if start.OmitsOrigins && lease.GetSlot().Consumer.Origins.IsSending() { // possibly on a faster relay
		if err := s.server.Relay.Synchronize(ctx, options.Log); err != nil {
			return err
		}
	}
	progress, err := lease.StartStream(ctx, slots.StartRequest{LSN: start.LSN, IsTwoPhase: start.IsTwoPhase, OmitsOrigins: start.OmitsOrigins, Log: options.Log})
	if err != nil {
		return err
	}
	current := lease.GetSlot()
	options.StartLSN, options.TwoPhaseLSN, options.Timeline = progress.StartLSN, current.Consumer.TwoPhaseLSN, current.Consumer.Timeline
	options.RefusedPrepareLSNs, options.Origins = current.Consumer.RefusedPrepareLSNs, current.Consumer.Origins
	s.closeUpstream()
	s.server.Logger.Info("stream started", "consumer", s.consumer.Name, "slot", start.Slot, "lsn", options.StartLSN, "two_phase", options.TwoPhaseLSN != 0)
	err = (&sender{session: s, slotName: current.Name, progress: progress, sentLSN: options.StartLSN}).runStream(ctx, options)
	s.server.Relay.RecordCorruption(err)
	var blocking *failure.Error
	decodeText := func(text string) string { return datum.DecodeText(options.Log.GetState(), text) }
	if gap, isGap := errors.AsType[*changestream.GapError](err); isGap {
		err = lease.MarkLost(ctx, gap.Error(), gap.LSN)
	} else if missing, isMissing := errors.AsType[*changestream.MissingPublicationError](err); isMissing {
		err = wire.NewError(sqlconn.CodeUndefinedObject, "%s", decodeText(missing.Cause))
	} else if failed, isFailed := errors.AsType[*changestream.EntryError](err); isFailed {
		blocking = failed.Cause.ConvertText(decodeText).WithLSN(failed.Header.LSN)
		refusal := wire.NewError(sqlconn.CodeFeatureNotSupported, "%s", decodeText(failed.Error()))
		refusal.Hint = fmt.Sprintf("To skip the transaction, run: pg_recvlogical --dbname CONNECTION --slot %s --start --no-loop --startpos %s --endpos %[2]s "+
			"--option proto_version=1 --option publication_names=PUBLICATION --file -", start.Slot, failed.Header.EndLSN)
		err = refusal
	} else if errors.Is(err, changelog.ErrClosed) || errors.Is(err, changelog.ErrBelowFloor) {
		err = s.server.newUnavailableError(err)
	}
	if progress.Finish(blocking); err != nil {
		s.end(err)
	}
	return err
}
