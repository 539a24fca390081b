version: "2"

run:
  timeout: 10m

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - exptostd
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - sloglint
    - thelper
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  exclusions:
    presets:
      - std-error-handling
  settings:
    gocritic:
      disabled-checks:
        - ifElseChain
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB,*rapid.T"
        - name: error-return
        - name: error-strings
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    thelper:
      test: { begin: false }
      benchmark: { begin: false }
      tb: { begin: false, name: false }
    usetesting:
      context-background: false
    # Imports point downward only. Each rule denies the project's packages and
    # then allows the lower layers. Tests may import any layer, so that they can
    # start a cluster.
    depguard:
      rules:
        base:
          list-mode: lax
          files:
            - "**/internal/buffer/**"
            - "**/internal/clock/**"
            - "**/internal/concurrent/**"
            - "**/internal/config/**"
            - "**/internal/metrics/**"
            - "**/internal/slowlog/**"
            - "**/internal/wire/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the base layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
        rpc:
          list-mode: lax
          files:
            - "**/internal/rpc/**"
            - "**/internal/certificate/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the rpc layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/rpc
        storage:
          list-mode: lax
          files:
            - "**/internal/storage/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the storage layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/rpc
            - github.com/nereidfs/nereid/internal/storage
        replication:
          list-mode: lax
          files:
            - "**/internal/replication/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the replication layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/replication
            - github.com/nereidfs/nereid/internal/rpc
            - github.com/nereidfs/nereid/internal/storage
        kv:
          list-mode: lax
          files:
            - "**/internal/kv/**"
            - "**/internal/routing/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the kv layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/kv
            - github.com/nereidfs/nereid/internal/routing
            - github.com/nereidfs/nereid/internal/rpc
            - github.com/nereidfs/nereid/internal/storage/payload
        store:
          list-mode: lax
          files:
            - "**/internal/store/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the store layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/kv
            - github.com/nereidfs/nereid/internal/replication
            - github.com/nereidfs/nereid/internal/routing
            - github.com/nereidfs/nereid/internal/rpc
            - github.com/nereidfs/nereid/internal/storage
            - github.com/nereidfs/nereid/internal/store
        filesystem:
          list-mode: lax
          files:
            - "**/internal/fs/**"
            - "**/internal/fsck/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the filesystem layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/kv
        mount:
          list-mode: lax
          files:
            - "**/internal/mount/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the mount layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/mount
        node:
          list-mode: lax
          files:
            - "**/internal/access/**"
            - "**/internal/directory/**"
            - "**/internal/monitor/**"
            - "**/internal/node/**"
            - "**/internal/placement/**"
            - "**/internal/statuspage/**"
            - "**/internal/lifecycle/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the node layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/access
            - github.com/nereidfs/nereid/internal/config
            - github.com/nereidfs/nereid/internal/directory
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/kv
            - github.com/nereidfs/nereid/internal/monitor
            - github.com/nereidfs/nereid/internal/node
            - github.com/nereidfs/nereid/internal/placement
            - github.com/nereidfs/nereid/internal/lifecycle
            - github.com/nereidfs/nereid/internal/replication
            - github.com/nereidfs/nereid/internal/routing
            - github.com/nereidfs/nereid/internal/rpc
            - github.com/nereidfs/nereid/internal/storage
            - github.com/nereidfs/nereid/internal/store
        connection:
          list-mode: lax
          files:
            - "**/internal/connection/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the connection layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/access
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/config
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/kv
            - github.com/nereidfs/nereid/internal/rpc
        deployment:
          list-mode: lax
          files:
            - "**/internal/bootstrap/**"
            - "**/internal/localcluster/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the deployment layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/access
            - github.com/nereidfs/nereid/internal/bootstrap
            - github.com/nereidfs/nereid/internal/certificate
            - github.com/nereidfs/nereid/internal/config
            - github.com/nereidfs/nereid/internal/connection
            - github.com/nereidfs/nereid/internal/mount
            - github.com/nereidfs/nereid/internal/node
            - github.com/nereidfs/nereid/internal/rpc
        soak:
          list-mode: lax
          files:
            - "**/internal/soak/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the soak checks the system from outside and shares no code with it
          allow:
            - github.com/nereidfs/nereid/internal/soak
        client:
          list-mode: lax
          files:
            - "**/client/**"
            - "!$test"
          deny:
            - pkg: github.com/nereidfs/nereid
              desc: the client layer imports only the layers below it
          allow:
            - github.com/nereidfs/nereid/internal/buffer
            - github.com/nereidfs/nereid/internal/clock
            - github.com/nereidfs/nereid/internal/concurrent
            - github.com/nereidfs/nereid/internal/metrics
            - github.com/nereidfs/nereid/internal/slowlog
            - github.com/nereidfs/nereid/internal/wire
            - github.com/nereidfs/nereid/internal/config
            - github.com/nereidfs/nereid/internal/connection
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/rpc

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/nereidfs/nereid

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
