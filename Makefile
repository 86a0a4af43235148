# Needs only Go and make. `make test` installs whatever else it needs.

# The commands that the tests run, each with the Debian package that has it. The race detector needs gcc.
NEEDS := gcc:build-essential rclone:rclone git:git git-lfs:git-lfs ffmpeg:ffmpeg chromium:chromium

TOOL := go tool -modfile=tools/go.mod
FUZZTIME ?= 10s

.PHONY: build test quick lint cross fuzz dist needs

build: ## the program, as ./driftwood
	CGO_ENABLED=0 go build -trimpath -o driftwood ./cmd/driftwood

# The simulation of whole nodes has one thread, so the race detector would only make it ten times slower.
ONE_THREAD := /internal/sim/(whole|storm|trial|planted|capacity)$$

# These repeat on hundreds of seeds what other tests of the overlay do under the race detector.
SWEEPS := InTimeOnEverySeed

# These run on a simulated clock, and use every processor for minutes. Beside them, tests on the real clock would starve.
SIMULATED := /internal/(overlay|orders|storage|sim|transport/pull)(/|$$)

# By default the race detector unmaps its shadow of every large buffer, and faults it in again.
# Where page faults are slow, as in a virtual machine, that stalls every test in the process.
export GORACE := clear_shadow_mmap_threshold=134217728

# Go's test cache cannot see the sources of a program that a test builds, hence -count=1.
test: needs lint cross ## every check, with the race detector and real processes
	CGO_ENABLED=1 go test -race -count=1 -timeout=20m $$(go list ./... | grep -Ev '$(SIMULATED)')
	CGO_ENABLED=1 go test -race -count=1 -timeout=40m -skip '$(SWEEPS)' $$(go list ./... | grep -E '$(SIMULATED)' | grep -Ev '$(ONE_THREAD)')
	go test -count=1 -timeout=40m $$(go list ./... | grep -E '$(ONE_THREAD)')
	go test -count=1 -timeout=40m -run '$(SWEEPS)' ./internal/overlay
	go run ./cmd/driftwood-sim storm --seeds 300

quick: ## the tests that take seconds
	go test -short ./...

lint: ## gofmt, go.mod, vet and staticcheck
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go mod tidy -diff
	go vet ./...
	$(TOOL) staticcheck ./...

cross: ## check that it builds for the systems that students bring
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/driftwood
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go build -o /dev/null ./cmd/driftwood

fuzz: ## every fuzz test, for FUZZTIME each
	@set -e; for package in $$(go list ./...); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) $$package; \
		done; \
	done

dist: ## programs for every platform and Debian packages, in dist/
	tools/dist

needs:
	@tools/install-missing $(NEEDS)
