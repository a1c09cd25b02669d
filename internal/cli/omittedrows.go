package cli

import (
	"context"
	"errors"
	"time"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
)

// statusPublisherTimeout limits the time for which status tries to reach the publisher, and omittedRowsTimeout that of its queries.
const (
	statusPublisherTimeout = time.Second
	omittedRowsTimeout     = 10 * time.Second
)

// hasOmittedPartition is published.HasOmittedPartition on a new connection.
func hasOmittedPartition(ctx context.Context, cfg *config.Config) (bool, error) {
	conn, err := published.Connect(ctx, cfg)
	if err != nil {
		return false, err
	}
	defer sqlconn.Close(conn)
	return published.HasOmittedPartition(ctx, conn)
}

// requireNoOmittedRows fails with exitFindings if the slice of one of the named subscriptions has rows that WAL lacks.
func requireNoOmittedRows(ctx context.Context, cfg *config.Config, names []string) error {
	subscriptions, err := selectSubscriptions(cfg, names)
	if err != nil {
		return err
	}
	publisher, err := published.OpenPublisher(ctx, cfg)
	if err != nil {
		return err
	}
	defer sqlconn.Close(publisher.Conn)
	for index := 0; err == nil && index < len(subscriptions); index++ {
		err = publisher.RequireNoOmittedRows(ctx, subscriptions[index])
	}
	if _, isFinding := errors.AsType[*published.OmittedRowsError](err); isFinding {
		return &exitError{code: exitFindings, cause: err}
	}
	return err
}

// checkOmittedRows is requireNoOmittedRows for status, which also works without a connection to the publisher.
func checkOmittedRows(ctx context.Context, cfg *config.Config, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, omittedRowsTimeout)
	defer cancel()
	connectCtx, cancelConnect := context.WithTimeout(ctx, statusPublisherTimeout)
	defer cancelConnect()
	if exists, _ := hasOmittedPartition(connectCtx, cfg); !exists {
		return nil
	}
	return requireNoOmittedRows(ctx, cfg, names)
}
