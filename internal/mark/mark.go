// Package mark ties a special case in the code to the test that needs it.
//
// The branch calls Hit, and the test calls marktest.Need with the same name. That test fails if it never gets
// there, and package rules refuses a mark that no test needs. A special case that no test needs should be deleted.
package mark

// Observer is told of every hit. Only package marktest sets it, before any test runs.
var Observer func(name string)

// Hit notes that a special case was reached. The name is a literal. Outside tests it costs a comparison with nil,
// and it never decides anything, so pure packages may call it.
func Hit(name string) {
	if Observer != nil {
		Observer(name)
	}
}
