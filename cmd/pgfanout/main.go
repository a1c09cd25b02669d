// Command pgfanout replicates one PostgreSQL database to many, from its physical WAL.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"pgfanout/internal/cli"
)

// stopProfile is replaced under the build tag "profile".
var stopProfile = func() {}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	exitCode := cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stopProfile()
	os.Exit(exitCode)
}
