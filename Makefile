GOLANGCI_LINT_VERSION := v2.15.0
ETCD_VERSION := v3.7.4
ETCD_3_5_VERSION := v3.5.37
ETCD_3_6_VERSION := v3.6.18
RELEASE_0_1_0_COMMIT := 9b7248bcbfa4f652404bc668d41e56ad308359ef
RELEASE_0_2_0_COMMIT := 4b7c485c5e88f63a41b039913b49b7ffa6b22a39
RELEASE_0_3_0_COMMIT := f969b639c32b78769acbc2b820ed340afd3b99ec
RELEASE_0_4_0_COMMIT := 8d1d636542f5ada01e298ec5556dcf4c8588f304
RELEASE_0_5_0_COMMIT := 7f35a7d1f2dc5fcce6a76064f6ef71af07661730
KUBERNETES_1_34_VERSION := 1.34.3
KUBERNETES_1_37_VERSION := v1.37.2
SEAWEEDFS_VERSION := 4.18
# The binaries that `make kube-apiserver-test` tests.
KUBE_APISERVERS ?= bin/kube-apiserver-1.34 bin/kube-apiserver-1.37
# The arguments of `make storm`, such as STORM_FLAGS=production. By default, 100 controllers each list 300 MB from members of 256 MiB.
STORM_FLAGS ?= --scale=0.05 --prefixes=1 --controllers=100 --memory-limit=256MiB --warm-up=5s
# The arguments of `make migration-fault-test`.
MIGRATION_FAULT_FLAGS ?= -parallel 12 -fault-seed 0
# The archives that `make dist` builds, as GOOS-GOARCH.
DIST_PLATFORMS ?= linux-amd64 linux-arm64 darwin-arm64
# Without cgo the binaries are static, and need no cross compiler. With it, only this machine's platform can be built.
DIST_CGO_ENABLED ?= 0
# The race detector needs a C compiler.
RACE_FLAG = $(if $(filter 1,$(shell go env CGO_ENABLED)),-race)
# The tag enables the assertions of internal/base/invariants.
TEST_FLAGS = $(RACE_FLAG) -tags invariants

export PATH := $(CURDIR)/bin:$(PATH)
# By default the race detector remaps the shadow memory of each allocation above 32 KiB. That interrupts
# every thread of the process, and multiplies its page faults. Both are slow in a virtual machine.
export GORACE := clear_shadow_mmap_threshold=1073741824

.PHONY: build storm test quick-test lint unit-test protocol-test simulation-test cluster-test kubernetes-test kube-apiserver-test store-comparison-test s3-test patroni-test migration-fault-test guest-test format-fixtures dist clean

build:
	go build -o bin/ ./cmd/...

storm: build
	bin/levee-bench storm $(STORM_FLAGS)

test: lint unit-test cluster-test kubernetes-test

quick-test:
	go test -tags invariants ./internal/base/... ./internal/resource/... ./internal/storage/... ./internal/replication/consensus/protocol ./internal/read/... ./internal/write/apply/... ./internal/auth/...

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run ./...
	cd test/kubernetes && ../../bin/golangci-lint run ./...

CLUSTER_PACKAGES = $(shell go list ./test/... ./internal/bench/verify ./internal/bench/overload ./internal/bench/storm ./internal/bench/compare)

SIMULATION_PACKAGES = $(shell go list ./internal/read/... ./internal/resource/... ./internal/storage/mvcc/... ./internal/storage/raftlog ./internal/write/apply/...)

# This package starts no goroutine, so the race detector would only multiply the duration of its simulations.
PROTOCOL_PACKAGE = $(shell go list ./internal/replication/consensus/protocol)

# The simulations occupy every core. The other packages run members with real timeouts, so they follow.
unit-test:
	$(MAKE) --no-print-directory -j 2 protocol-test simulation-test
	go test $(TEST_FLAGS) -timeout 40m -p 8 -parallel 16 $(filter-out $(CLUSTER_PACKAGES) $(SIMULATION_PACKAGES) $(PROTOCOL_PACKAGE),$(shell go list ./...))

protocol-test:
	GOMAXPROCS=8 go test -tags invariants -timeout 40m $(PROTOCOL_PACKAGE)

# With more threads, the race detector's changes of the memory map stall a whole test process.
simulation-test:
	GOMAXPROCS=8 go test $(TEST_FLAGS) -timeout 40m $(SIMULATION_PACKAGES)

# Each of these packages runs many member processes, so they take turns.
cluster-test: bin/etcd bin/etcdctl bin/etcdutl bin/levee-0.1.0 bin/levee-0.2.0 bin/levee-0.3.0 bin/levee-0.4.0 bin/levee-0.5.0
	go test $(TEST_FLAGS) -timeout 40m -p 2 $(CLUSTER_PACKAGES)

# test/kubernetes is a module of its own. -count=1, because go test does not know that its results depend on bin/levee.
KUBERNETES_TEST := LEVEE_TEST_SMALL_DISK_RESERVE=1 LEVEE_TEST_BINARY=$(CURDIR)/bin/levee go test -C test/kubernetes -count=1

kubernetes-test: build
	$(KUBERNETES_TEST) -parallel 16 ./storage

kube-apiserver-test: build $(KUBE_APISERVERS)
	for binary in $(abspath $(KUBE_APISERVERS)); do KUBE_APISERVER=$$binary $(KUBERNETES_TEST) -v ./apiserver || exit; done

store-comparison-test: bin/mvcc-0.5.0.test
	go test ./internal/storage/mvcc -count=1 -timeout 60m -run RandomHistoriesEqualRelease -release-binary $(CURDIR)/$< -comparison-seeds 120 -comparison-steps 100

