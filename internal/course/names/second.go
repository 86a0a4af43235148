package names

import (
	"cmp"
	"context"
	"fmt"

	"driftwood/client"
	"driftwood/internal/member"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

// Share lets a second member publish a course, in the place of any other. With a zero id it lets nobody.
//
// A grant ends in two editions. After the first, none of that member's is acknowledged any more, though readers
// still count them. So the second is numbered above all that ever were, and readers can stop looking.
func (g *Registry) Share(ctx context.Context, asked Name, second ring.ID) (Resolved, error) {
	if second == g.Self.ID {
		return Resolved{}, fmt.Errorf("%w: %s is this node itself: give the id that `driftwood status` shows on the other machine", client.ErrInvalid, second)
	}
	var ended Grant // only an Ending that this call has had acknowledged is sure to be seen
	edit := func(d *draft) error {
		switch {
		case d.Grant.To == second, d.Grant.To == 0, d.Grant == ended:
			d.Grant.To, d.Grant.Ending = second, false
		default:
			d.Grant.Ending = true
		}
		return nil
	}
	for {
		edition, err := g.apply(ctx, asked, change{edit: edit})
		if err != nil || !edition.Grant.Ending {
			return edition, err
		}
		ended = edition.Grant
	}
}

// postShared stores a record of a course that has two publishers. Each stores its number and its record, and after
// either looks at the other's. So of two that overlap, one at least sees the other, and begins again.
func (g *Registry) postShared(ctx context.Context, r record, before survey) error {
	if err := g.checkAlone(ctx, r, before.newest); err != nil {
		return err
	}
	if err := g.post(ctx, before.own.editions(), r.Number, r.note); err != nil {
		return err
	}
	return g.checkAlone(ctx, r, r)
}

// checkAlone fails unless newest is still the newest record, and the other publisher's numbers are below r's.
func (g *Registry) checkAlone(ctx context.Context, r, newest record) error {
	s, err := g.survey(ctx, r.Name)
	if err := cmp.Or(err, s.doubt()); err != nil {
		return err
	}
	if !s.allRead && s.own.second != 0 {
		return s.errUnread()
	}
	if s.newest.noteKey() != newest.noteKey() || !s.maySign() || s.othersHighest() >= r.Number {
		return fmt.Errorf("%w: the other publisher of %s is changing it too: try again", client.ErrRetryLater, r.Name)
	}
	return nil
}

// owners is the owner's record that r is, or rests on.
func (r record) owners() record {
	switch {
	case r.Second == 0:
		return r
	case r.grantor != nil:
		return *r.grantor
	}
	return record{}
}

// admits reports whether an owner's record lets a second publisher's count.
func (r record) admits(second record) bool {
	isGranted := second.Second != 0 && second.Second == r.Grant.To && second.Grant.Since == r.Grant.Since
	return isGranted && !r.IsWithdrawal() && !second.IsWithdrawal()
}

// disowns reports whether r says that the name may no longer lead to an older record.
func (r record) disowns(older record) bool {
	return older.exists() && (r.IsWithdrawal() || r.Withdraws(older.Edition))
}

// join is what two records of a course say together: the owner's newest, or a newer one that this admits.
func join(a, b record) record {
	grantor := a.owners()
	if b.owners().newerThan(grantor) {
		grantor = b.owners()
	}
	newest := grantor
	for _, r := range []record{a, b} {
		if grantor.admits(r) && r.newerThan(newest) {
			newest = r
			newest.grantor, newest.Terms, newest.saysMore = &grantor, grantor.Terms, r.saysMore || grantor.saysMore
		}
	}
	return newest
}

// proof is how a record is kept: its note, or else an empty field, its grantor's note and its own.
func (r record) proof() []byte {
	if r.grantor == nil {
		return r.note
	}
	var w wire.Writer
	w.Bytes(nil)
	w.Bytes(r.grantor.note)
	w.Raw(r.note)
	return w
}

func parseProof(network member.Network, proof []byte) record {
	fields := wire.NewReader(proof)
	if len(fields.Bytes()) > 0 {
		return parseRecord(network, proof).owners()
	}
	return join(parseRecord(network, fields.Bytes()), parseRecord(network, fields.Rest()))
}
