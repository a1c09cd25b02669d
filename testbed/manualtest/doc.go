// Package manualtest runs the commands of the README and the manual against real servers.
//
// A code block marked sh runs in bash as written, except for the connection strings and the relay's
// port. A block marked console needs root or another machine, so a test supplies its effect.
package manualtest
