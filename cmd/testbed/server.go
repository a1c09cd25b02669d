package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"pgfanout/testbed/pgserver"
)

func newServerCommand() *cobra.Command {
	var options pgserver.Options
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a temporary PostgreSQL server until Ctrl-C",
		Long: "Run a PostgreSQL server that trusts the user postgres, print its DSN, and stop it on Ctrl-C.\n" +
			"Its files are removed unless --directory is given.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, ok := options.Settings["fsync"]; !ok {
				options.Settings["fsync"] = "on"
			}
			options.NeedsUniqueSystemID = true
			server, err := pgserver.Start(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Println(server.GetDSN("postgres"))
			<-command.Context().Done()
			if options.Directory == "" {
				return server.Close()
			}
			return server.Stop(context.Background())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Version, "version", 0, "major version (default: the newest installed)")
	flags.StringVar(&options.Directory, "directory", "", "directory for the data and the log, reused if it exists")
	flags.IntVar(&options.Port, "port", 0, "TCP port (default: a free one)")
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1", "address to bind; with another, all clients in this machine's subnets are trusted")
	flags.StringToStringVar(&options.Settings, "setting", map[string]string{}, "`NAME=VALUE`, repeatable")
	return command
}

func newFindPostgresCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "find-postgres [MAJOR_VERSION]",
		Short: "Print the bin directory of a PostgreSQL version, by default of the newest",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			version, err := pgserver.FindNewestVersion()
			if len(arguments) > 0 {
				version, err = strconv.Atoi(arguments[0])
			}
			if err != nil {
				return err
			}
			directory, err := pgserver.FindBinaries(version)
			if err == nil {
				fmt.Println(directory)
			}
			return err
		},
	}
}
