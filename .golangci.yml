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
          files: ["**/internal/compress/**", "**/internal/invariants/**", "**/internal/stack/**", "**/internal/wait/**", "**/internal/wire/**", "**/internal/version/**", "**/internal/cgroupstat/**", "**/internal/exposition/**", "**/internal/socketio/**", "**/internal/diskio/**", "!$test"]
          deny: &levee
            - pkg: levee.example/levee
              desc: see the import order in docs/architecture.md
        client:
          list-mode: lax
          files: ["**/client/**", "**/examples/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/client
        foundation:
          list-mode: lax
          files: ["**/internal/budget/**", "**/internal/datadir/**", "**/internal/raftlog/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/cgroupstat
            - levee.example/levee/internal/diskio
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/wait
        activity:
          list-mode: lax
          files: ["**/internal/activity/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/wait
        admission:
          list-mode: lax
          files: ["**/internal/admission/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/budget
        transport:
          list-mode: lax
          files: ["**/internal/rpc/**", "**/internal/peer/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/activity
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/compress
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/socketio
            - levee.example/levee/internal/stack
            - levee.example/levee/internal/version
            - levee.example/levee/internal/wait
        mvcc:
          list-mode: lax
          files: ["**/internal/mvcc/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/diskio
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/raftlog
            - levee.example/levee/internal/version
            - levee.example/levee/internal/wait
            - levee.example/levee/internal/wire
        consensus:
          list-mode: lax
          files: ["**/internal/consensus/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/peer
            - levee.example/levee/internal/raftlog
            - levee.example/levee/internal/version
            - levee.example/levee/internal/wait
        readers:
          list-mode: lax
          files: ["**/internal/scan/**", "**/internal/watch/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/compress
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/scan
            - levee.example/levee/internal/stack
            - levee.example/levee/internal/wait
            - levee.example/levee/internal/watch/history
            - levee.example/levee/internal/wire
        lease:
          list-mode: lax
          files: ["**/internal/lease/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/mvcc
        space:
          list-mode: lax
          files: ["**/internal/space/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/diskio
            - levee.example/levee/internal/wait
        divergence:
          list-mode: lax
          files: ["**/internal/divergence/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/wait
        # The state machine is deterministic, so it imports no clock, context, randomness or operating system.
        apply:
          list-mode: strict
          files: ["**/internal/apply/*.go", "!$test"]
          allow:
            - bytes
            - cmp
            - encoding/binary
            - errors
            - fmt
            - go.etcd.io/etcd/api/v3
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/invariants
            - levee.example/levee/internal/lease
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/raftlog
            - levee.example/levee/internal/version
            - math$
            - slices
            - sort
            - sync/atomic
        execute:
          list-mode: lax
          files: ["**/internal/execute/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/apply
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/lease
            - levee.example/levee/internal/mvcc
        autocompaction:
          list-mode: lax
          files: ["**/internal/autocompaction/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/execute
            - levee.example/levee/internal/mvcc
        snapshot:
          list-mode: lax
          files: ["**/internal/snapshot/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/apply
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/datadir
            - levee.example/levee/internal/diskio
            - levee.example/levee/internal/lease
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/raftlog
            - levee.example/levee/internal/snapshot
            - levee.example/levee/internal/version
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/activity
            - levee.example/levee/internal/apply
            - levee.example/levee/internal/admission
            - levee.example/levee/internal/budget
            - levee.example/levee/internal/compress
            - levee.example/levee/internal/consensus
            - levee.example/levee/internal/execute
            - levee.example/levee/internal/lease
            - levee.example/levee/internal/mvcc
            - levee.example/levee/internal/rpc
            - levee.example/levee/internal/scan
            - levee.example/levee/internal/snapshot
            - levee.example/levee/internal/stack
            - levee.example/levee/internal/version
            - levee.example/levee/internal/wait
            - levee.example/levee/internal/watch
            - levee.example/levee/internal/wire
        member:
          files: ["**/internal/member/**", "!**/membertest/**", "!$test"]
          deny:
            - pkg: levee.example/levee/internal/bench
            - pkg: levee.example/levee/internal/clusterstatus
            - pkg: levee.example/levee/internal/localcluster
        # Tools, benchmarks and checkers see a member only from outside.
        tools:
          list-mode: lax
          files: ["**/internal/localcluster/**", "**/internal/clusterstatus/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/internal/activity
            - levee.example/levee/internal/cgroupstat
            - levee.example/levee/internal/exposition
        bench:
          list-mode: lax
          files: ["**/internal/bench/**", "!$test"]
          deny: *levee
          allow:
            - levee.example/levee/client
            - levee.example/levee/internal/bench
            - levee.example/levee/internal/cgroupstat
            - levee.example/levee/internal/exposition
            - levee.example/levee/internal/localcluster
            - levee.example/levee/internal/wait
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [levee.example/levee]
