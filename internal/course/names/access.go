package names

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/member"
	"driftwood/internal/wire"
)

// Seal says whether a restricted course is kept from its readers.
type Seal uint8

// The states. Records hold these numbers.
const (
	// Unrecorded is for a course that is not restricted, and for a record of data format 7. Only the envelopes can tell.
	Unrecorded Seal = iota
	// Opened is open to its readers.
	Opened
	// Sealed is shut, and no reader has seen anything that was encrypted with its present salt.
	Sealed
	// Resealed is shut, though readers may have seen its files and heard its code. So new files need a new salt.
	Resealed
)

// IsShut reports whether only the publishers and the code open the course.
func (s Seal) IsShut() bool { return s == Sealed || s == Resealed }

// A Publisher is the keys that a member had when it last signed for a course. The zero one is unknown.
type Publisher struct {
	Signs member.PublicKey // by which to tell whether the member's keys have been replaced since
	Reads member.ReaderKey
}

// PublisherOf returns a credential's.
func PublisherOf(self member.Credential) Publisher {
	return Publisher{self.Key, member.ReaderKeyOf(self.MachineKey())}
}

// Access says who may open a restricted course. Every record has it whole, a second publisher's too, and takes it over
// from the record before. So it changes only with a new envelope, and outlasts the loss or withdrawal of any edition.
type Access struct {
	Seal Seal
	// IsUnsure says that the seal and the readers were taken over in a gap which may have hidden later ones. See Target.MayBeBehind.
	IsUnsure bool
	// Roster is the blob that lists the readers, encrypted to the publishers. It is zero if they are not known.
	Roster blob.Key
	// Files is the same in all envelopes around one tree, and zero if the edition is not encrypted.
	Files         blob.Key
	Owner, Second Publisher
}

// isShut is of the edition. One that is not encrypted is open, though its course be sealed for the next.
func (a Access) isShut() bool { return a.Seal.IsShut() && a.Files != blob.Key{} }

// IsSealed reports whether the edition is known to be kept from its readers.
func (r Resolved) IsSealed() bool { return r.Access.isShut() && r.Access.Roster != blob.Key{} }

func (a Access) write(w *wire.Writer) {
	if a == (Access{}) {
		return
	}
	w.U8(accessFollows)
	w.U8(uint8(a.Seal))
	w.Flags(a.IsUnsure)
	for _, field := range a.keys() {
		w.Raw(field)
	}
}

func readAccess(r *wire.Reader) (a Access) {
	if a.Seal = Seal(r.U8()); a.Seal > Resealed {
		r.Fail()
	}
	r.Flags(&a.IsUnsure)
	for _, field := range a.keys() {
		r.Fill(field)
	}
	return a
}

func (a *Access) keys() [][]byte {
	return [][]byte{a.Roster[:], a.Files[:], a.Owner.Signs[:], a.Owner.Reads[:], a.Second.Signs[:], a.Second.Reads[:]}
}

// accessOf gives a draft the signer's present keys, and drops those of a second publisher whose grant it ends.
// If a later record is gone, what the draft has taken over is in doubt: the course is sealed, and has no known readers.
func (s survey) accessOf(next draft, self member.Credential) Access {
	access := next.access
	if next.Restricted && access.Roster == s.newest.access.Roster {
		if access.IsUnsure = s.mayBeBehind; s.isBehind {
			access.Seal, access.Roster = Resealed, blob.Key{}
		}
	}
	if next.Grant.To != s.newest.Grant.To {
		access.Second = Publisher{}
	}
	switch {
	case !next.Restricted:
	case s.own.second == 0:
		access.Owner = PublisherOf(self)
	default:
		access.Second = PublisherOf(self)
	}
	return access
}

// Envelopes reads and makes the envelopes of restricted editions. A Registry names none but through it.
type Envelopes interface {
	// Follow returns what the record after a target is to name, so as to have the files of an edition. Only an envelope that
	// was made to follow that very record brings its own readers and seal. Any other is made anew for the present ones.
	Follow(ctx context.Context, target Target, edition blob.Key) (blob.Key, Access, error)
	// Inspect returns the Seal and the Files of an edition whose record does not say.
	Inspect(ctx context.Context, edition blob.Key) (Access, error)
	// HaveSameFiles looks into two editions of a course. Each publisher and each salt gives the same files other ciphertexts.
	HaveSameFiles(ctx context.Context, course Name, a, b blob.Key) (bool, error)
}

