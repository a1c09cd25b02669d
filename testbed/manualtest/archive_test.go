package manualtest

import (
	"os"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// outlastRetainedWAL leaves a relay without restore_command whose WAL is only in the archive.
func (s *scenario) outlastRetainedWAL() []string {
	ctx := s.t.Context()
	archive, err := pgserver.CreateArchive()
	topology.RequireNoError(s.t, err)
	s.t.Cleanup(func() { topology.RequireNoError(s.t, os.RemoveAll(archive.Directory)) })
	server := s.top.Publisher.Server
	for name, value := range map[string]string{"archive_mode": "on", "archive_command": archive.GetArchiveCommand(), "wal_keep_size": "0"} {
		server.SetSetting(name, value)
	}
	topology.RequireNoError(s.t, server.Restart(ctx))
	up := s.startUp()
	topology.RequireNoError(s.t, up.Stop(ctx))
	s.top.Publisher.MustExec(s.t, "INSERT INTO orders VALUES (11)")
	_, err = server.RemoveWAL(ctx)
	topology.RequireNoError(s.t, err)
	topology.RequireNoError(s.t, up.Start())
	s.requireStatus("lost", 3, "nothing is discarded yet, so give a relay a restore_command")
	s.runConsoleBlock = func() {
		s.top.Relays[0].Keys["restore_command"] = archive.GetRestoreCommand()
		topology.RequireNoError(s.t, s.top.WriteConfig())
		topology.RequireNoError(s.t, up.Stop(ctx))
		topology.RequireNoError(s.t, up.Start())
	}
	return []string{"track_commit_timestamp is off", "equal, 11 rows"}
}
