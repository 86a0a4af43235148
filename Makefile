# Needs only Go and make. `make test` installs whatever else it needs.

# The commands that the tests run, each with the Debian package that has it. The race detector needs gcc.
NEEDS := gcc:build-essential rclone:rclone curl:curl wget:wget git:git git-lfs:git-lfs ffmpeg:ffmpeg chromium:chromium npm:npm \
	dpkg-deb:dpkg mkfs.exfat:exfatprogs mount.exfat-fuse:exfat-fuse /usr/lib/python3/dist-packages/boto3:python3-boto3

TOOL := go tool -modfile=tools/go.mod
FUZZTIME ?= 10s
STORMS ?= 3000
# v0.3.1. What is older than this is not held to .golangci.yml.
LINTED_SINCE := 51aabf68
PACKAGES ?= ./...

.PHONY: build test test-real test-simulated quick soak bench lint lint-new cross fuzz dist needs

build: ## the program, as ./driftwood
	CGO_ENABLED=0 go build -trimpath -o driftwood ./cmd/driftwood

# These start no goroutine, as internal/rules checks, or only drive a simulator. The race detector would make them ten times slower.
# It sees the threads of the ring's simulator in one scenario.
PURE := ^driftwood/internal/(admission|blob|core|disk/schedule|link|lru|mux|orders|overlay|peer|ring|rpc|storage|tag|upkeep|wire|transport/(congestion|pull)|sim/(whole|storm|trial|planted|capacity|scenario|rehearsal))(/|$$)

# These repeat on many seeds what other tests do on one, or build a program for each bug that they plant.
SWEEPS := InAnOverloadOnEverySeed|InTimeOnEverySeed|TwoCampusesOnEverySeed|CheckedOnAnySeed|WorldsAreSafeTogether|OneRingWithinFortyRounds|TheMedianOfEveryShortfall|CatchPlantedBugs

# These are judged by their rate of misses: see internal/sim/luck.
RATED = $(shell find internal -name '*_test.go' | xargs awk -F'[ ()]' '/^func Test/ {test = $$2} /luck\.Rated/ {print test}' | paste -sd'|' -)

# By default the race detector unmaps its shadow of every large buffer, and faults it in again.
# Where page faults are slow, as in a virtual machine, that stalls every test in the process.
export GORACE := clear_shadow_mmap_threshold=134217728

# The simulations trade memory for speed, and would take over 24 GB on 32 cores.
test-simulated soak: export GOMEMLIMIT := 12GiB

test: needs ## every check but the sweeps
	@$(MAKE) --no-print-directory --keep-going -j4 test-real test-simulated lint cross

# Go's test cache cannot see the sources of a program that a test builds, hence -count=1.
test-real:
	CGO_ENABLED=1 go test -race -count=1 -timeout=30m $(TESTFLAGS) $$(go list ./... | grep -Ev '$(PURE)')

# A simulated clock waits for the processor, so these take only what the tests on the real clock leave.
test-simulated:
	nice -n 19 go test -count=1 -timeout=80m -skip '$(SWEEPS)' $(TESTFLAGS) $$(go list ./... | grep -E '$(PURE)')
	nice -n 19 go test -count=1 -timeout=80m -v -run StormsAreSafeOnEverySeed $(TESTFLAGS) ./internal/sim/storm -storms 300 -retiring 60
	CGO_ENABLED=1 nice -n 19 go test -race -count=1 -run TestASeedReplaysItsRun $(TESTFLAGS) ./internal/sim/scenario

quick: ## the tests that take seconds
	go test -short $(TESTFLAGS) ./...

soak: ## the sweeps, all 40 seeds of each rated test, and STORMS storms each without and with retirements: for a change of protocol
	go test -count=1 -timeout=8h -run '$(SWEEPS)' $(TESTFLAGS) $$(go list ./... | grep -E '$(PURE)')
	DRIFTWOOD_THOROUGH=1 go test -count=1 -timeout=8h -run '^($(RATED))$$' $(TESTFLAGS) $$(go list ./... | grep -E '$(PURE)')
	go test -count=1 -timeout=8h ./internal/sim/storm -run TwoNeighboursInACrashLoop/700 -seeds 36
	go test -count=1 -timeout=8h -v -run StormsAreSafeOnEverySeed ./internal/sim/storm -storms $(STORMS) -retiring $(STORMS)

bench: build ## what each call costs, on real processes; BENCHFLAGS may name another build to time in turn
	go run ./cmd/driftwood-bench $(BENCHFLAGS) ./driftwood

# The linter's cache names files by their full paths, so each checkout has its own.
lint-new: export GOLANGCI_LINT_CACHE := $(CURDIR)/bin/lint-cache
lint-new: ## golangci-lint, with its limits on complexity, on new code in PACKAGES
	@if git cat-file -e '$(LINTED_SINCE)^{commit}' 2>/dev/null; then \
		go tool -modfile=tools/lint/go.mod golangci-lint run --new-from-rev=$(LINTED_SINCE) $(PACKAGES); \
	else \
		echo "lint-new: skipped, since without the history back to $(LINTED_SINCE) new code cannot be told from old"; \
	fi

lint: lint-new ## that, gofmt, go.mod, vet and staticcheck
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go mod tidy -diff
	go vet ./...
	$(TOOL) staticcheck ./...

# vet checks the tests' types without linking them. One analysis is enough for that, and lint runs the rest.
cross: ## check that the program builds, and every test compiles, for the systems that students bring
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build -o /dev/null ./cmd/driftwood
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go vet -unsafeptr ./...
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go build -o /dev/null ./cmd/driftwood
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 go vet -unsafeptr ./...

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
	@test -d bin/node_modules/axe-core || npm install --silent --no-save --no-package-lock --prefix bin axe-core@4.14.1
