package failure

// Code is the kind of a failure. Change logs store these values and `pgfanout status --json` prints them.
type Code string

// CodeUnclassified is a failure whose cause includes its remedy, as do all those of release 0.1.0.
const CodeUnclassified Code = "unclassified"

// The failures of the decoder.
const (
	CodeUndecodableChange Code = "undecodable_change"
	CodeUnknownDefault    Code = "unknown_default"
	CodeRowTooLarge       Code = "row_too_large"
)

// The failures of the filter.
const (
	CodeMissingPublication Code = "missing_publication"
	CodeUnsupportedType    Code = "unsupported_type"
	CodeOutdatedExtension  Code = "outdated_extension"
	CodeRowFilter          Code = "row_filter"
	CodeReplicaIdentity    Code = "replica_identity"
	CodeIncompleteRow      Code = "incomplete_row"
	CodeMissingValue       Code = "missing_value"
	CodeOutdatedValue      Code = "outdated_value"
	CodeCopyRequired       Code = "copy_required"
)

// The failures of a slot or a stream.
const (
	CodeSlotLost           Code = "slot_lost"
	CodeSlotDefinition     Code = "slot_definition"
	CodePublicationChange  Code = "publication_change"
	CodeFormatMismatch     Code = "format_mismatch"
	CodeRepeatedError      Code = "repeated_error"
	CodeSynchronousStandby Code = "synchronous_standby"
	CodeDisconnected       Code = "disconnected"
	CodeRelayStalled       Code = "relay_stalled"
)

// The failures of a copy.
const (
	CodeForeignRows  Code = "foreign_rows"
	CodeSharedTable  Code = "shared_table"
	CodeRoutedRows   Code = "routed_rows"
	CodeCopyRejected Code = "copy_rejected"
	CodeCopyWaiting  Code = "copy_waiting"
)

// The failures on a subscriber.
const (
	CodeReplicationCycle    Code = "replication_cycle"
	CodePossibleCycle       Code = "possible_cycle"
	CodeConflict            Code = "conflict"
	CodeReplacedColumn      Code = "replaced_column"
	CodeRetainedRows        Code = "retained_rows"
	CodeSubscriberSchema    Code = "subscriber_schema"
	CodeSubscriberPrivilege Code = "subscriber_privilege"
	CodeLockWait            Code = "lock_wait"
	CodeLockTableFull       Code = "lock_table_full"
	CodePromoted            Code = "promoted"
	CodeConnectionPool      Code = "connection_pool"
)
