package rpc

import (
	"time"

	"driftwood/internal/peer"
)

// Kind is what a request asks for. The package that sends it defines its bytes.
type Kind uint8

const (
	Ask       Kind = iota // can you send this body?
	Suspect               // your copy may be bad
	Read                  // your vote, and this key's record under either name
	Notes                 // your vote, and the keys under this label
	Locate                // look this key's preference list up for me
	Write                 // sync this record, and vote
	Store                 // fetch this new body and keep it
	Relay                 // these records are new (no reply)
	Publish               // these blobs have new holders: relay that
	Report                // let us merge histories
	Split                 // the digests of your records on this arc
	List                  // your records on this arc, but for those that I have
	Heartbeat             // are you there, and do we agree on what we share?
	Compare               // the digests of what we share on this arc
	Share                 // I hold these, or no longer do: do you?
	Vouch                 // are your copies sound, and staying?
	Greet                 // are you there, and who keeps this block?
	Attest                // sign that I file this note
	Query                 // pass this lookup on, or answer it
	Answer                // here is the answer to your lookup
	LookUp                // look this up for me, who have no place on the ring
	Copy                  // fetch these bodies and keep them
	Check                 // as Share, where nothing is known to have changed
	Roll                  // which run are you, and which restarts wait for a vouch?
	Confirm               // is your copy of my put still on your disk?
	Borrow                // as Ask, with a pass, of a member that need be no keeper
	Reports               // two of Report
	Outlook               // can this key's partition record it?
	Post                  // these partitions wait for me
	Poster                // who has posted that of this partition?
	Survey                // your votes on those of these keys that you have recorded
	Rehash                // hash your copies of these blobs
	Want                  // as this key's home on our campus, or a lender: where do I get its body?
	Have                  // I can lend these bodies to our campus (no reply)
	Hail                  // are you there? A reader waits
	Settled               // has the network got over its founding?
	Health                // sum up the fleet, a branch of its tree, or yourself
	Tally                 // sum up your copies on this arc
	Losses                // name the lost blobs on this arc, for the operator
	Stop                  // can you be stopped, together with these others?
	Muster                // which run are you, and do you hold what we share, or these?
	Sift                  // a few bytes of each key that we share on this arc
	Statement             // your histories, for a write-off's roll call
	Attend                // I am a guest, and this is where your roll call finds me
	Stock                 // as a lab machine of our campus: have you this body, or notes under its label?
	CallUp                // have the members on this arc bring their old records to the keepers
	Bring                 // pull my records of this span, which I once kept
	Witness               // do your full datagrams reach a third campus?
	Tags                  // these copies have these tags: add them, and tell me yours
	Usage                 // who pays for your copies?
	Release               // keep these releases
	Releases              // your releases on this arc, but for those that I have
	Pending               // what is about to be freed?
	_                     // ff820281 asks whether blobs may be freed, and frees none without an answer
	_                     // and then tells holders to delete
	Claim                 // as our campus's usher: this is what I move through the uplink (no reply)
	Allow                 // and this is what you may (no reply)
	Turn                  // may I begin a put, or a proof?

	kinds
)

// Class is what a call's bytes count as, in the terms of the promise on maintenance.
type Class uint8

const (
	Client Class = iota
	Repair
	Maintenance

	classes
)

func anybody(peer.Identity) bool        { return true }
func publisher(from peer.Identity) bool { return from.MayPublish }
func keeper(from peer.Identity) bool    { return from.MayStore }

// A rule is all that this layer knows of one kind.
type rule struct {
	// A member that may only read can ask, look up, and offer a body that it has read, and change nothing.
	mayAsk, mayAnswer func(peer.Identity) bool
	class             Class
	// lenient calls wait longer for a peer that is known to be slow, since nobody else can answer for it: see slow.go.
	lenient bool
	// work is how long the callee may be at work with no progress to show. Zero is for one that answers at once.
	work time.Duration
	// progresses is set if the callee's Progress is believed.
	progresses bool
	// A prompt call is a hop of a lookup. It waits for one round trip to the callee's campus, and no longer.
	prompt bool
	// A patient call bears round trips of four seconds, for a handshake and then for itself.
	patient bool
	// A hasty call is one that a get waits for, and that is nearly always answered at once: see hasten.
	hasty bool
	// The callee of one that reassures says unasked that it is at work, which spares the caller its first repeat.
	reassures bool
	// A public request holds no key, so it can ride in a handshake. It goes to strangers, so it is sent only twice.
	public bool
	// A call toKeepers goes to those of a key, wherever they are. Their silence tells of an outage.
	toKeepers bool
	// A broad request goes to many at once, of whom any few will do. So it too is sent only twice.
	broad bool
	// A vital call matters most in an overload: a blob's third copy may hang on it, or a flood's end.
	// Its request is taken though it has gone stale, and its reply,
	// which has one part, though the caller has slept. It outwaits an overload.
	vital bool
	// A told request gets no reply, so it is over once it has been handled.
	told bool
	// A reply that encloses a small body is the transport's to share out, as all bodies are.
	encloses bool
}

const (
	// brief is for a sync or a lookup, and long for a body that waits behind clients' traffic, or for its hash.
	brief, long = 2 * time.Second, time.Minute
	// sweeping is for a question that the callee puts to many others.
	sweeping = 10 * time.Second
)