s3-test: bin/weed
	go test $(RACE_FLAG) -tags invariants,s3 -count=1 -run TestBucket ./internal/transfer/backup

# It needs root, and Debian's packages patroni and postgresql.
patroni-test:
	go test -tags patroni -count=1 -parallel 15 ./test/patroni

# Every fault at every step of a cutover and of a reload, from each source. cluster-test runs four of these cases.
migration-fault-test: bin/etcd-3.5 bin/etcd-3.6 bin/etcd bin/etcdutl
	go test -tags invariants -count=1 -timeout 2h ./test/migration -run TestMigrationSurvivesAFaultAtEachStep \
		-fault-sources etcd-3.5,etcd-3.6,etcd,levee,etcd-auth,levee-auth $(MIGRATION_FAULT_FLAGS)

# The release archive under systemd, cgroup v2 and transparent huge pages, in an emulated machine. It takes about
# 25 minutes, and needs Debian's package qemu-system-x86. GUEST_TEST_FLAGS=-test.run=NAME selects tests.
guest-test: bin/guest/root.img
	$(MAKE) --no-print-directory dist DIST_PLATFORMS=linux-amd64
	test/guest/run-tests.sh bin/guest dist/*.tar.gz $(GUEST_TEST_FLAGS)

# It refuses a released version, because those fixtures stand for data that users have.
format-fixtures:
	go test ./test/formats -run TestWriteFixtures -count=1 -write-fixtures

dist:
	rm -rf dist
	version=$$(go run ./cmd/levee version | cut -d' ' -f2) && for platform in $(DIST_PLATFORMS); do \
		name=levee-$$version-$$platform && mkdir -p dist/$$name && \
		CGO_ENABLED=$(DIST_CGO_ENABLED) GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -o dist/$$name/ ./cmd/... && \
		cp -R README.md CHANGELOG.md LICENSE deploy docs journal dist/$$name/ && \
		tar -czf dist/$$name.tar.gz -C dist $$name && rm -r dist/$$name || exit; \
	done
	cd dist && $(if $(shell command -v sha256sum),sha256sum,shasum -a 256) *.tar.gz > SHA256SUMS

clean:
	rm -rf bin dist

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# The reference for the differential tests. It is built in a scratch module, so
# that etcd's server stays out of go.mod.
bin/etcd bin/etcdctl bin/etcdutl &:
	mkdir -p bin/etcd-module
	cd bin/etcd-module && rm -f go.mod go.sum && go mod init etcd-reference && \
		go get go.etcd.io/etcd/server/v3@$(ETCD_VERSION) go.etcd.io/etcd/etcdctl/v3@$(ETCD_VERSION) go.etcd.io/etcd/etcdutl/v3@$(ETCD_VERSION) && \
		go build -mod=mod -o ../etcd go.etcd.io/etcd/server/v3 && \
		go build -mod=mod -o ../etcdutl go.etcd.io/etcd/etcdutl/v3 && \
		go build -mod=mod -o ../etcdctl go.etcd.io/etcd/etcdctl/v3

# The earlier sources of `make migration-fault-test`.
bin/etcd-3.5 bin/etcd-3.6: bin/etcd-%:
	rm -rf $@-module && mkdir -p $@-module
	cd $@-module && go mod init etcd-reference && go get go.etcd.io/etcd/server/v3@$(ETCD_$(subst .,_,$*)_VERSION) && \
		go build -mod=mod -o $(CURDIR)/$@ go.etcd.io/etcd/server/v3
	rm -r $@-module

# The releases that the upgrade tests start from. They are built from git history, so the clone must not be shallow.
bin/levee-0.1.0 bin/levee-0.2.0 bin/levee-0.3.0 bin/levee-0.4.0 bin/levee-0.5.0: bin/levee-%:
	rm -rf $@-source && mkdir -p $@-source
	git archive $(RELEASE_$(subst .,_,$*)_COMMIT) | tar -x -C $@-source
	go build -C $@-source -buildvcs=false -o $(CURDIR)/$@ ./cmd/levee
	rm -r $@-source

# The store of release 0.5.0 with today's random histories. Its results for the default flags are in
# internal/storage/mvcc/testdata/release-0.5.0; -transcript-directory writes them.
bin/mvcc-0.5.0.test: internal/storage/mvcc/release_comparison_test.go
	rm -rf $@-source && mkdir -p $@-source
	git archive $(RELEASE_0_5_0_COMMIT) | tar -x -C $@-source
	cp $< $@-source/$<
	go test -C $@-source -c -o $(CURDIR)/$@ ./internal/storage/mvcc
	rm -r $@-source

bin/kube-apiserver-1.34:
	micromamba create --yes --prefix $(CURDIR)/bin/kubernetes-1.34 --channel conda-forge kubernetes-server=$(KUBERNETES_1_34_VERSION)
	ln -sf kubernetes-1.34/bin/kube-apiserver $@

# It needs root, and Debian's packages debootstrap and e2fsprogs.
bin/guest/root.img: test/guest/build-image.sh
	$< $(@D)

bin/weed:
	micromamba create --yes --prefix $(CURDIR)/bin/seaweedfs --channel conda-forge seaweedfs=$(SEAWEEDFS_VERSION)
	ln -sf seaweedfs/bin/weed $@

# The package is only unpacked, because its installation would start a server.
bin/promtool:
	rm -rf $@-package && mkdir -p $@-package
	cd $@-package && { apt-get download prometheus || { apt-get update && apt-get download prometheus; }; } && dpkg-deb --extract prometheus_*.deb .
	mv $@-package/usr/bin/promtool $@
	rm -r $@-package

bin/kube-apiserver-1.37:
	test/kubernetes/build-kube-apiserver.sh $(KUBERNETES_1_37_VERSION) $@
