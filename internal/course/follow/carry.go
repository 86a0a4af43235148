package follow

import "encoding/json"

// IsAhead reports whether one saved state of a course should take the place of another.
func IsAhead(state, other []byte) bool {
	var a, b saved
	if json.Unmarshal(state, &a) != nil {
		return false
	}
	return json.Unmarshal(other, &b) != nil || a.Whole.exists() && (!b.Whole.exists() || a.Whole.Number > b.Whole.Number)
}
