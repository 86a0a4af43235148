package blobs

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"driftwood/internal/blob"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/rpc"
	"driftwood/internal/storage/keyindex"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/partition"
	"driftwood/internal/storage/placement"
	"driftwood/internal/storage/quorum"
	"driftwood/internal/tag"
)

const (
	// maxVerifications is four publishers' worth.
	maxVerifications = 16
	// stepsAtOnce bounds the lookups or calls of one. In a large network most of them begin with a handshake.
	stepsAtOnce = 64
)

var errManyVerifications = errors.New("this node is too busy to have copies checked: retry in a moment")

// A verification shows of many blobs what a put of each would, but moves no body and writes only wants and tags:
//
//  1. A quorum has synced the key's record, with its want (rpc.Survey). If that was news, the rest of the list is given it too.
//  2. Three holders have hashed their copies since it began, and have synced its tag (rpc.Rehash). The other holders are given the tag too.
//
// It goes in rounds, and in each a keeper gets one call about all the keys that concern it.
// It gives up on a blob easily, since a put does the rest.
type verification struct {
	*Service
	aim    Aim
	blobs  []*examined      // in the order of their keys
	sought map[ring.ID]bool // the holders that it has looked up
	over   bool
	done   func(peer.Time)
}

// An Aim says what a put is for, or how much of one a verification stands in for. The zero Aim is all of a raw put.
type Aim struct {
	Claim tag.Claim
	// Unread has the holders take the tag without hashing their copies.
	Unread bool
	// Untagged has them only hash. It is for one who looks for damage, and does not come to rely on the blobs.
	Untagged bool
	// BeyondQuota lets a put draw on budget.Allowance, where its publisher is at its quota.
	BeyondQuota bool
}

// examined is what is known of one blob.
type examined struct {
	key      blob.Key
	keepers  []peer.Info  // best first
	surveyed int          // how many of them
	tally    quorum.Tally // of those that have the record
	recorded bool
	hasGrown bool // a keeper lacked the want
	location keyindex.Location
	rehashed []ring.ID // the holders that have been asked
	sound    int
}

// Verify tells which of up to keyset.MaxKeys blobs are as safe as if they had just been put. Of the others it says nothing.
// It calls done once.
func (s *Service) Verify(now peer.Time, keys []blob.Key, aim Aim, done func(now peer.Time, safe []blob.Key, err error)) {
	if s.verifications == maxVerifications || s.Door.Overloaded(now) {
		done(now, nil, errManyVerifications)
		return
	}
	v := &verification{Service: s, aim: aim, sought: map[ring.ID]bool{}}
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), blob.Key.Compare)) {
		if !key.IsNote() {
			v.blobs = append(v.blobs, &examined{key: key, tally: quorum.Tally{Orders: s.Index.Orders}})
		}
	}
	v.done = func(now peer.Time) { done(now, v.safe(), nil) }
	s.verifications++
	s.Alarms.SetUnless(now+timeLimit, func() bool { return v.over }, v.finish)
	v.inTurns(now, v.lookups(), v.survey)
}

func (v *verification) finish(now peer.Time) {
	if !v.over {
		v.over = true
		v.verifications--
		v.done(now)
	}
}

func (v *verification) safe() (keys []blob.Key) {
	for _, b := range v.blobs {
		if b.recorded && b.sound >= placement.SafeCopies && !v.Inventory.Banned(b.key) {
			keys = append(keys, b.key)
		}
	}
	return keys
}

// A step calls ended once, perhaps before it returns.
type step func(now peer.Time, ended func(peer.Time))

// inTurns runs the steps of a round, and then the next round.
func (v *verification) inTurns(now peer.Time, steps []step, then func(peer.Time)) {
	left := len(steps)
	var next func(peer.Time)
	next = func(now peer.Time) {
		if v.over || len(steps) == 0 {
			return
		}
		begin := steps[0]
		steps = steps[1:]
		begin(now, func(now peer.Time) {
			left--
			if left == 0 {
				then(now)
			}
			next(now)
		})
	}
	if left == 0 {
		then(now)
	}
	for range stepsAtOnce {
		next(now)
	}
}

