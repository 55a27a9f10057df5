GOLANGCI_LINT_VERSION := v2.15.0
ETCD_VERSION := v3.7.4
# Extra flags for `make storm`, such as STORM_FLAGS=--scale=1.
STORM_FLAGS ?= --scale=0.02

export PATH := $(CURDIR)/bin:$(PATH)

.PHONY: build storm test lint unit-test clean

build:
	go build -o bin/ ./cmd/...

storm: build
	bin/levee-bench storm $(STORM_FLAGS)

test: lint unit-test

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run ./...

unit-test: bin/etcd bin/etcdctl
	go test -race -timeout 20m ./...

clean:
	rm -rf bin dist

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# The reference for the differential tests. It is built in a scratch module, so
# that etcd's server stays out of go.mod.
bin/etcd bin/etcdctl &:
	mkdir -p bin/etcd-module
	cd bin/etcd-module && rm -f go.mod go.sum && go mod init etcd-reference && \
		go get go.etcd.io/etcd/server/v3@$(ETCD_VERSION) go.etcd.io/etcd/etcdctl/v3@$(ETCD_VERSION) && \
		go build -mod=mod -o ../etcd go.etcd.io/etcd/server/v3 && \
		go build -mod=mod -o ../etcdctl go.etcd.io/etcd/etcdctl/v3
