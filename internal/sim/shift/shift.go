// Package shift moves every simulated test to other seeds, to show whether it passes by luck.
package shift

import (
	"fmt"
	"os"
	"strconv"
)

// Variable names the environment variable whose value is added to every seed.
const Variable = "DRIFTWOOD_SHIFT"

// Seed is the seed that a simulation plays in place of its own.
func Seed(own uint64) uint64 {
	text := os.Getenv(Variable)
	if text == "" {
		return own
	}
	by, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(fmt.Sprintf("%s must be a whole number, not %q", Variable, text))
	}
	return own + by
}
