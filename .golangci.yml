version: "2"

run:
  allow-parallel-runners: true
  build-tags: [django, patroni, profile]

linters:
  default: standard
  enable:
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["**/internal/**", "**/cmd/pgfanout/**", "!$test", "!**/targettest/**"]
          deny: [{ pkg: pgfanout/testbed }]
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/config, pgfanout/internal/format/failure]
          deny: [{ pkg: pgfanout/ }]
        base-isolation:
          files: ["**/internal/base/isolation/**", "!$test"]
          deny: [{ pkg: pgfanout/ }]
        format:
          files: ["**/internal/format/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/format]
          deny: [{ pkg: pgfanout/ }]
        config:
          files: ["**/internal/config/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base]
          deny: [{ pkg: pgfanout/ }]
        decode:
          files: ["**/internal/decode/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/format, pgfanout/internal/decode]
          deny: [{ pkg: pgfanout/ }]
        changelog:
          files: ["**/internal/changelog/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/format]
          deny: [{ pkg: pgfanout/ }]
        publication:
          files: ["**/internal/publication/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/format, pgfanout/internal/publication]
          deny: [{ pkg: pgfanout/ }]
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/config, pgfanout/internal/format, pgfanout/internal/protocol]
          deny: [{ pkg: pgfanout/ }]
        publisher:
          files: ["**/internal/publisher/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/config, pgfanout/internal/format, pgfanout/internal/publisher]
          deny: [{ pkg: pgfanout/ }]
        relay:
          files: ["**/internal/relay/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/base, pgfanout/internal/changelog, pgfanout/internal/config, pgfanout/internal/decode, pgfanout/internal/format, pgfanout/internal/protocol, pgfanout/internal/publication, pgfanout/internal/publisher, pgfanout/internal/relay]
          deny: [{ pkg: pgfanout/ }]
        relay-router:
          files: ["**/internal/relay/router/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/relay }]
        relay-erasedlog:
          files: ["**/internal/relay/erasedlog/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/relay }]
        relay-stream:
          files: ["**/internal/relay/stream/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/relay$ }, { pkg: pgfanout/internal/relay/copysource }]
        relay-copysource:
          files: ["**/internal/relay/copysource/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/relay$ }]
        apply:
          files: ["**/internal/apply/**", "!$test", "!**/targettest/**"]
          list-mode: lax
          allow: [pgfanout/internal/apply, pgfanout/internal/base, pgfanout/internal/config, pgfanout/internal/decode/wal, pgfanout/internal/format, pgfanout/internal/protocol]
          deny: [{ pkg: pgfanout/ }]
        apply-hint:
          files: ["**/internal/apply/hint/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/apply/idle]
          deny: [{ pkg: pgfanout/internal/apply }]
        apply-sessionerror:
          files: ["**/internal/apply/sessionerror/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/connection }, { pkg: pgfanout/internal/apply/status }, { pkg: pgfanout/internal/apply/failover }, { pkg: pgfanout/internal/apply/tablecache }, { pkg: pgfanout/internal/apply/locks }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-idle:
          files: ["**/internal/apply/idle/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply }]
        apply-connection:
          files: ["**/internal/apply/connection/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/status }, { pkg: pgfanout/internal/apply/failover }, { pkg: pgfanout/internal/apply/tablecache }, { pkg: pgfanout/internal/apply/locks }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-status:
          files: ["**/internal/apply/status/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/failover }, { pkg: pgfanout/internal/apply/tablecache }, { pkg: pgfanout/internal/apply/locks }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-failover:
          files: ["**/internal/apply/failover/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/tablecache }, { pkg: pgfanout/internal/apply/locks }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-tablecache:
          files: ["**/internal/apply/tablecache/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/locks }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-locks:
          files: ["**/internal/apply/locks/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/alter }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-alter:
          files: ["**/internal/apply/alter/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/batch }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-batch:
          files: ["**/internal/apply/batch/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/direct }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-direct:
          files: ["**/internal/apply/direct/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/monitor }, { pkg: pgfanout/internal/apply/admin }]
        apply-monitor:
          files: ["**/internal/apply/monitor/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }, { pkg: pgfanout/internal/apply/admin }]
        apply-admin:
          files: ["**/internal/apply/admin/**", "!$test"]
          deny: [{ pkg: pgfanout/internal/apply$ }]
        triggersource:
          files: ["**/internal/apply/triggersource/**", "!$test"]
          list-mode: strict
          allow: [regexp, slices, strings, pgfanout/internal/format/schema]
        apply-movedrows:
          files: ["**/internal/apply/movedrows/**", "!$test"]
          list-mode: lax
          allow: [pgfanout/internal/apply/store, pgfanout/internal/apply/target]
          deny: [{ pkg: pgfanout/internal/apply }]
        schedule:
          files: ["**/internal/apply/schedule/**", "!$test"]
          list-mode: strict
          allow: [cmp, fmt, maps, math$, slices, pgfanout/internal/base/pg]
        order:
          files: ["**/internal/apply/order/**", "!$test"]
          list-mode: strict
          allow: [cmp, context, errors, fmt, maps, slices, pgfanout/internal/apply/schedule, pgfanout/internal/base/pg, pgfanout/internal/format/entry, pgfanout/internal/format/failure, pgfanout/internal/format/schema]
    errcheck:
      exclude-functions:
        - (*github.com/jackc/pgx/v5.Conn).Close
        - (*github.com/jackc/pgx/v5/pgconn.PgConn).Close
        - (github.com/jackc/pgx/v5.Tx).Rollback
    revive:
      rules:
        - name: context-keys-type
        - name: dot-imports
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: increment-decrement
        - name: indent-error-flow
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
