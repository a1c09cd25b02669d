# TEST_FLAGS adds flags to `go test`, and ARGUMENTS to `testbed demo` and `testbed bench`.
TEST_FLAGS ?=
ARGUMENTS ?=
GOLANGCI_LINT ?= golangci-lint

.PHONY: build test test-bugs lint demo bench dist clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: build
	scripts/install-postgres 15 16 17 18
	-scripts/install-programs pgbouncer pgbackrest prometheus # if this fails, so do only the tests that need them
	-scripts/install-clients # likewise
	scripts/run-tests $(TEST_FLAGS)

# This needs root and the programs in testbed/bugs/packages.txt.
test-bugs: build
	scripts/install-postgres 15 16 17 18
	testbed/bugs/run

lint:
	go vet -tags django,patroni,profile ./...
	$(GOLANGCI_LINT) run ./...

demo: build
	scripts/install-postgres any
	bin/testbed demo $(ARGUMENTS)

bench: build
	scripts/install-postgres 18
	bin/testbed bench $(ARGUMENTS)

dist:
	scripts/dist.sh

clean:
	rm -rf bin dist
