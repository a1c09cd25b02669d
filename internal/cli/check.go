package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pgfanout/internal/cli/check"
	"pgfanout/internal/config"
)

func (a *application) newCheckCommand() *cobra.Command {
	var options check.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "check [NAME...]",
		Short: "Examine the servers' settings, privileges and schemas",
		Long: `Examine the publisher and the named subscribers, or all, and print the fix for each finding.

It covers settings, privileges, replica identities, types, row filters, the subscribers' tables,
subscribers that share a cluster, and the two-phase rate that each subscriber's flush time allows.
Without a NAME, it also examines each consumer, and what its role can read beyond its publications.
It changes no data or setting, and needs no running relay. The exit code is 7 if there is an error.`,
		Example:           "  pgfanout check\n  pgfanout check warehouse_1 --create-tables",
		ValidArgsFunction: a.completeNames(listSubscriptionNames),
		RunE: a.runWithConfig(func(ctx context.Context, cfg *config.Config, names []string) (err error) {
			options.Subscriptions, err = selectSubscriptions(cfg, names)
			if err != nil {
				return err
			}
			if len(names) == 0 {
				options.Consumers = cfg.Consumers
			}
			findings := check.Run(ctx, cfg, options)
			if err := errors.Join(ctx.Err(), printFindings(a.console, findings, isJSON)); err != nil {
				return err
			}
			if errorCount := check.CountErrors(findings); errorCount > 0 {
				return &exitError{code: exitFindings, cause: fmt.Errorf("errors found: %d", errorCount)}
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&options.WillCreateTables, "create-tables", false, "accept missing tables, because apply will create them")
	command.Flags().BoolVar(&isJSON, "json", false, "print the findings as JSON")
	return command
}

func printFindings(output console, findings []check.Finding, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output.stdout).Encode(map[string]any{"findings": findings})
	}
	indent := strings.NewReplacer("\n", "\n           ").Replace
	for _, finding := range findings {
		output.printf("%-8s %s: %s\n", finding.Severity, finding.Subject, indent(finding.Message))
		if finding.Fix != "" {
			output.printf("         fix: %s\n", indent(finding.Fix))
		}
	}
	return nil
}
