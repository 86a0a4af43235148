package vfs

import "bytes"

// Scratch is a Watchdog for disposable files. It never waits for a disk that hangs to make, write, read, close or remove one.
// An operation that is given up still runs, so a file is of no more use after an error.
type Scratch struct{ *Watchdog }

// Create implements FS.
func (s Scratch) Create(name string) (File, error) {
	file, err := Await(s.Watchdog, func() (File, error) { return s.Watchdog.Create(name) }, func(late File) {
		_, _ = late.Close(), s.Watchdog.Remove(name)
	})
	if err != nil {
		return nil, err
	}
	return scratchFile{file, s.Watchdog}, nil
}

// Remove implements FS.
func (s Scratch) Remove(name string) error {
	return s.Do(func() error { return s.Watchdog.Remove(name) })
}

// Free implements FS.
func (s Scratch) Free(dir string) (int64, error) {
	return Await(s.Watchdog, func() (int64, error) { return s.Watchdog.Free(dir) }, nil)
}

type scratchFile struct {
	File
	w *Watchdog
}

func (f scratchFile) ReadAt(p []byte, offset int64) (int, error) {
	own := make([]byte, len(p))
	n, err := Await(f.w, func() (int, error) { return f.File.ReadAt(own, offset) }, nil)
	if n > 0 {
		copy(p, own[:n])
	}
	return n, err
}

func (f scratchFile) WriteAt(p []byte, offset int64) (int, error) {
	own := bytes.Clone(p)
	return Await(f.w, func() (int, error) { return f.File.WriteAt(own, offset) }, nil)
}

func (f scratchFile) Close() error {
	f.w.Tidy(func() { _ = f.File.Close() })
	return nil
}
