package cli

import (
	"context"
	"encoding/json"
	"fmt"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/schemadiff"
	"pgfanout/internal/config"
)

func compareSchema(ctx context.Context, cfg *config.Config, subscription *config.Subscription) (*schemadiff.Result, error) {
	publisher, err := published.OpenPublisher(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer publisher.Close(ctx)
	subscriber, err := publisher.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(subscriber)
	return schemadiff.Compare(ctx, publisher, subscriber, subscription)
}

// verifySchemas prints an SQL script for each subscription.
func verifySchemas(ctx context.Context, output console, cfg *config.Config, subscriptions []*config.Subscription, options verifyOptions) error {
	differenceCount := 0
	for _, subscription := range subscriptions {
		if err := pinPrimary(ctx, cfg, subscription); err != nil {
			return err
		}
		result, err := compareSchemaAfterBacklog(ctx, cfg, subscription, options.timeout)
		if err == nil {
			err = printSchemaDifferences(output, subscription.Name, result.Differences, options.isJSON)
		}
		if err != nil {
			return fmt.Errorf("verify %s: %w", subscription.Name, err)
		}
		differenceCount += len(result.Differences)
	}
	if differenceCount > 0 {
		// As a comment, the message leaves the script valid even if standard error is part of it.
		_, _ = fmt.Fprintf(output.stderr, "-- schema differences: %d; run the printed SQL on the subscriber\n", differenceCount)
		return &exitError{code: exitFindings}
	}
	return nil
}

func printSchemaDifferences(output console, name string, differences []schemadiff.Difference, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output.stdout).Encode(map[string]any{"subscription": name, "differences": append([]schemadiff.Difference{}, differences...)})
	}
	if len(differences) == 0 {
		output.printf("-- %s: the schema has no difference\n", name)
		return nil
	}
	output.printf("-- %s: the schema differs\n%s", name, schemadiff.ScriptStart)
	for _, difference := range differences {
		output.printf("%s", difference.Format())
	}
	output.printf("%s", schemadiff.ScriptEnd)
	return nil
}
