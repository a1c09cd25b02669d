package relay

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/slicequery"
	"pgfanout/internal/relay/stream"
)

// subscriptionRequest is a request that its subscription and the operator may send.
type subscriptionRequest interface{ GetSubscription() string }

// operation is an authorized subscriptionRequest in progress.
type operation struct {
	*relay
	subscription *config.Subscription
	log          *changelog.Log
}

// newOperationHandler returns a handler that responds with the result of run.
func newOperationHandler[Request subscriptionRequest, Response any](s *server, run func(operation, context.Context, Request) (Response, error)) handler {
	return func(writer http.ResponseWriter, request *http.Request, sender caller) error {
		var body Request
		if err := protocol.ReadRequest(request, protocol.MaxBodySize, &body); err != nil {
			return err
		}
		if err := sender.requireSlot(body.GetSubscription()); err != nil {
			return err
		}
		subscription, err := s.config.findSubscription(body.GetSubscription())
		if err != nil {
			return err
		}
		log := s.waitForLog(request.Context())
		if log == nil {
			return s.health.newNotReadyError()
		}
		if err := http.NewResponseController(writer).SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		response, err := run(operation{relay: s.relay, subscription: subscription, log: log}, request.Context(), body)
		if err == nil {
			protocol.WriteResponse(writer, response, nil)
		}
		return err
	}
}

// checkAdmission runs the checks of a stream request, without its effects.
func (o operation) checkAdmission(ctx context.Context, request protocol.PositionRequest) (struct{}, error) {
	if request.Generation == 0 {
		return struct{}{}, protocol.NewError(protocol.CodeBlocked, "the subscriber has no position, because its initial copy has not ended")
	}
	candidate := &subscriptionStream{
		relay: o.relay, subscription: o.subscription, log: o.log, generation: int64(request.Generation),
		request: protocol.StreamRequest{Subscription: request.Subscription, Generation: request.Generation, Position: request.Position},
	}
	if err := (slotAdministrator{o.relay}).checkSlot(ctx, request.Subscription, candidate.generation, request.Position.LSN); err != nil {
		return struct{}{}, err
	}
	options, err := candidate.buildOptions()
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, candidate.checkSubscriber(ctx, options)
}

func (o operation) listTargets(ctx context.Context, request protocol.TargetsRequest) ([]protocol.TableName, error) {
	return stream.ListTargets(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request.LSN, request.ColumnNames...)
}

func (o operation) describeRoots(ctx context.Context, request protocol.TargetsRequest) (entry.Message, error) {
	return stream.DescribeRoots(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request.LSN)
}

func (o operation) describeBaseline(ctx context.Context, request protocol.TargetsRequest) (entry.Message, error) {
	if request.SelectsColumns {
		return stream.DescribeColumns(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request.LSN, request.Offset)
	}
	if request.SelectsLinks {
		return stream.DescribeLinks(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request.LSN, request.Offset)
	}
	return stream.DescribeBaseline(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request.LSN, request.Offset)
}

// renameScanDuration keeps each request for the renames in a long backlog within the client's timeout.
const renameScanDuration = time.Second

func (o operation) listRenames(ctx context.Context, request protocol.RenamesRequest) (protocol.Renames, error) {
	if o.log.GetEnd().LSN < request.EndLSN {
		return protocol.Renames{}, o.newBehindError(o.log, request.EndLSN)
	}
	return stream.ListRenames(ctx, o.log, o.getPublicationsAt(request.LSN), o.subscription.KeepsPartitions(), request, time.Now().Add(renameScanDuration))
}

func (o operation) readOrigins(ctx context.Context, _ protocol.SlotRequest) ([]protocol.TableOrigins, error) {
	return querySlice(ctx, o, slicequery.ReadOrigins)
}

func (o operation) readSequences(ctx context.Context, _ protocol.SlotRequest) ([]protocol.SequenceValue, error) {
	return querySlice(ctx, o, slicequery.ReadSequences)
}

// maxQueriedTableCount bounds the locks of one query, and the time for which it occupies the relay's
// control connection.
const maxQueriedTableCount = 200

// querySlice runs query on the primary for the subscription's tables.
func querySlice[Row any](ctx context.Context, o operation, query func(context.Context, *pgx.Conn, []slicequery.Table) ([]Row, error)) ([]Row, error) {
	tables, err := o.listTables()
	if err != nil {
		return nil, err
	}
	var allRows []Row
	for chunk := range slices.Chunk(tables, maxQueriedTableCount) {
		// A client that disconnects must not close the shared connection.
		err := o.hosts.UsePrimary(context.WithoutCancel(ctx), func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
			rows, err := query(ctx, conn, chunk)
			allRows = append(allRows, rows...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return allRows, nil
}

func (o operation) listTables() ([]slicequery.Table, error) {
	state := o.log.GetState()
	names, err := publication.EncodeNames(state, o.subscription.Publications)
	if err != nil {
		return nil, err
	}
	targets, err := publication.ResolveSlice(publication.ViewState(state, names, o.subscription.KeepsPartitions()), names)
	tables := make([]slicequery.Table, len(targets))
	for index, target := range targets {
		tables[index] = slicequery.Table{OID: target.Table.OID, Name: datum.DecodeText(state, target.Table.Name.Quote())}
		for _, column := range target.Table.Columns {
			tables[index].ColumnNumbers = append(tables[index].ColumnNumbers, column.Number)
		}
	}
	return tables, err
}
