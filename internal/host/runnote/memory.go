package runnote

// Memory is bytes that the node's next process finds as this one left them, however it ends, at no cost to a write.
// They may be secrets: they lie in a file of the run folder only if that is never written to a disk.
//
// A process finds the very latest state or zeros, and never an older state or a copy. The file opens with a checksum of
// the boot, its identity and the time of its last change, which a write through the mapping leaves alone, and any other moves.
type Memory struct {
	Bytes []byte
	close func() error
}

// Close leaves the bytes for the next process. They must not be touched afterwards.
func (m *Memory) Close() error { return m.close() }
