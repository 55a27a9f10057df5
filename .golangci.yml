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
    # Imports point one way. Each rule lists the only Levee packages that its
    # directory may import; tests may assemble any packages.
    depguard:
      rules:
        everywhere:
          deny:
            - pkg: go.etcd.io/etcd/server
              desc: Levee does not depend on etcd's server module
        foundation:
          list-mode: lax
          files: ["**/internal/budget/**", "**/internal/raftlog/**", "**/internal/datadir/**", "**/internal/localcluster/**", "**/internal/socketio/**", "**/internal/clusterstatus/**", "**/examples/**", "!$test"]
          deny: &levee
            - pkg: levee.example/levee
              desc: see the import order in docs/architecture.md
          allow: [levee.example/levee/internal/cgroupstat, levee.example/levee/internal/diskio, levee.example/levee/internal/wait]
        transport:
          list-mode: lax
          files: ["**/internal/rpc/**", "**/internal/peer/**", "!$test"]
          deny: *levee
          allow: [levee.example/levee/internal/budget, levee.example/levee/internal/socketio]
        mvcc:
          list-mode: lax
          files: ["**/internal/mvcc/**", "!$test"]
          deny: *levee
          allow: [levee.example/levee/internal/budget, levee.example/levee/internal/diskio, levee.example/levee/internal/raftlog, levee.example/levee/internal/wait, levee.example/levee/internal/wire, levee.example/levee/internal/mvcc]
        consensus:
          list-mode: lax
          files: ["**/internal/consensus/**", "!$test"]
          deny: *levee
          allow: [levee.example/levee/internal/budget, levee.example/levee/internal/raftlog, levee.example/levee/internal/peer, levee.example/levee/internal/consensus]
        readers:
          list-mode: lax
          files: ["**/internal/scan/**", "**/internal/watch/**", "!$test"]
          deny: *levee
          allow: [levee.example/levee/internal/budget, levee.example/levee/internal/stack, levee.example/levee/internal/wait, levee.example/levee/internal/wire, levee.example/levee/internal/mvcc]
        services:
          files: ["**/internal/apply/**", "**/internal/lease/**", "**/internal/snapshot/**", "!$test"]
          deny:
            - pkg: levee.example/levee/internal/api
            - pkg: levee.example/levee/internal/member
            - pkg: levee.example/levee/internal/rpc
        api:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: levee.example/levee/internal/member
        # Benchmarks and checkers see a member only from outside.
        bench:
          list-mode: lax
          files: ["**/internal/bench/**", "!$test"]
          deny: *levee
          allow: [levee.example/levee/internal/bench, levee.example/levee/internal/cgroupstat, levee.example/levee/internal/localcluster]
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [levee.example/levee]
