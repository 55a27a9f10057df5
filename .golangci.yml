version: "2"
run:
  timeout: 10m
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - unparam
    - usetesting
    - wastedassign
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
    # Imports point one way. A rule with `allow` lists the only Levee packages
    # that its directories may import; tests may assemble any packages.
    depguard:
      rules:
        everywhere:
          deny:
            - pkg: go.etcd.io/etcd/server
              desc: Levee does not depend on etcd's server module
        leaves:
          list-mode: lax
          files: ["**/internal/base/compress/**", "**/internal/base/invariants/**", "**/internal/base/stack/**", "**/internal/base/wait/**", "**/internal/base/wire/**", "**/internal/base/version/**", "**/internal/base/cgroupstat/**", "**/internal/tools/exposition/**", "**/internal/base/socketio/**", "**/internal/base/diskio/**", "!$test"]
          deny: &levee
            - pkg: levee.example/levee
              desc: see the import order in docs/internals/architecture.md
        client:
          list-mode: lax
          files: ["${config-path}/client/**", "${config-path}/examples/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/client
        foundation:
          list-mode: lax
          files: ["**/internal/resource/budget/**", "**/internal/storage/datadir/**", "**/internal/storage/raftlog/**", "**/internal/storage/reserve/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/cgroupstat
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/base/wait
        activity:
          list-mode: lax
          files: ["**/internal/server/activity/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/wait
        http2:
          list-mode: lax
          files: ["**/internal/server/http2/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/server/http2
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/base/compress
            - levee.example/levee/internal/base/socketio
            - levee.example/levee/internal/base/wait
        admission:
          list-mode: lax
          files: ["**/internal/resource/admission/**", "**/internal/resource/fairqueue/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
        transport:
          list-mode: lax
          files: ["**/internal/server/rpc/**", "**/internal/replication/peer/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/server/activity
            - levee.example/levee/internal/server/http2
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/base/compress
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/base/socketio
            - levee.example/levee/internal/base/stack
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/base/wait
        index:
          list-mode: lax
          files: ["**/internal/storage/index/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/storage/index
        mvcc:
          list-mode: lax
          files: ["**/internal/storage/mvcc/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/storage/index
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/storage/raftlog
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/base/wire
        migrate:
          list-mode: lax
          files: ["**/internal/storage/migrate/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/storage/datadir
            - levee.example/levee/internal/storage/index/tablemask
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/storage/raftlog
        auth:
          list-mode: lax
          files: ["**/internal/auth/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/auth
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/storage/mvcc
        tenant:
          list-mode: lax
          files: ["**/internal/tenant/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/resource
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/tenant
        integrity:
          list-mode: lax
          files: ["**/internal/storage/integrity/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/storage/migrate
            - levee.example/levee/internal/storage/datadir
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/storage/raftlog
            - levee.example/levee/internal/base/wait
        identity:
          list-mode: lax
          files: ["**/internal/replication/identity/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/replication/consensus/membership
        leadership:
          list-mode: lax
          files: ["**/internal/replication/leadership/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/consensus/membership
        recovery:
          list-mode: lax
          files: ["**/internal/replication/recovery/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/consensus/membership
            - levee.example/levee/internal/storage/raftlog
        consensus:
          list-mode: lax
          files: ["**/internal/replication/consensus/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/capacity
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/replication/identity
            - levee.example/levee/internal/replication/leadership
            - levee.example/levee/internal/replication/peer
            - levee.example/levee/internal/replication/recovery
            - levee.example/levee/internal/base/socketio
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/storage/datadir
            - levee.example/levee/internal/storage/raftlog
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/base/wait
        capacity:
          list-mode: lax
          files: ["**/internal/replication/capacity/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/consensus/membership
        readers:
          list-mode: lax
          files: ["**/internal/read/scan/**", "**/internal/read/watch/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/base/compress
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/read/scan
            - levee.example/levee/internal/base/stack
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/read/watch/history
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/wire
        lease:
          list-mode: lax
          files: ["**/internal/write/lease/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/auth$
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/storage/mvcc
        space:
          list-mode: lax
          files: ["**/internal/replication/space/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/capacity
            - levee.example/levee/internal/storage/reserve
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/wait
        divergence:
          list-mode: lax
          files: ["**/internal/replication/divergence/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/storage/datadir
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/base/version
        # The state machine is deterministic, so it imports no clock, context, randomness or operating system.
        apply:
          list-mode: strict
          files: ["**/internal/write/apply/*.go", "!$test"]
          allow:
            - levee.example/levee/internal/tenant$
            - levee.example/levee/internal/write/changes
            - bytes
            - cmp
            - encoding/binary
            - errors
            - fmt
            - go.etcd.io/etcd/api/v3
            - google.golang.org/protobuf/proto
            - levee.example/levee/internal/auth$
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/base/invariants
            - levee.example/levee/internal/write/lease
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/storage/raftlog
            - levee.example/levee/internal/base/version
            - math$
            - slices
            - sort
            - sync
        execute:
          list-mode: lax
          files: ["**/internal/write/execute/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/tenant$
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/write/changes
            - levee.example/levee/internal/auth
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/replication/capacity
            - levee.example/levee/internal/write/apply
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/write/lease
            - levee.example/levee/internal/storage/mvcc
        reports:
          list-mode: lax
          files: ["**/internal/replication/reports/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/consensus
        spread:
          list-mode: lax
          files: ["**/internal/read/spread/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/read/scan
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/replication/reports
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/budget
        autocompaction:
          list-mode: lax
          files: ["**/internal/write/autocompaction/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/write/execute
            - levee.example/levee/internal/storage/mvcc
        changes:
          list-mode: lax
          files: ["**/internal/write/changes/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/auth$
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/tenant$
        follow:
          list-mode: lax
          files: ["**/internal/transfer/follow/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/write/changes
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/tenant$
            - levee.example/levee/internal/transfer
        backup:
          list-mode: lax
          files: ["**/internal/transfer/backup/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/write/changes
            - levee.example/levee/internal/tenant$
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/transfer
        snapshot:
          list-mode: lax
          files: ["**/internal/transfer/snapshot/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/tenant$
            - levee.example/levee/internal/auth
            - levee.example/levee/internal/storage/migrate
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/write/apply
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/storage/datadir
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/storage/integrity
            - levee.example/levee/internal/write/lease
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/storage/raftlog
            - levee.example/levee/internal/transfer/snapshot
            - levee.example/levee/internal/write/changes
            - levee.example/levee/internal/base/version
        api:
          list-mode: lax
          files: ["**/internal/server/api/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/tenant
            - levee.example/levee/internal/base/diskio
            - levee.example/levee/internal/write/changes
            - levee.example/levee/internal/auth
            - levee.example/levee/internal/server/activity
            - levee.example/levee/internal/write/apply
            - levee.example/levee/internal/resource/admission
            - levee.example/levee/internal/resource/fairqueue
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/base/compress
            - levee.example/levee/internal/replication/consensus
            - levee.example/levee/internal/write/execute
            - levee.example/levee/internal/write/lease
            - levee.example/levee/internal/storage/mvcc
            - levee.example/levee/internal/server/rpc
            - levee.example/levee/internal/read/scan
            - levee.example/levee/internal/read/spread
            - levee.example/levee/internal/transfer/snapshot
            - levee.example/levee/internal/base/stack
            - levee.example/levee/internal/base/version
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/read/watch
            - levee.example/levee/internal/base/wire
        election:
          list-mode: lax
          files: ["**/internal/server/election/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/server/activity
            - levee.example/levee/internal/server/election/v3
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/server/api
            - levee.example/levee/internal/server/rpc
        gateway:
          list-mode: lax
          files: ["**/internal/server/gateway/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/server/election/v3
            - levee.example/levee/internal/base/stack
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/resource/budget
            - levee.example/levee/internal/server/api
            - levee.example/levee/internal/server/rpc
        member:
          files: ["**/internal/server/member/**", "!**/membertest/**", "!$test"]
          deny:
            - pkg: levee.example/levee/internal/bench
            - pkg: levee.example/levee/internal/tools/clusterstatus
            - pkg: levee.example/levee/internal/tools/localcluster
        # Tools, benchmarks and checkers see a member only from outside.
        tools:
          list-mode: lax
          files: ["**/internal/tools/localcluster/**", "**/internal/tools/clusterstatus/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/server/activity
            - levee.example/levee/internal/base/cgroupstat
            - levee.example/levee/internal/tools/exposition
        bench:
          list-mode: lax
          files: ["**/internal/bench/**", "!**/internal/bench/roofline/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/client
            - levee.example/levee/internal/bench
            - levee.example/levee/internal/base/cgroupstat
            - levee.example/levee/internal/tools/exposition
            - levee.example/levee/internal/tools/localcluster
            - levee.example/levee/internal/base/wait
        # The roofline server shares only the member's transport.
        roofline:
          list-mode: lax
          files: ["**/internal/bench/roofline/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/base/socketio
            - levee.example/levee/internal/base/wait
            - levee.example/levee/internal/server/http2
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [levee.example/levee]
