// Command pgfanout replicates one PostgreSQL database to many, from its physical WAL.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"pgfanout/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
