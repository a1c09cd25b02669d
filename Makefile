# TEST_FLAGS adds flags to `go test`, and ARGUMENTS to `testbed demo` and `testbed bench`.
TEST_FLAGS ?=
ARGUMENTS ?=
GOLANGCI_LINT ?= golangci-lint

# Each test runs several servers, and the default of `go test` runs up to CPU_COUNT squared tests at once.
CPU_COUNT = $(shell nproc)
TEST_CONCURRENCY = -p $$((1 + $(CPU_COUNT) / 12)) -parallel $$((1 + $(CPU_COUNT) / 2))

.PHONY: build test test-bugs lint demo bench dist clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: build
	scripts/install-postgres 15 16 17 18
	-scripts/install-pgbouncer # if this fails, so do only the tests that need it
	go test -count=1 -timeout=45m $(TEST_CONCURRENCY) $(TEST_FLAGS) $$(go list ./... | grep -v '/testbed/scale$$')
	go test -count=1 -timeout=45m $(TEST_CONCURRENCY) $(TEST_FLAGS) ./testbed/scale # alone, because its clients fail after 1.5 s of silence

# This needs root and the programs in testbed/bugs/packages.txt.
test-bugs: build
	scripts/install-postgres 15 16 17 18
	testbed/bugs/run

lint:
	go vet ./...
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