// IsForGood reports whether no wait would change the outcome of a read. An error of no known kind, such as a time-out, may pass.
func IsForGood(err error) bool {
	isLasting := func(kind error) bool { return errors.Is(err, kind) }
	return err == nil || client.StatusOf(err) != http.StatusServiceUnavailable || slices.ContainsFunc([]error{client.ErrLost, client.ErrGap, client.ErrFreed}, isLasting)
}

// twinsOf returns the keys that are withdrawn with an edition: its own, and those of other envelopes around the same files.
// An opening takes no sealed edition with it, so that the course can go back to one.
func (g *Registry) twinsOf(ctx context.Context, unwanted record, h history) ([]blob.Key, error) {
	twins := []blob.Key{unwanted.Key}
	if !h.newest.Restricted || h.newest.IsWithdrawal() || h.newest.Withdraws(unwanted.Edition) {
		return twins, nil
	}
	if err := h.passingDoubt(); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(h.records), func(r record) bool { return r.IsWithdrawal() || h.newest.Withdraws(r.Edition) })
	if err := g.inspect(ctx, others); err != nil {
		return nil, err
	}
	own := others[slices.IndexFunc(others, func(r record) bool { return r.Key == unwanted.Key })].access
	others = slices.DeleteFunc(others, func(r record) bool { return r.access.isShut() && !own.isShut() })
	isTwin := make([]bool, len(others))
	var reads errgroup.Group
	reads.SetLimit(recordsAtOnce)
	for i, r := range others {
		if isTwin[i] = own.Files != (blob.Key{}) && r.access.Files == own.Files; !isTwin[i] && g.Envelopes != nil {
			reads.Go(func() (err error) {
				isTwin[i], err = g.Envelopes.HaveSameFiles(ctx, r.Name, unwanted.Key, r.Key)
				return unlessForGood(err)
			})
		}
	}
	err := reads.Wait()
	for i, r := range others {
		if isTwin[i] {
			twins = append(twins, r.Key)
		}
	}
	return twins, err
}

func unlessForGood(err error) error {
	if IsForGood(err) {
		return nil
	}
	return err
}

// inspect fills in what records leave Unrecorded, unless their envelopes are gone.
func (g *Registry) inspect(ctx context.Context, records []record) error {
	var reads errgroup.Group
	reads.SetLimit(recordsAtOnce)
	for i, r := range records {
		if r.access.Seal == Unrecorded && g.Envelopes != nil {
			reads.Go(func() (err error) {
				records[i].access, err = g.Envelopes.Inspect(ctx, r.Key)
				return unlessForGood(err)
			})
		}
	}
	return reads.Wait()
}

// passingDoubt says why a record is out of reach that may yet be read, or is nil.
func (h history) passingDoubt() error {
	for _, doubt := range h.doubts {
		if !IsForGood(doubt) {
			return doubt
		}
	}
	return nil
}

// Made is an envelope, and the member that first named it.
type Made struct {
	Key blob.Key
	By  member.Certificate
}

// Makings returns the envelopes of a course in the order of their making, the last first, and the key of its last edition.
// It fails if a record is out of reach that may yet be read. It is for courses whose Seal is Unrecorded.
func (g *Registry) Makings(ctx context.Context, name Name) (made []Made, last blob.Key, _ error) {
	var h history
	h.records, h.doubts = g.recordsInReach(ctx, name)
	made, last = makings(h.records)
	return made, last, h.passingDoubt()
}

func makings(newestFirst []record) (made []Made, last blob.Key) {
	seen := map[blob.Key]bool{}
	for _, r := range slices.Backward(newestFirst) {
		if r.IsWithdrawal() {
			continue
		}
		if last = r.Key; !seen[r.Key] {
			seen[r.Key], made = true, append(made, Made{r.Key, r.signer})
		}
	}
	slices.Reverse(made)
	return made, last
}
