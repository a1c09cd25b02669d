// Package consumertest tests the relays' pgoutput server with real clients: built-in subscribers, pg_recvlogical, and the
// libraries that scripts/install-clients installs.
package consumertest
