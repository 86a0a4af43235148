package runnote

import "runtime/debug"

// Memory is bytes that the node's next process finds as this one left them, however it ends, at no cost to a write.
// They may be secrets: they lie in a file of the run folder only if that is never written to a disk.
//
// A process finds the very latest state or zeros, and never an older state or a copy. The file opens with a checksum of
// the boot, its identity and the time of its last change, which a write through the mapping leaves alone, and any other moves.
type Memory struct {
	bytes []byte // nil once the file has been found cut short
	close func() error
}

// Read fills p from an offset, or with zeros if the file has been cut short.
func (m *Memory) Read(p []byte, offset int) {
	if m.bytes == nil || !unlessCutShort(func() { copy(p, m.bytes[offset:]) }) {
		m.bytes = nil
		clear(p)
	}
}

// Write does nothing once the file has been cut short. That was a change, so the next process finds zeros.
func (m *Memory) Write(p []byte, offset int) {
	if m.bytes != nil && !unlessCutShort(func() { copy(m.bytes[offset:], p) }) {
		m.bytes = nil
	}
}

// unlessCutShort touches a mapped file, and reports false if that has lost the page. Anybody with the account can cut it short.
func unlessCutShort(touch func()) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); cause != nil && !isFault {
			panic(cause)
		}
	}()
	touch()
	return true
}

// Close leaves the bytes for the next process. They must not be touched afterwards.
func (m *Memory) Close() error { return m.close() }
