package restricted

import "driftwood/internal/course/names"

// An act is what a command does to a restricted course's files or seal.
type act int

const (
	publishing      act = iota // new files
	sealing                    // new files, with --sealed
	opening                    // `course open`
	relisting                  // the same files for other readers
	goingBack                  // a revert or a withdrawal, to an edition that was open to its readers
	goingBackSealed            // the same, to one that was sealed
)

// sealAfter is all that ever happens to a seal. Only opening opens, and a new salt is drawn on each way into Sealed.
// No other command changes the seal or the readers: its record repeats those of the last.
var sealAfter = map[act]map[names.Seal]names.Seal{
	publishing:      {names.Opened: names.Opened, names.Sealed: names.Sealed, names.Resealed: names.Sealed},
	sealing:         {names.Opened: names.Sealed, names.Sealed: names.Sealed, names.Resealed: names.Sealed},
	opening:         {names.Opened: names.Opened, names.Sealed: names.Opened, names.Resealed: names.Opened},
	relisting:       {names.Opened: names.Opened, names.Sealed: names.Sealed, names.Resealed: names.Resealed},
	goingBack:       {names.Opened: names.Opened, names.Sealed: names.Sealed, names.Resealed: names.Resealed},
	goingBackSealed: {names.Opened: names.Resealed, names.Sealed: names.Sealed, names.Resealed: names.Resealed},
}
