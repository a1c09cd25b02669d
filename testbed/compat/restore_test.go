package compat_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
)

func (s *scenario) restoreSubscriber(ctx context.Context, dumpArguments []string) error {
	subscriber := s.top.Subscribers[0]
	if slices.Contains(dumpArguments, "--format=custom") {
		path := filepath.Join(subscriber.Server.Directory, "dump")
		if _, err := subscriber.Server.RunProgram(ctx, "pg_dump", "--format=custom", "--file", path, subscriber.GetDSN()); err != nil {
			return err
		}
		_, err := subscriber.Server.RunProgram(ctx, "pg_restore", "--clean", "--exit-on-error", "--jobs=3", "--dbname", subscriber.GetDSN(), path)
		return err
	}
	dumps := [][]string{dumpArguments}
	if slices.Contains(dumpArguments, "--data-only") {
		dumps = slices.Insert(dumps, 0, []string{"--schema-only"})
	}
	restoreArguments := []string{subscriber.GetDSN(), "--set", "ON_ERROR_STOP=1", "--command", "DROP SCHEMA public, pgfanout, pgfanout_executors CASCADE; CREATE SCHEMA public"}
	for index, arguments := range dumps {
		path := filepath.Join(subscriber.Server.Directory, fmt.Sprintf("dump_%d.sql", index))
		if _, err := subscriber.Server.RunProgram(ctx, "pg_dump", slices.Concat(arguments, []string{"--file", path, subscriber.GetDSN()})...); err != nil {
			return err
		}
		restoreArguments = append(restoreArguments, "--file", path)
	}
	_, err := subscriber.Server.RunProgram(ctx, "psql", restoreArguments...)
	return err
}

func (s *scenario) restorePublisher(ctx context.Context) error {
	publisher := s.top.Publisher
	path := filepath.Join(publisher.Server.Directory, "dump.sql")
	if _, err := publisher.Server.RunProgram(ctx, "pg_dump", "--exclude-schema=pgfanout", "--file", path, publisher.GetDSN()); err != nil {
		return err
	}
	_, err := publisher.Server.RunProgram(ctx, "psql", publisher.GetDSN(), "--set", "ON_ERROR_STOP=1",
		"--command", "DROP PUBLICATION p; DROP SCHEMA public CASCADE; CREATE SCHEMA public", "--file", path)
	return err
}
