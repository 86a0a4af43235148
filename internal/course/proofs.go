package course

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
	"driftwood/internal/course/memo"
	"driftwood/internal/due"
	"driftwood/internal/login"
	"driftwood/internal/ring"
)

const (
	// These bound the files being hashed at once. One author's hints cannot take all the places, nor can other logins.
	maxProofs, maxProofsEach = 64, 8
	// A proof holds for good, and a day of them spares a class the hashing of its lecture.
	rememberedProofs = 4096
	proofLifetime    = 24 * time.Hour

	// leastPatience is the least that a call waits for a proof that makes no headway. It rides out the loss of a holder.
	leastPatience = 15 * time.Second
	// Headway is a part of this size that the file has not had before. A lie of a few small blobs can go on for ever.
	headway = 64 << 10
	// After such a part, the next one may take as long as that one would at this many bytes a second.
	slowRate = 64 << 10
)

// ErrProofsBusy says that a file's proof must wait for its turn.
var ErrProofsBusy = fmt.Errorf("%w: too many other files are being checked against their sums", client.ErrRetryLater)

// provenFile is a file whose bytes have been seen to have its sum.
type provenFile struct {
	manifest.Entry
	likeManifest bool
}

// A verdict is what the reading of a whole file has shown of the sum that its manifest states.
type verdict uint8

const (
	unread verdict = iota
	truthful
	lying
)

type proofs struct {
	verdicts  *memo.Table[manifest.Entry, verdict]
	proven    *memo.Table[blob.Key, provenFile]
	lingering *semaphore.Weighted

	mu      sync.Mutex
	running map[job]*proof
}

// A job names a proof. Other logins' are apart from the owner's, since a proof reads with the rights of whoever began it.
type job struct {
	manifest.Entry
	isOwn bool
}

// A proof is the hashing of one file. It goes on while any search waits for it.
type proof struct {
	*future[provenFile]
	author    ring.ID // of the hint that began it
	cancel    context.CancelCauseFunc
	waiters   int
	busyUntil time.Time
}

func newProofs() *proofs {
	return &proofs{
		verdicts:  memo.New[manifest.Entry, verdict](rememberedProofs, proofLifetime),
		proven:    memo.New[blob.Key, provenFile](rememberedProofs, proofLifetime),
		lingering: semaphore.NewWeighted(maxLingering),
		running:   map[job]*proof{},
	}
}

func nameless(file manifest.Entry) manifest.Entry {
	return manifest.Entry{Kind: manifest.KindFile, Key: file.Key, Sum: file.Sum, Size: file.Size, Secret: file.Secret, IsOneBlob: file.IsOneBlob}
}

func (ps *proofs) verdictOn(file manifest.Entry) verdict {
	v, _ := ps.verdicts.Get(nameless(file))
	return v
}

// judge takes the sum that a file's parts have made.
func (ps *proofs) judge(file manifest.Entry, sum blob.Key) error {
	if sum != file.Sum {
		ps.verdicts.Put(nameless(file), lying, 1)
		return ErrWrongSum
	}
	ps.verdicts.Put(nameless(file), truthful, 1)
	return nil
}

// Prove returns nil if a file's parts make its sum. It gives up on a file that goes on and on with nothing new.
func (l *Library) Prove(ctx context.Context, file manifest.Entry) error {
	file = nameless(file)
	_, err := l.search(ctx, file.Sum, time.Now().Add(l.patience), func(ctx context.Context) (provenFile, error) { return l.prove(ctx, 0, file) })
	return err
}

func (l *Library) prove(ctx context.Context, author ring.ID, file manifest.Entry) (provenFile, error) {
	proven, shared, err := l.awaitProof(ctx, author, file)
	if shared && errors.Is(err, client.ErrNotFound) { // it may have missed a part that was put before this call
		proven, _, err = l.awaitProof(ctx, author, file)
	}
	return proven, err
}

func (l *Library) awaitProof(ctx context.Context, author ring.ID, file manifest.Entry) (_ provenFile, shared bool, _ error) {
	if ctx.Err() != nil {
		return provenFile{}, false, context.Cause(ctx)
	}
	if proven, ok := l.proofs.proven.Get(file.Sum); ok && proven.Entry == file {
		return proven, false, nil
	}
	j := job{file, login.IsOwn(ctx)}
	p, shared := l.joinProof(ctx, author, j)
	if p == nil {
		return provenFile{}, false, ErrProofsBusy
	}
	defer l.proofs.leave(j, p)
	select {
	case <-p.done:
		return p.value, shared, p.err
	case <-ctx.Done():
		return provenFile{}, shared, context.Cause(ctx)
	}
}

