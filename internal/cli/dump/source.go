package dump

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/relay/transfer"
)

// source is a change log, opened at startLSN. Its first message is a complete Schema message.
type source struct {
	startLSN, endLSN pg.LSN
	receive          func() ([]byte, error)
	close            func()
}

// openSource asks the relays in order. If none answers, it reads a data directory on this machine.
func openSource(ctx context.Context, cfg *config.Config, options Options) (*source, error) {
	relays := cfg.Relays
	if options.Relay != "" {
		relay, err := cfg.GetRelay(options.Relay)
		if err != nil {
			return nil, err
		}
		relays = []config.Relay{*relay}
	}
	var errs []error
	for index := range relays {
		log, err := openRemoteSource(ctx, cfg, &relays[index], options)
		if err == nil {
			return log, nil
		}
		errs = append(errs, err)
	}
	for _, relay := range relays {
		if relay.DataDirectory == "" || options.ShouldFollow {
			continue
		}
		log, err := openLocalSource(ctx, relay.DataDirectory, options)
		if err == nil {
			return log, nil
		}
		errs = append(errs, fmt.Errorf("read %s: %w", relay.DataDirectory, err))
	}
	return nil, errors.Join(errs...)
}

func newSource(floorLSN, endLSN pg.LSN, options Options) (*source, error) {
	switch {
	case endLSN == 0:
		return nil, errors.New("the relay has no change log yet; see `pgfanout status`")
	case options.From == nil:
		return &source{startLSN: floorLSN, endLSN: endLSN}, nil
	case *options.From < floorLSN || (*options.From > endLSN && !options.ShouldFollow):
		return nil, fmt.Errorf("LSN %s is outside the change log, which covers %s to %s", options.From, floorLSN, endLSN)
	}
	return &source{startLSN: *options.From, endLSN: endLSN}, nil
}

func openRemoteSource(ctx context.Context, cfg *config.Config, relay *config.Relay, options Options) (*source, error) {
	client, err := protocol.NewClient(cfg, relay, relayset.Operator)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	log, err := newSource(status.Relay.FloorLSN, status.Relay.EndLSN, options)
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", relay.Name, err)
	}
	stream, err := client.OpenLog(ctx, log.startLSN)
	if err != nil {
		return nil, err
	}
	log.receive = stream.Receive
	log.close = stream.Close
	return log, nil
}

func openLocalSource(ctx context.Context, dataDirectory string, options Options) (*source, error) {
	files, err := changelog.Open(vfs.OS, filepath.Join(dataDirectory, transfer.LogDirectory), changelog.Options{IsReadOnly: true})
	if err != nil {
		return nil, err
	}
	log, err := newSource(files.GetFloor(), files.GetEnd().LSN, options)
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	reader, err := files.NewReader(ctx, log.startLSN)
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	first := entry.AppendSchema(nil, reader.GetState().ToChange())
	log.receive = func() (messages []byte, err error) {
		if messages, first = first, nil; messages != nil {
			return messages, nil
		}
		return reader.Next(ctx)
	}
	log.close = func() {
		reader.Close()
		_ = files.Close() // a read-only log has nothing to write
	}
	return log, nil
}
