TOOLS := bin/tools

.PHONY: race build package test test-kernel lint generate demo bench soak simulate simulate-classes replay planted-bugs known-bugs

build:
	CGO_ENABLED=0 go build -buildvcs=auto -o bin/nereid ./cmd/nereid

# FORMAT is deb or rpm.
FORMAT := deb
package: build
	rm -f dist/*.$(FORMAT)
	packaging/build.sh bin/nereid dist $(FORMAT)

test:
	scripts/install-packages.sh
	go test -count=1 -timeout 12m ./...

# Runs the mount's tests on the oldest supported kernel. TESTS selects some by a regular expression.
test-kernel:
	scripts/install-packages.sh
	scripts/test-kernel.sh -test.run='$(TESTS)'

# Runs the scripts of the open bugs, as expected failures.
known-bugs:
	scripts/with-deadline.sh 30m go test -count=1 -timeout 0 -parallel 4 -v ./internal/verify/knownbug -scripts

race:
	scripts/race.sh $(PACKAGES)

lint: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run ./...
	go vet ./...

generate: $(TOOLS)/buf $(TOOLS)/protoc-gen-go $(TOOLS)/protoc-gen-go-vtproto
	$(TOOLS)/buf generate
	for file in bin/generated/internal/net/wire/*; do mv "$$file" "internal/net/wire/$$(basename "$$file" _vtproto.pb.go)_unsafe_vtproto.pb.go"; done

DURATION ?= 1h
SEED ?= 1

# CUT_LINKS=1 adds cuts of single links to the faults. OVERLOAD=1 overloads unequal nodes tenfold instead.
soak: build
	$(if $(CUT_LINKS)$(OVERLOAD),unshare --net) go test -count=1 -timeout 0 -v -run TestSoak ./internal/verify/soak -soak.strict \
		$(if $(CUT_LINKS),-soak.cut-links) $(if $(OVERLOAD),-soak.overload) $(if $(SNAPSHOTS),-soak.snapshots) \
		-soak.binary "$(CURDIR)/bin/nereid" -soak.duration $(DURATION) -soak.seed $(SEED)

SEED_COUNT ?= 5000
SIMULATE := go run ./internal/verify/simulation/simulate

simulate:
	$(SIMULATE) -seed $(SEED) -count $(SEED_COUNT) $(SIMULATE_FLAGS)

# Runs the seeds of CI: ordinary ones, with snapshots, also with merges, with slow nodes, and with all three.
simulate-classes:
	@status=0; for class in 1:2000 500000000:200 750000000:100 1000000000:100 1750000000:50; do \
		$(SIMULATE) -seed $${class%:*} -count $${class#*:} $(SIMULATE_FLAGS) || status=1; \
	done; exit $$status

replay:
	$(SIMULATE) -seed $(SEED) -replay $(SIMULATE_FLAGS)

planted-bugs:
	@for patch in internal/verify/simulation/testdata/bugs/*.patch; do \
		echo "$$patch"; \
		case "$$patch" in */snapshot-*) seed=500000000;; */merge-*|*-project.patch) seed=750000000;; *) seed=1;; esac; \
		$(SIMULATE) -seed $$seed -count $(SEED_COUNT) -patch "$$patch" -max-failures 1 -expect-failure || exit 1; \
	done

demo: build
	scripts/demo.sh

bench: build
	scripts/bench.sh

$(TOOLS)/golangci-lint: PACKAGE := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
$(TOOLS)/buf: PACKAGE := github.com/bufbuild/buf/cmd/buf@v1.75.0
$(TOOLS)/protoc-gen-go: PACKAGE := google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
$(TOOLS)/protoc-gen-go-vtproto: PACKAGE := github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0

$(TOOLS)/%:
	GOBIN="$(CURDIR)/$(TOOLS)" go install $(PACKAGE)

# Replaces the fixture of the current disk format version. It needs root.
.PHONY: format-fixture
format-fixture:
	go test -count=1 -run TestWriteFormatFixture ./internal/verify/acceptance -write-format-fixture
