package keyindex

import "driftwood/internal/wire"

// A process goes on as the same run only if it can prove that the log has all that the run ever synced. No disk can prove
// that of itself, for an old copy would say the same. The proof is a note in the machine's memory: see env.RunNote.

// A note says how far a run has synced. It is written before anything that rests on a sync leaves the node.
type note struct {
	run    uint32
	writer uint64 // of the log's end
	synced uint64 // records since the disk was new. Bytes cannot be compared, for the log is compacted
}

// writers are random numbers that name processes in the log. They tell apart two logs that went on from one copy.
type writers struct {
	last uint64
	// before is the one from which the last has restarted, or zero. A process may die between its first sync and its note.
	before uint64
}

func (n note) encode() wire.Writer {
	var w wire.Writer
	w.U32(n.run)
	w.U64(n.writer)
	w.U64(n.synced)
	return w
}

func readNote(text []byte) (note, bool) {
	r := wire.NewReader(text)
	n := note{run: r.U32(), writer: r.U64(), synced: r.U64()}
	return n, r.OK() && !r.More() && n.writer != 0
}

func (x *Index) drawWriter() uint64 { return x.env.Rand.Uint64() | 1 }

// isProvedBy reports whether the restored log has all that a note speaks of.
func (x *Index) isProvedBy(n note) bool {
	sameLog := n.writer == x.writers.last || n.writer == x.writers.before
	return sameLog && !x.log.Damaged && x.log.Appended() >= n.synced
}

// resumeRun names this process in the log only ahead of its first record. So a restart on a full disk loses no vote.
func (x *Index) resumeRun(run uint32) {
	x.Start, x.Member.Incarnation = Restart, run
	x.writers = writers{last: x.drawWriter(), before: x.writers.last}
	x.log.Preface = x.entry
	x.keepNote(x.writers.before)
}

// keepNote writes the note now and after each sync. It is told who wrote the log's present end.
func (x *Index) keepNote(writer uint64) {
	if x.env.RunNote == nil {
		return
	}
	n := note{run: x.Member.Incarnation, writer: writer, synced: x.log.Appended()}
	x.log.AfterSync = func(synced uint64) error {
		if synced > n.synced {
			n.writer, n.synced = x.writers.last, synced
		}
		return x.env.RunNote.Write(n.encode())
	}
	_ = x.log.AfterSync(0) // no vote leaves before the first sync, which writes it again
}

// Proves reports whether what the last process left shows that the restored log lacks nothing.
func (x *Index) Proves(lastNote []byte) bool {
	last, ok := readNote(lastNote)
	return ok && x.isProvedBy(last)
}
