// Package model searches every order of events in which one blob is published, retired, moved and freed, for one that loses it
// while somebody relies on it. It models the rules of docs/design/space.md, and those of freeing, which is not built yet.
// It shares no code with the node. journal/decisions/the-model-of-freeing.md has its results and what it leaves out.
//
//	go test -v ./internal/tag/model -skip Together   # each part, and a shortest loss without each rule
//	go test -v ./internal/tag/model -run Together    # the parts in combination: minutes, and some GB
package model