// queues reports whether calls may wait in line at the callee for long, and by the hundred, as repairs do.
func (r rule) queues() bool { return r.class == Repair && r.work == long }

// isAskedAnew reports whether a caller that lacks some of a reply of so many parts repeats its request,
// and not only the parts' numbers. The callee need then not remember the reply.
func (r rule) isAskedAnew(parts int) bool {
	return parts == 1 || r.class == Client && parts < longReply
}

// memory is how long a callee remembers a call after it last heard of it, at the least.
func (r rule) memory() time.Duration {
	if r.queues() || r.patient { // or each try would begin the call anew, and no slower reply would count
		return 8 * remembered
	}
	return remembered
}

var rules = [kinds]rule{
	Query:   {mayAsk: anybody, mayAnswer: anybody, prompt: true},
	Answer:  {mayAsk: anybody, mayAnswer: anybody, prompt: true, public: true},
	LookUp:  {mayAsk: anybody, mayAnswer: anybody, work: brief},
	Locate:  {mayAsk: anybody, mayAnswer: keeper, work: brief},
	Ask:     {mayAsk: anybody, mayAnswer: keeper, encloses: true, hasty: true, toKeepers: true},
	Borrow:  {mayAsk: anybody, mayAnswer: anybody, encloses: true},
	Want:    {mayAsk: anybody, mayAnswer: anybody, encloses: true, work: brief, reassures: true},
	Have:    {mayAsk: anybody, mayAnswer: anybody, told: true},
	Claim:   {mayAsk: keeper, mayAnswer: keeper, told: true},
	Allow:   {mayAsk: keeper, mayAnswer: keeper, told: true},
	Stock:   {mayAsk: anybody, mayAnswer: keeper, broad: true},
	Hail:    {mayAsk: anybody, mayAnswer: anybody, broad: true},
	Turn:    {mayAsk: anybody, mayAnswer: keeper, broad: true, vital: true},
	Suspect: {mayAsk: anybody, mayAnswer: anybody},
	Read:    {mayAsk: anybody, mayAnswer: keeper, work: brief, hasty: true, toKeepers: true},
	Notes:   {mayAsk: anybody, mayAnswer: keeper, work: brief, toKeepers: true},
	Roll:    {mayAsk: anybody, mayAnswer: keeper},
	Health:  {mayAsk: anybody, mayAnswer: keeper, work: sweeping},
	Tally:   {mayAsk: keeper, mayAnswer: keeper, work: brief},
	Usage:   {mayAsk: anybody, mayAnswer: keeper, work: sweeping, lenient: true},
	Release: {mayAsk: anybody, mayAnswer: keeper, work: brief},
	Pending: {mayAsk: anybody, mayAnswer: keeper, work: brief},
	Losses:  {mayAsk: anybody, mayAnswer: keeper, work: sweeping, lenient: true},
	Stop:    {mayAsk: anybody, mayAnswer: anybody, work: sweeping},
	Muster:  {mayAsk: keeper, mayAnswer: keeper},
	Attest:  {mayAsk: publisher, mayAnswer: keeper, work: brief},
	Write:   {mayAsk: publisher, mayAnswer: keeper, work: brief},
	Confirm: {mayAsk: publisher, mayAnswer: keeper, work: brief},
	Survey:  {mayAsk: publisher, mayAnswer: keeper, work: brief},
	Rehash:  {mayAsk: publisher, mayAnswer: keeper, work: brief, progresses: true},
	Outlook: {mayAsk: publisher, mayAnswer: keeper},
	Settled: {mayAsk: publisher, mayAnswer: keeper},
	Store:   {mayAsk: publisher, mayAnswer: keeper, work: long, progresses: true, toKeepers: true},

	Relay:   {mayAsk: keeper, mayAnswer: keeper, class: Repair, told: true},
	Publish: {mayAsk: keeper, mayAnswer: keeper, class: Repair, work: brief},
	List:    {mayAsk: keeper, mayAnswer: keeper, class: Repair, work: brief},
	Share:   {mayAsk: keeper, mayAnswer: keeper, class: Repair, work: brief, vital: true},
	Copy:    {mayAsk: keeper, mayAnswer: keeper, class: Repair, work: long, progresses: true, vital: true},
	Vouch:   {mayAsk: keeper, mayAnswer: keeper, class: Repair, work: long},

	Report:    {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief, lenient: true},
	Reports:   {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief, lenient: true},
	Post:      {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, lenient: true},
	Poster:    {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, lenient: true},
	Split:     {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief, lenient: true},
	Heartbeat: {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief, vital: true},
	Check:     {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief},
	Tags:      {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief},
	Releases:  {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief},
	Compare:   {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief},
	Sift:      {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: brief},
	Statement: {mayAsk: anybody, mayAnswer: keeper, work: sweeping, patient: true},
	Attend:    {mayAsk: keeper, mayAnswer: anybody, patient: true},
	CallUp:    {mayAsk: keeper, mayAnswer: anybody, class: Maintenance, work: sweeping, lenient: true},
	Bring:     {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: long, lenient: true},
	Witness:   {mayAsk: keeper, mayAnswer: keeper, class: Maintenance, work: sweeping, lenient: true},
	Greet:     {mayAsk: anybody, mayAnswer: anybody, class: Maintenance, work: brief, lenient: true},
}
