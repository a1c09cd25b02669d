// Package status tracks a subscription's progress and errors, reports them to the relay, and exports them as metrics.
package status
