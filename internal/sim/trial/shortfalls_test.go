package trial

import (
	"maps"
	"slices"
)

// A shortfall is a verdict that a trial is expected to fail in the tests' small fleet, in some of its phases.
type shortfall struct {
	of     quantity
	when   seeds
	bounds bounds
}

// bounds are by phase. Each is the worst figure of several seeds, with room for a worse one, since a change of protocol
// deals the seeds anew (journal/bugs/t1-prices-and-not-yet-met.md). Lower them as the nodes get better. Raise one only
// if the code that it was set for misses it on other seeds, and put those figures there.
type bounds map[string]float64

type seeds int

const (
	onEverySeed seeds = iota
	onSomeSeeds
)

// kind tells a broken promise from a target that nothing promises.
func (s shortfall) kind() string {
	if s.of == timesTheWork || s.of == wrongSuccessors {
		return "missed target"
	}
	return "known issue"
}

// Most trials begin in one of two ways.
var (
	assembled = bounds{"cold start": 5700}
	stocked   = bounds{"cold start": 5700, "the keepers restart with full stores": 5700}
)

func (b bounds) and(more bounds) bounds {
	maps.Copy(more, b)
	return more
}

// upkeepOver is sure to be missed only in a phase that is far over the limit.
func upkeepOver(b bounds) shortfall {
	if slices.Max(slices.Collect(maps.Values(b))) < 2*budget {
		return shortfall{upkeepRate, onSomeSeeds, b}
	}
	return shortfall{upkeepRate, onEverySeed, b}
}

var shortfalls = map[string][]shortfall{
	"half":            {upkeepOver(assembled)},
	"health":          {upkeepOver(assembled)},
	"outages":         {upkeepOver(assembled)},
	"hostile":         {upkeepOver(assembled)},
	"upkeep":          {upkeepOver(assembled)},
	"crowd":           {upkeepOver(assembled)},
	"quiet":           {upkeepOver(assembled)},
	"days":            {upkeepOver(assembled)},
	"full-index":      {upkeepOver(assembled)},
	"boot":            {upkeepOver(assembled)},
	"rush":            {upkeepOver(assembled)},
	"first-day":       {upkeepOver(assembled)},
	"drafted":         {upkeepOver(assembled)},
	"roll-out":        {upkeepOver(assembled)},
	"young":           {upkeepOver(assembled)},
	"busy-split":      {upkeepOver(bounds{"cold start": 16_000})},
	"consortium":      {upkeepOver(assembled)},
	"full-stores":     {upkeepOver(stocked)},
	"three-addresses": {upkeepOver(stocked)},
	"floods":          {upkeepOver(stocked)},
	"refusals":        {upkeepOver(stocked)},
	"prices":          {upkeepOver(stocked)},
	"lab-restart":     {upkeepOver(stocked)},
	"lab-reboot":      {upkeepOver(stocked)},
	"shocks":          {upkeepOver(stocked)},
	"ample-hosts": {
		upkeepOver(stocked),
		{timesTheWork, onEverySeed, bounds{"a crowd": 2.3, "a fifth lost": 3.4, "it returns": 3.6, "a split": 3.6, "healed": 4.4}},
	},
	"busy-hosts": {
		upkeepOver(stocked.and(bounds{"a fifth lost": 10_500, "it returns": 15_500, "a split": 15_500, "healed": 15_500})),
		{missedGets, onEverySeed, bounds{"a crowd": 22, "a fifth lost": 40, "it returns": 45, "a split": 42, "healed": 42}},
	},
	"busy-uplinks": {
		upkeepOver(stocked.and(bounds{"a crowd": 9000, "a fifth lost": 22_000, "it returns": 27_000, "a split": 27_000, "healed": 27_000})),
		{missedGets, onEverySeed, bounds{"calm": 18, "a crowd": 28, "a fifth lost": 30, "it returns": 28, "a split": 19, "healed": 17}},
		{wrongSuccessors, onSomeSeeds, bounds{"it returns": 30, "healed": 30}},
	},
}
