// Package majorupgrade builds the entries that join the change log of a publisher to the WAL of the cluster that pg_upgrade has made of it.
//
//	old cluster                    | new cluster
//	... commits | shutdown         | pg_upgrade | first record ... undecoded ... | bootstrap | commits ...
//	                               ^ renumbering entry, difference entry
//
// pg_upgrade keeps the OIDs of tables, types and indexes, but assigns new ones to constraints and functions, and prints node trees
// in another way. The renumbering entry replaces the whole schema state by one that has those new values and no other
// difference, so subscribers do nothing for it. The difference entry is ordinary DDL. It holds whatever was altered on the new
// cluster before the bootstrap, and requires a copy of each table whose rows may have changed there.
package majorupgrade
