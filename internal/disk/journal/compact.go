package journal

// A compaction is a shorter file with the same meaning as the journal's. Records go to both until one has been chosen.
type compaction struct {
	head     *draft // or nil
	snapshot [][]byte
	size     int64  // of the frames of those two
	frames   []byte // of what has been appended since
}

// Compact is Rewrite for records that mean the same as all so far. The next Sync tries once to make the new file.
// If it cannot, it goes on with the old one, and fails only if that does.
func (j *Journal) Compact(records [][]byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case j.replace || j.overrun: // the old file lacks records
		j.rewrite(records)
	case j.compact != nil: // which saves nearly as much
		j.draft = nil
	default:
		j.compact = &compaction{head: j.draft, snapshot: records, size: framedSize(records)}
		if j.draft != nil {
			j.compact.size += j.draft.size
		}
		j.draft = nil
	}
}

// tryCompaction belongs to the Sync that is running.
func (j *Journal) tryCompaction() {
	j.mu.Lock()
	c, settled := j.compact, j.settled
	var frames []byte
	if c != nil {
		frames = c.frames
	}
	j.mu.Unlock()
	if c == nil {
		return
	}
	if err := j.writeAnew(c.head, c.snapshot, frames); err != nil {
		j.giveUp(c, settled, err)
		return
	}
	j.raiseMark(c.size + int64(len(frames)))
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.compact == c { // or else a Rewrite has come
		j.compact, j.settled, j.backlog = nil, c.size+int64(len(frames)), append([]byte(nil), c.frames[len(frames):]...)
	}
}

// giveUp goes back to the old file, whose durable part ends at settled, unless the new one may have taken its name.
func (j *Journal) giveUp(c *compaction, settled int64, why error) {
	if j.drafted == c.head {
		j.closeDraft(why)
	}
	if j.gone = j.gone || !j.isInPlace(settled); !j.gone {
		j.raiseMark(settled)
	}
	j.mu.Lock()
	if j.compact == c {
		j.compact = nil
	}
	j.mu.Unlock()
	if j.Uncompacted != nil {
		j.Uncompacted(why)
	}
}
