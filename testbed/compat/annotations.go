package compat

import (
	"context"
	"fmt"
)

// annotateSession sometimes emits a logical message, or changes the session's replication origin. Only consumers receive either.
func (s *script) annotateSession(ctx context.Context, session *session) {
	random := s.annotationRandom
	switch percentile := random.IntN(100); {
	case percentile < 10:
		s.execute(ctx, session, fmt.Sprintf("SELECT pg_logical_emit_message(%t, '%s', '%s')", percentile < 7,
			chooseItem(random, "outbox", "", "É"), generateIncompressibleText(random, chooseItem(random, 0, 10, 20000))))
	case percentile < 30 && session.hasOrigin:
		session.hasOrigin = !s.execute(ctx, session, "SELECT pg_replication_origin_session_reset()")
	case percentile < 15:
		if !session.isInTransaction() { // the next origin reuses an ID
			session.dropOrigin(ctx)
			name := fmt.Sprintf("origin é %d %d", session.conn.PgConn().PID(), random.Uint32())
			if s.execute(ctx, session, fmt.Sprintf("SET lock_timeout = '10s'; SELECT pg_replication_origin_create('%s'); SET lock_timeout = '2ms'", name)) {
				session.originName = name
			}
		}
		session.hasOrigin = session.originName != "" && s.execute(ctx, session, fmt.Sprintf("SELECT pg_replication_origin_session_setup('%s')", session.originName))
	case percentile < 60 && session.hasOrigin:
		s.execute(ctx, session, fmt.Sprintf("SELECT pg_replication_origin_xact_setup('1/%X', to_timestamp(%[1]d))", random.Uint32()))
	}
}

// dropOrigin frees one of the publisher's few origin states. A failure only leaves a later session without an origin.
func (s *session) dropOrigin(ctx context.Context) {
	if s.hasOrigin {
		_, _ = s.conn.Exec(ctx, "SELECT pg_replication_origin_session_reset()")
	}
	if s.originName != "" {
		_, _ = s.conn.Exec(ctx, "SELECT pg_replication_origin_drop($1)", s.originName)
	}
	s.hasOrigin, s.originName = false, ""
}
