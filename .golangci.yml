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
    # Imports point downward only. The groups, from the lowest: base, net, storage,
    # kv, fs, cluster, verify. Tests may import any package, so that they can start
    # a cluster.
    depguard:
      rules:
        # The order between groups.
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: it is not below this group }
          allow:
            - github.com/nereidfs/nereid/internal/base/
        net:
          list-mode: lax
          files: ["**/internal/net/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: it is not below this group }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: it is not below this group }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/
            - github.com/nereidfs/nereid/internal/storage/
        kv:
          list-mode: lax
          files: ["**/internal/kv/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: it is not below this group }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/
            - github.com/nereidfs/nereid/internal/storage/
            - github.com/nereidfs/nereid/internal/kv/
        fs:
          list-mode: lax
          files: ["**/internal/fs/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: the filesystem reaches the store only through its client }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/wire
            - github.com/nereidfs/nereid/internal/kv/kvclient
            - github.com/nereidfs/nereid/internal/kv/logclient
            - github.com/nereidfs/nereid/internal/kv/chunkclient
            - github.com/nereidfs/nereid/internal/kv/namedsnapshot$
            - github.com/nereidfs/nereid/internal/fs
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: it is not below this group }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/
            - github.com/nereidfs/nereid/internal/storage/
            - github.com/nereidfs/nereid/internal/kv/
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/cluster/
        client:
          list-mode: lax
          files: ["**/client/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: the public client contains no server code }
          allow:
            - github.com/nereidfs/nereid/internal/base/
            - github.com/nereidfs/nereid/internal/net/rpc
            - github.com/nereidfs/nereid/internal/fs
            - github.com/nereidfs/nereid/internal/cluster/connection
        pebble:
          files: ["$all", "!**/internal/storage/**"]
          deny:
            - { pkg: github.com/cockroachdb/pebble, desc: use internal/storage/engine or internal/storage/vfs }
        # The order within each group.
        net-level-1:
          files: ["**/internal/net/wire/**", "**/internal/net/credit/**", "**/internal/net/certificate/**", "**/internal/net/detector/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/net/rpc, desc: it is at a higher level }
        net-level-2:
          files: ["**/internal/net/rpc/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/net/erasure, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/net/flowcontrol, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/net/payloadclient, desc: it is at a higher level }
        net-level-3:
          files: ["**/internal/net/erasure/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/net/payloadclient, desc: it is at a higher level }
        storage-level-1:
          files: ["**/internal/storage/directio/**", "**/internal/storage/vfs/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/storage/wal, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/storage/engine, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/storage/payload, desc: it is at a higher level }
        storage-level-2:
          files: ["**/internal/storage/wal/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/storage/engine, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/storage/payload, desc: it is at a higher level }
        storage-level-3:
          files: ["**/internal/storage/engine/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/storage/payload, desc: it is at a higher level }
        kv-level-1:
          files: ["**/internal/kv/routing/**", "**/internal/kv/mvcc/**", "**/internal/kv/readlease/**", "**/internal/kv/recordlog/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/kv/kvclient, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/statemachine, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/replication, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/logclient, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/chunkclient, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/namedsnapshot, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/payloadserver, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/kvserver, desc: it is at a higher level }
        kv-level-2:
          files: ["**/internal/kv/kvclient/**", "**/internal/kv/statemachine/**", "**/internal/kv/replication/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/kv/logclient, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/chunkclient, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/namedsnapshot, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/payloadserver, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/kv/kvserver, desc: it is at a higher level }
        kv-level-3:
          files: ["**/internal/kv/payloadserver/**", "**/internal/kv/logclient/**", "**/internal/kv/chunkclient/**", "**/internal/kv/namedsnapshot/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/kv/kvserver, desc: it is at a higher level }
        fs-level-1:
          files: ["**/internal/fs/schema/**", "**/internal/fs/locktable/**", "**/internal/fs/acl/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/content, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/delegation, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs$, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/maintenance, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/fsck, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount, desc: it is at a higher level }
        fs-level-2:
          files: ["**/internal/fs/content/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/delegation, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs$, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/maintenance, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/fsck, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount, desc: it is at a higher level }
        fs-level-3:
          files: ["**/internal/fs/delegation/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs$, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/maintenance, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/fsck, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount, desc: it is at a higher level }
        fs-level-4:
          files: ["**/internal/fs/*.go", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/maintenance, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/fsck, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount, desc: it is at a higher level }
        fs-level-5:
          files: ["**/internal/fs/maintenance/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/fsck, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount, desc: it is at a higher level }
        fs-tools:
          files: ["**/internal/fs/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/treecopy, desc: only commands use it }
            - { pkg: github.com/nereidfs/nereid/internal/fs/snapshotdiff, desc: only commands use it }
        fs-mounted-path:
          files: ["**/internal/fs/**", "!**/internal/fs/treecopy/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/mountedpath, desc: only commands and treecopy use it }
        mount-level-3:
          files: ["**/internal/fs/mount/*/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/snapshotdir, desc: it wraps the whole live server }
        cluster-capacity:
          list-mode: lax
          files: ["**/internal/cluster/capacity/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: the arithmetic needs only the records }
          allow:
            - github.com/nereidfs/nereid/internal/net/wire
        cluster-level-1:
          files: ["**/internal/cluster/gossip/**", "**/internal/cluster/access/**", "**/internal/cluster/identity/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/cluster/placement, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/lifecycle, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/recovery, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/connection, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/node, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/monitor, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/bootstrap, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/statuspage, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/localcluster, desc: it is at a higher level }
        cluster-level-2:
          files: ["**/internal/cluster/placement/**", "**/internal/cluster/lifecycle/**", "**/internal/cluster/recovery/**", "**/internal/cluster/connection/**", "**/internal/cluster/monitor/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/cluster/node, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/bootstrap, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/statuspage, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/localcluster, desc: it is at a higher level }
        cluster-level-3:
          files: ["**/internal/cluster/node/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/cluster/bootstrap, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/statuspage, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/localcluster, desc: it is at a higher level }
        cluster-level-4:
          files: ["**/internal/cluster/bootstrap/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/cluster/statuspage, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/cluster/localcluster, desc: it is at a higher level }
        kv-client:
          files: ["**/internal/kv/kvclient/**", "**/internal/kv/logclient/**", "**/internal/kv/chunkclient/**", "**/internal/kv/namedsnapshot/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/kv/mvcc, desc: it is server code }
            - { pkg: github.com/nereidfs/nereid/internal/kv/readlease, desc: it is server code }
            - { pkg: github.com/nereidfs/nereid/internal/kv/statemachine, desc: it is server code }
            - { pkg: github.com/nereidfs/nereid/internal/kv/replication, desc: it is server code }
        mount:
          files: ["**/internal/fs/mount/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/kv, desc: the mount only translates requests for package fs }
        mount-level-1:
          files: ["**/internal/fs/mount/fusedev/**", "**/internal/fs/mount/caller/**", "**/internal/fs/mount/readgate/**", "**/internal/fs/mount/pageguard/**", "**/internal/fs/mount/pagereads/**", "**/internal/fs/mount/entrygrant/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/transfer, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/mapping, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/sizecache, desc: it is at a higher level }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/dentry, desc: it is at a higher level }
        mount-level-2:
          files: ["**/internal/fs/mount/transfer/**", "**/internal/fs/mount/mapping/**", "**/internal/fs/mount/sizecache/**", "**/internal/fs/mount/dentry/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/transfer, desc: each of these packages owns its state }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/mapping, desc: each of these packages owns its state }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/sizecache, desc: each of these packages owns its state }
            - { pkg: github.com/nereidfs/nereid/internal/fs/mount/dentry, desc: each of these packages owns its state }
        soak:
          list-mode: lax
          files: ["**/internal/verify/soak/**", "**/internal/verify/workload/**", "**/internal/verify/clusterdriver/**", "!$test"]
          deny:
            - { pkg: github.com/nereidfs/nereid, desc: the soak checks the system from outside }
          allow:
            - github.com/nereidfs/nereid/internal/verify/soak
            - github.com/nereidfs/nereid/internal/verify/workload
            - github.com/nereidfs/nereid/internal/verify/clusterdriver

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
