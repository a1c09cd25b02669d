// Package sessionerror has the errors that end a session of the applier, and classifies them into the states of a subscription.
package sessionerror
