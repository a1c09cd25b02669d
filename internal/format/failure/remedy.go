package failure

import (
	"al.essio.dev/pkg/shellescape"

	"pgfanout/internal/format/schema"
)

// remedy is what an operator does about a code: the advice first, and then the command.
type remedy struct {
	advice  string
	command command
}

type command int

const (
	commandNone command = iota
	// commandResync copies the failure's table, or the whole slice if it names none.
	commandResync
	// commandResyncInstead is commandResync as an alternative to the advice.
	commandResyncInstead
	// commandSkip discards the transaction. It is never the remedy for a schema, since the next change would fail too.
	commandSkip
	commandCheck
	commandApply
)

var remedies = map[Code]remedy{
	CodeUnclassified: {command: commandCheck},

	CodeUndecodableChange: {command: commandResync},
	CodeUnknownDefault:    {"run VACUUM FULL on the column's table on the publisher", commandResync},
	CodeRowTooLarge:       {"delete the row or make it smaller on the publisher", commandResync},

	CodeMissingPublication: {"remove it from the subscription, which needs nothing else; or create it on the publisher", commandResync},
	CodeUnsupportedType:    {"set the column to NULL or omit it from the publication", commandResync},
	CodeOutdatedExtension:  {"update the extension on the publisher", commandCheck},
	CodeRowFilter:          {"correct the filter or the row on the publisher", commandResync},
	CodeReplicaIdentity:    {"correct the table's replica identity on the publisher", commandResync},
	CodeIncompleteRow:      {"if the transaction is prepared, wait until it has ended on the publisher", commandResync},
	CodeMissingValue:       {advice: "the subscription continues with a copy once the prepared transaction has ended on the publisher"},
	CodeOutdatedValue:      {"wait until the transaction has ended on the publisher", commandResync},
	CodeCopyRequired:       {command: commandResync},

	CodeForeignRows:  {"empty it; if its rows may be replaced", commandResync},
	CodeSharedTable:  {advice: "give each subscription a table of its own; if the other one no longer receives this table, run on the subscriber"},
	CodeRoutedRows:   {advice: "empty the table and its children on the subscriber; the copy then continues by itself"},
	CodeCopyRejected: {advice: "correct the row, or the subscriber's type, constraint or trigger that rejects it; the copy then continues by itself"},
	CodeCopyWaiting:  {advice: "the copy continues by itself once that has changed"},

	CodeSlotLost:           {command: commandResync},
	CodeSlotDefinition:     {"restore the configuration if the change was a mistake; if it was intended", commandResync},
	CodePublicationChange:  {advice: "correct that, or restore the configuration; the subscription then continues by itself"},
	CodeRepeatedError:      {"read the logs of the relay and of both servers", commandCheck},
	CodeSynchronousStandby: {advice: "start the standby, or remove it from synchronous_standby_names"},
	CodeDisconnected:       {command: commandApply},
	CodeRelayStalled:       {},
	CodeFormatMismatch:     {advice: "run the same release of pgfanout for each applier and at least one relay, and none older than one that ran before"},

	CodeReplicationCycle:    {advice: "remove the table from one publication of the cycle, or drop one of its subscriptions"},
	CodePossibleCycle:       {advice: "if the changes return from there, drop a subscription of the cycle; otherwise run on the subscriber"},
	CodePromoted:            {advice: "stop its applier and remove its [[subscription]] table, after `pgfanout drop` if it still has a slot"},
	CodeConflict:            {command: commandSkip},
	CodeLockWait:            {advice: "end that transaction (see pg_stat_activity and pg_prepared_xacts)"},
	CodeLockTableFull:       {advice: "raise max_locks_per_transaction on the subscriber and restart it"},
	CodeConnectionPool:      {advice: "use pool_mode = session with at least 6 free connections in the pool, or connect directly"},
	CodeReplacedColumn:      {"if the column has the values, run on the subscriber", commandResyncInstead},
	CodeRetainedRows:        {advice: "move the kept rows to another table, then run on the subscriber"},
	CodeSubscriberSchema:    {"correct the subscriber's schema", commandCheck},
	CodeSubscriberPrivilege: {"grant the privilege on the subscriber", commandCheck},
}

// Describe returns the failure and its remedy in one line.
func (e *Error) Describe(subscription string) string { return DescribeError(e, subscription) }

// formatRemedy returns the text that follows the cause.
func (e *Error) formatRemedy(subscription string) string {
	selected := remedies[e.Code]
	text := ""
	if selected.advice != "" {
		text += "; " + selected.advice
	}
	if e.RepairSQL != "" {
		text += ": " + e.RepairSQL
	}
	switch {
	case selected.command == commandResyncInstead:
		return text + "; otherwise run `" + e.formatResync(subscription) + "`"
	case selected.command != commandResync:
		return text
	case selected.advice == "":
		return text + "; run `" + e.formatResync(subscription) + "`"
	default:
		return text + ", then run `" + e.formatResync(subscription) + "`"
	}
}

// ListCommands returns the shell commands that an operator should consider, each with a comment.
func (e *Error) ListCommands(subscription string) []string {
	switch remedies[e.Code].command {
	case commandResync, commandResyncInstead:
		return []string{e.formatResync(subscription) + "  # replaces the subscriber's rows with a new copy"}
	case commandSkip:
		if e.LSN == 0 {
			return nil
		}
		return []string{
			"pgfanout dump --lsn " + e.LSN.String() + "  # shows the transaction; repair the row and the applier resumes",
			"pgfanout repair " + subscription + " --conflict  # or correct the rows of that transaction, without a scan",
			"pgfanout repair " + subscription + "  # or correct all rows that differ",
			"pgfanout skip " + subscription + " --lsn " + e.LSN.String() + "  # or discard the whole transaction",
		}
	case commandCheck:
		return []string{"pgfanout check " + subscription + "  # lists the fixes; the applier retries by itself"}
	case commandApply:
		return []string{"pgfanout apply " + subscription + "  # if it is not running; otherwise read its log"}
	case commandNone:
	}
	return nil
}

func (e *Error) formatResync(subscription string) string {
	if e.Table == (schema.TableName{}) {
		return "pgfanout resync " + subscription
	}
	return "pgfanout resync " + subscription + " --table " + shellescape.Quote(e.Table.String())
}

// DescribeError returns the text of any error, with the remedy if it wraps a failure.
func DescribeError(err error, subscription string) string {
	return err.Error() + FromError(err, CodeUnclassified).formatRemedy(subscription)
}