func (v *verification) lookups() (steps []step) {
	for _, b := range v.blobs {
		steps = append(steps, func(now peer.Time, ended func(peer.Time)) {
			v.Directory.Fresh(now, partition.Of(b.key), func(now peer.Time, list []peer.Info) {
				b.keepers = v.Peers.SilentLast(now, placement.Voters(b.key, list, placement.Rank(b.key, list, nil, placement.SafeCopies)))
				ended(now)
			})
		})
	}
	return steps
}

// A round has, for each keeper, the blobs that it is to be asked about.
type round map[ring.ID]*errand

type errand struct {
	to    peer.Contact
	keys  keyset.Keys
	blobs []*examined
	toTag keyset.Keys // need no answer
}

func (r round) of(to peer.Contact) *errand {
	if r[to.ID] == nil {
		r[to.ID] = &errand{to: to}
	}
	return r[to.ID]
}

func (r round) add(to peer.Contact, b *examined) {
	e := r.of(to)
	e.keys, e.blobs = append(e.keys, b.key), append(e.blobs, b)
}

// callsOf makes a step of each errand, which hands its reply to heard.
func callsOf[M any, P rpc.Readable[M]](v *verification, r round, kind rpc.Kind, request func(*errand) rpc.Message, heard func(peer.Time, *errand, M, peer.Identity)) (steps []step) {
	for _, id := range slices.Sorted(maps.Keys(r)) {
		steps = append(steps, func(now peer.Time, ended func(peer.Time)) {
			isAwaited := len(r[id].keys) > 0
			rpc.Call[M, P](v.Calls, now, r[id].to, kind, request(r[id]), func(now peer.Time, m M, reply rpc.Reply) {
				if isAwaited {
					heard(now, r[id], m, reply.From)
					ended(now)
				}
			})
			if !isAwaited {
				ended(now)
			}
		})
	}
	return steps
}

// survey asks as many keepers as a put would, and then the rest about the keys that they know but are no quorum for.
func (v *verification) survey(now peer.Time) {
	asks := round{}
	for _, b := range v.blobs {
		b.recorded = b.recorded || b.tally.Recorded()
		wanted := min(len(b.keepers), firstVoters)
		if !b.recorded && b.tally.Len() > 0 {
			wanted = len(b.keepers)
		}
		for ; b.surveyed < wanted; b.surveyed++ {
			asks.add(b.keepers[b.surveyed].Contact, b)
		}
	}
	if len(asks) == 0 {
		v.spread(now)
		v.rehash(now)
		return
	}
	request := func(e *errand) rpc.Message {
		return survey{keys: e.keys, untagged: v.aim.Untagged, claim: &v.aim.Claim}
	}
	v.inTurns(now, callsOf(v, asks, rpc.Survey, request, v.countVotes), v.survey)
}

// spread gives new wants to the keepers that were not asked. Nothing waits for that, and it may be left out:
// it only keeps those keepers from falling behind.
func (v *verification) spread(now peer.Time) {
	asks := round{}
	for _, b := range v.blobs {
		for _, k := range b.keepers[b.surveyed:] {
			if b.hasGrown && !v.Peers.Silent(now, k.ID) {
				asks.add(k.Contact, b)
			}
		}
	}
	if v.spreads == maxVerifications {
		return
	}
	v.spreads++
	rest := &verification{Service: v.Service} // which outlasts this one
	request := func(e *errand) rpc.Message { return survey{keys: e.keys, unheeded: true, claim: &v.aim.Claim} }
	rest.inTurns(now, callsOf(rest, asks, rpc.Survey, request, func(peer.Time, *errand, ballots, peer.Identity) {}), func(peer.Time) { v.spreads-- })
}

