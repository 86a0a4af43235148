package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"driftwood/internal/blob"
	"driftwood/internal/disk/vfs"
)

// sizesFile has the sizes of a large store's blobs, without which a copy's file cannot be named. A key has only one size, so the file
// can be incomplete but never out of date. Nothing is lost with it but a quick start. Each entry is a key, a size and their CRC-32.
const sizesFile = "store.sizes"

const (
	entrySize = len(blob.Key{}) + 4 + 4
	// A store of under leastSaved copies is listed in about a second on any disk.
	leastSaved = 4096
)

// savedSizes is the state of that file.
type savedSizes struct {
	sound   bool       // it has every copy but the unsaved, and none that is known to have vanished
	entries int        // of which some may be of copies that have been deleted
	unsaved []blob.Key // copies that have come since it was sound
}

func (s *savedSizes) note(key blob.Key) {
	if s.sound = s.sound && len(s.unsaved) < leastSaved; s.sound {
		s.unsaved = append(s.unsaved, key)
	}
}

// SaveSizes brings the file up to date, which is nothing to do unless copies have come. Calls must not overlap.
func (s *Store) SaveSizes() error {
	s.mu.Lock()
	copies, was := s.sizes.Len(), s.saved
	if copies < leastSaved && was.entries == 0 {
		s.mu.Unlock()
		return nil
	}
	anew := !was.sound || was.entries > 2*copies+leastSaved
	s.saved = savedSizes{sound: true, entries: was.entries + len(was.unsaved)}
	if anew {
		s.saved.entries = copies
	}
	s.mu.Unlock()

	var err error
	if anew {
		err = vfs.Replace(s.fs, sizesFile, s.writeSizes)
	} else if len(was.unsaved) > 0 {
		err = s.appendSizes(was.unsaved)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved.sound = s.saved.sound && err == nil
	return err
}

func (s *Store) writeSizes(file io.Writer) error {
	w := bufio.NewWriterSize(file, 256<<10) // which keeps the first error for Flush
	for key, size := range s.All() {
		_, _ = w.Write(appendEntry(w.AvailableBuffer(), key, size))
	}
	return w.Flush()
}

func (s *Store) appendSizes(keys []blob.Key) error {
	var entries []byte
	for _, key := range keys {
		if size, stored := s.Size(key); stored {
			entries = appendEntry(entries, key, size)
		}
	}
	file, err := s.fs.Edit(sizesFile)
	if err != nil {
		return err
	}
	end, err := file.Size()
	if err == nil {
		_, err = file.WriteAt(entries, end-end%int64(entrySize))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func appendEntry(to []byte, key blob.Key, size int64) []byte {
	to = binary.BigEndian.AppendUint32(append(to, key[:]...), uint32(size))
	return binary.BigEndian.AppendUint32(to, crc32.ChecksumIEEE(to[len(to)-(entrySize-4):]))
}

// readSizes visits the sound entries that can be read, and counts them.
func (s *Store) readSizes(visit func(key blob.Key, size int64)) (entries int) {
	file, err := s.fs.Open(sizesFile)
	if err != nil {
		return 0
	}
	defer file.Close()
	length, _ := file.Size()
	r := bufio.NewReaderSize(io.NewSectionReader(vfs.ReadingWhole(file, length), 0, length), 256<<10)
	entry := make([]byte, entrySize)
	for {
		if _, err := io.ReadFull(r, entry); err != nil {
			return entries
		}
		size, sum := binary.BigEndian.Uint32(entry[len(blob.Key{}):]), binary.BigEndian.Uint32(entry[entrySize-4:])
		if sum == crc32.ChecksumIEEE(entry[:entrySize-4]) && size <= blob.MaxSize {
			visit(blob.Key(entry), int64(size))
			entries++
		}
	}
}
