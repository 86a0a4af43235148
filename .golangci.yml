# For `make lint-new`, which reports only on lines that have changed since the commit that the Makefile names.
# vet and staticcheck are left out, since `make lint` runs them on everything.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - errcheck
    - gocognit
    - gocyclo
    - ineffassign
    - nestif
    - nolintlint
  settings:
    errcheck:
      exclude-functions: ["(hash.Hash).Write"] # it never fails
    gocyclo:
      min-complexity: 15 # every && and || counts, so this also limits long conditions
    gocognit:
      min-complexity: 20
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go # a story is a script, whose loops and checks read from top to bottom
        linters: [gocyclo, gocognit, nestif, errcheck]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
  uniq-by-line: false