func (v *verification) countVotes(now peer.Time, e *errand, m ballots, from peer.Identity) {
	for i, record := range m.records {
		at, wasAsked := slices.BinarySearchFunc(e.keys, record.Key, blob.Key.Compare)
		if !wasAsked || !v.Believable(now, m.states[i].History.Newest().Epoch) {
			continue
		}
		b := e.blobs[at]
		b.hasGrown = b.hasGrown || m.grown.Has(i)
		b.tally.Add(ballot{disk: m.disk, incarnation: m.incarnation, state: m.states[i]}.vote(from))
		if record.Newer(b.location) {
			b.location = record.Location
		}
	}
}

// rehash asks as many holders of each recorded blob as it still lacks sound copies.
func (v *verification) rehash(now peer.Time) {
	if steps := v.searches(now); len(steps) > 0 {
		v.inTurns(now, steps, v.rehash)
		return
	}
	asks := round{}
	for _, b := range v.blobs {
		lacking := placement.SafeCopies - b.sound
		if !b.recorded || lacking == 0 {
			continue
		}
		holders := v.unaskedHolders(now, b)
		if len(holders) < lacking {
			continue
		}
		if len(b.rehashed) == 0 && !v.aim.Untagged { // which spares them the search for where their digests differ
			for _, holder := range holders[lacking:] {
				asks.of(holder).toTag = append(asks.of(holder).toTag, b.key)
			}
		}
		for _, holder := range holders[:lacking] {
			asks.add(holder, b)
			b.rehashed = append(b.rehashed, holder.ID)
		}
	}
	if len(asks) == 0 {
		v.finish(now)
		return
	}
	request := func(e *errand) rpc.Message { return rehashRequest{e.keys, e.toTag, v.aim} }
	v.inTurns(now, callsOf(v, asks, rpc.Rehash, request, countSound), v.rehash)
}

// searches looks up the holders that a blob cannot do without. Once a network has grown, they are neither on the key's list nor in view.
func (v *verification) searches(now peer.Time) (steps []step) {
	for _, b := range v.blobs {
		unasked := slices.DeleteFunc(slices.Clone(b.location.Holders()), func(id ring.ID) bool { return slices.Contains(b.rehashed, id) })
		unknown := slices.DeleteFunc(slices.Clone(unasked), func(id ring.ID) bool { return id == v.Self.ID || v.addressOf(now, b, id).IsValid() })
		if !b.recorded || b.sound+len(unasked)-len(unknown) >= placement.SafeCopies {
			continue
		}
		for _, id := range unknown {
			if !v.sought[id] {
				v.sought[id], steps = true, append(steps, v.search(id))
			}
		}
	}
	return steps
}

// search leaves the address with the directory, for the verifications that follow too.
func (v *verification) search(id ring.ID) step {
	return func(now peer.Time, ended func(peer.Time)) {
		v.Directory.Seek(now, id, func(now peer.Time, at peer.Contact) {
			if at.Addr.IsValid() {
				v.Directory.NoteAddress(now, at)
			}
			ended(now)
		})
	}
}

func (v *verification) addressOf(now peer.Time, b *examined, id ring.ID) netip.AddrPort {
	if at := slices.IndexFunc(b.keepers, func(k peer.Info) bool { return k.ID == id }); at >= 0 {
		return b.keepers[at].Addr
	}
	addr, _ := v.Directory.Address(now, id)
	return addr
}

func countSound(_ peer.Time, e *errand, sound keyset.Bits, _ peer.Identity) {
	for i, b := range e.blobs {
		if sound.Has(i) {
			b.sound++
		}
	}
}

// unaskedHolders lists those that the record names, and then those that rank first, since it may be too old to name them.
func (v *verification) unaskedHolders(now peer.Time, b *examined) (holders []peer.Contact) {
	ids := slices.Clone(b.location.Holders())
	for _, k := range b.keepers[:min(len(b.keepers), placement.Copies)] {
		ids = append(ids, k.ID)
	}
	for i, id := range ids {
		if slices.Contains(ids[:i], id) || slices.Contains(b.rehashed, id) || v.Peers.Silent(now, id) {
			continue
		}
		if addr := v.addressOf(now, b, id); addr.IsValid() || id == v.Self.ID {
			holders = append(holders, peer.Contact{ID: id, Addr: addr})
		}
	}
	return holders
}
