// Package failover keeps an applier on the subscriber's current primary. It compares the timelines of the hosts and detects promotions.
package failover
