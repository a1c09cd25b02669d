package store

import "context"

// canReadFilesSQL cannot guard a call in its own statement, whose privileges are checked in advance.
const canReadFilesSQL = "has_function_privilege('pg_catalog.pg_read_binary_file(text, int8, int8, bool)', 'EXECUTE')"

// readNewBackupLabel reports whether the server may have started from a backup since the last recordBackupLabel, which is always so
// if the role may not read files. digest is that of the backup's label, or nil.
func (s *Store) readNewBackupLabel(ctx context.Context) (mayBeBackup bool, digest []byte, err error) {
	var canRead bool
	if err = s.Conn.QueryRow(ctx, "SELECT "+losesPreparesSQL+" AND "+canReadFilesSQL).Scan(&canRead); !canRead {
		return true, nil, err
	}
	err = s.Conn.QueryRow(ctx, `SELECT nullif(sha256(pg_read_binary_file('backup_label.old', 0, 4096, true)),
		(SELECT digest FROM pgfanout.backup_labels WHERE subscription_id = $1))`, s.ID).Scan(&digest)
	return digest != nil, digest, err
}

func (s *Store) recordBackupLabel(ctx context.Context, digest []byte) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.backup_labels VALUES ($1, $2) ON CONFLICT (subscription_id) DO UPDATE SET digest = $2", s.ID, digest)
	return err
}
