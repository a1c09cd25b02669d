// Package alter follows the publisher's DDL on the subscriber. An Editor takes the schema changes of one entry, reads the subscriber's
// catalog, and runs the statements that package ddl generates in the entry's Transaction.
package alter
