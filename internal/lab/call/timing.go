package call

import (
	"strings"
	"time"

	"driftwood/internal/lab/record"
)

var stageOf = map[string]record.Stage{"lookup": record.Locating, "ask": record.Asking, "request": record.Fetching, "transfer": record.Fetching}

// parseTiming returns the microseconds of the stages that Server-Timing headers name. They are evidence for people
// and are not judged, so a stage that cannot be read counts as none.
func parseTiming(headers []string) (stages [3]record.ID) {
	for _, header := range headers {
		name, ms, _ := strings.Cut(header, ";dur=")
		took, err := time.ParseDuration(ms + "ms")
		if stage, known := stageOf[name]; known && err == nil && took > 0 {
			stages[stage-record.Locating] += record.ID(took.Microseconds())
		}
	}
	return stages
}