// joinProof returns nil if there is no room for another.
func (l *Library) joinProof(ctx context.Context, author ring.ID, j job) (p *proof, shared bool) {
	l.proofs.mu.Lock()
	defer l.proofs.mu.Unlock()
	if p := l.proofs.running[j]; p != nil && !p.isDone() {
		p.waiters++
		return p, true
	}
	if !l.proofs.makePlace(author, j.isOwn) {
		return nil, false
	}
	p = &proof{author: author, waiters: 1}
	ctx, p.cancel = context.WithCancelCause(due.Without(context.WithoutCancel(ctx)))
	p.future = begin(func() (provenFile, error) { return l.hash(ctx, j.Entry, p) })
	l.proofs.running[j] = p
	return p, false
}

// makePlace reports whether an author may have one more proof. If all places are taken, the author that has most
// loses the one that has longest made no headway, or a few publishers could hide everybody's files. Other logins oust none of the owner's.
func (ps *proofs) makePlace(author ring.ID, isOwn bool) bool {
	type party struct {
		author ring.ID
		isOwn  bool
	}
	has := map[party]int{}
	for j, p := range ps.running {
		has[party{p.author, j.isOwn}]++
	}
	wanted := has[party{author, isOwn}] + 1
	if wanted > maxProofsEach {
		return false
	}
	if free := maxProofs - len(ps.running); free > maxProofsEach || free > 0 && isOwn {
		return true
	}
	var victim job
	most := 0
	for j, p := range ps.running {
		n := has[party{p.author, j.isOwn}]
		if (isOwn || !j.isOwn) && (n > most || n == most && p.busyUntil.Before(ps.running[victim].busyUntil)) {
			victim, most = j, n
		}
	}
	if most <= wanted {
		return false
	}
	ps.running[victim].cancel(ErrProofsBusy)
	delete(ps.running, victim)
	return true
}

func (ps *proofs) leave(j job, p *proof) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.waiters--; p.waiters > 0 {
		return
	}
	if p.cancel(nil); ps.running[j] == p {
		delete(ps.running, j)
	}
}

// busyUntil is when the proofs of a sum should next make headway, if any has made some.
func (ps *proofs) busyUntil(sum blob.Key) (until time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for file, p := range ps.running {
		if file.Sum == sum && p.busyUntil.After(until) {
			until = p.busyUntil
		}
	}
	return until
}

// remembered returns the file that was proved to have a sum, unless it has been taken down or freed since. Another cut may still stand.
func (l *Library) remembered(ctx context.Context, sum blob.Key) (provenFile, bool) {
	file, ok := l.proofs.proven.Get(sum)
	if !ok {
		return file, false
	}
	err := l.CheckTakedown(ctx, file.Entry)
	if err == nil {
		_, err = l.partsOf(ctx, file.Entry)
	}
	if errors.Is(err, client.ErrGone) || errors.Is(err, client.ErrFreed) {
		l.proofs.forget(file.Entry)
		return provenFile{}, false
	}
	return file, true
}

// forget lets another cut of the same bytes take the place of a file that cannot be read.
func (ps *proofs) forget(file manifest.Entry) {
	if ps.verdictOn(file) == truthful {
		ps.verdicts.Forget(nameless(file))
	}
	if proven, ok := ps.proven.Get(file.Sum); ok && proven.Key == file.Key {
		ps.proven.Forget(file.Sum)
	}
}

// hash reads a file to its end, unless some reader has.
func (l *Library) hash(ctx context.Context, file manifest.Entry, p *proof) (provenFile, error) {
	known := l.proofs.verdictOn(file)
	if known == lying {
		return provenFile{}, ErrWrongSum
	}
	reader := l.NewReader(ctx, file)
	reader.Steady = true
	defer reader.Close()
	head := make([]byte, min(file.Size, headSize))
	_, err := io.ReadFull(reader, head)
	if file.Size == 0 { // it has no part at which a reader could judge it
		err = l.proofs.judge(file, blob.KeyOf(nil))
	}
	for seen := map[blob.Key]bool{}; err == nil && known == unread; {
		var part Span
		part, err = reader.skipPart()
		if part.Size >= headway && !seen[part.Key] {
			seen[part.Key] = true
			l.proofs.mu.Lock()
			p.busyUntil = time.Now().Add(time.Duration(part.Size) * time.Second / slowRate)
			l.proofs.mu.Unlock()
		}
	}
	if err != nil && err != io.EOF {
		return provenFile{}, cmp.Or(context.Cause(ctx), err)
	}
	proven := provenFile{file, file.Size <= blob.MaxSize && manifest.Is(head)}
	if file.Secret == "" { // or its sum would open it
		l.proofs.proven.Put(file.Sum, proven, 1)
	}
	return proven, nil
}
