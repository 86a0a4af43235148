package vfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// Op names a file operation, for a Fault to choose by.
type Op string

// The operations whose failure tests single out. The others are named after their methods too.
const (
	OpRead    Op = "read"
	OpWrite   Op = "write"
	OpSync    Op = "sync"
	OpSyncDir Op = "syncdir"
	OpRemove  Op = "remove"
)

// A Fault is asked before each operation of a Mem, which fails with its error if it returns one.
type Fault func(op Op, name string) error

// Mem is a file system in memory that keeps no more promises than POSIX makes.
type Mem struct {
	mu       sync.Mutex
	capacity int64
	fault    Fault
	stall    atomic.Pointer[func(Op)]
	locked   bool
	names    map[string]*inode // as running programs see them
	durable  map[string]*inode // as of each directory's last sync
}

// NewMem returns an empty disk of that many bytes.
func NewMem(capacity int64) *Mem {
	return &Mem{capacity: capacity, names: map[string]*inode{}, durable: map[string]*inode{}}
}

// Inject sets the Fault, or with nil takes it away.
func (m *Mem) Inject(fault Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// Hang makes the chosen operations wait until release is called.
func (m *Mem) Hang(chosen func(Op) bool) (release func()) {
	released := make(chan struct{})
	m.stall.Store(new(func(op Op) {
		if chosen(op) {
			<-released
		}
	}))
	return sync.OnceFunc(func() { close(released) })
}

// Crash returns the disk that a power cut would leave now. The random source decides which unsynced
// names and writes made it all the same; with nil, none did.
func (m *Mem) Crash(random *rand.Rand) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	either := maps.Clone(m.durable)
	maps.Copy(either, m.names)
	after := NewMem(m.capacity)
	for _, name := range slices.Sorted(maps.Keys(either)) { // parents come first
		node := m.durable[name]
		if random != nil && random.IntN(2) == 0 {
			node = m.names[name]
		}
		if node != nil && after.isDir(path.Dir(name)) {
			after.names[name] = node.afterCrash(random)
		}
	}
	after.durable = maps.Clone(after.names)
	return after
}

// Flip inverts one bit of a file, as rot would.
func (m *Mem) Flip(name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.names[name]
	node.data.from(offset)[0] ^= 1
	if offset < node.durable.size {
		node.durable.from(offset)[0] ^= 1
	}
}

// do runs one operation, unless the Fault fails it.
func (m *Mem) do(op Op, name string, run func() error) error {
	if stall := m.stall.Load(); stall != nil {
		(*stall)(op)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var err error
	if m.fault != nil {
		err = m.fault(op, name)
	}
	if err == nil {
		err = run()
	}
	if err != nil && err != io.EOF {
		return &fs.PathError{Op: string(op), Path: name, Err: err}
	}
	return err
}

func (m *Mem) isDir(name string) bool {
	return name == "." || m.names[name] != nil && m.names[name].isDir
}

func (m *Mem) free() int64 {
	free := m.capacity
	for _, node := range m.names {
		free -= node.data.size
	}
	return free
}

func (m *Mem) Create(name string) (file File, err error) {
	err = m.do("create", name, func() error {
		if !m.isDir(path.Dir(name)) {
			return fs.ErrNotExist
		}
		m.names[name] = &inode{}
		file = &memFile{m, name, m.names[name]}
		return nil
	})
	return file, err
}

func (m *Mem) Open(name string) (file File, err error) {
	err = m.do("open", name, func() error {
		if m.names[name] == nil {
			return fs.ErrNotExist
		}
		file = &memFile{m, name, m.names[name]}
		return nil
	})
	return file, err
}

func (m *Mem) Edit(name string) (File, error) { return m.Open(name) }

func (m *Mem) Rename(from, to string) error {
	return m.do("rename", from, func() error {
		if m.names[from] == nil {
			return fs.ErrNotExist
		}
		m.names[to] = m.names[from]
		delete(m.names, from)
		return nil
	})
}

func (m *Mem) Remove(name string) error {
	return m.do(OpRemove, name, func() error {
		if m.names[name] == nil {
			return fs.ErrNotExist
		}
		delete(m.names, name)
		return nil
	})
}

func (m *Mem) Mkdir(dir string) error {
	return m.do("mkdir", dir, func() error {
		if m.names[dir] == nil {
			m.names[dir] = &inode{isDir: true}
		}
		return nil
	})
}

func (m *Mem) List(dir string, visit func(string)) error {
	var names []string
	err := m.do("list", dir, func() error {
		if !m.isDir(dir) {
			return fs.ErrNotExist
		}
		names = slices.Sorted(maps.Keys(m.names))
		return nil
	})
	for _, name := range names {
		if path.Dir(name) == dir {
			visit(path.Base(name))
		}
	}
	return err
}

func (m *Mem) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func() error {
		maps.DeleteFunc(m.durable, func(name string, _ *inode) bool { return path.Dir(name) == dir })
		for name, node := range m.names {
			if path.Dir(name) == dir {
				m.durable[name] = node
			}
		}
		return nil
	})
}

func (m *Mem) CheckPath() error { return nil }

func (m *Mem) Free(string) (free int64, err error) {
	err = m.do("free", ".", func() error {
		free = m.free()
		return nil
	})
	return free, err
}

func (m *Mem) Lock() (io.Closer, error) {
	return memLock{m}, m.do("lock", ".", func() error {
		if m.locked {
			return ErrLocked
		}
		m.locked = true
		return nil
	})
}

type memLock struct{ *Mem }

func (l memLock) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.locked = false
	return nil
}

// FailAt returns a Fault that fails the nth operation from now, counting from 0, with an I/O error.
// If lasting, all later ones fail too, as if the machine had died there. It sets *reached.
func FailAt(n int, lasting bool, reached *bool) Fault {
	return func(Op, string) error {
		n--
		if n == -1 || n < 0 && lasting {
			*reached = true
			return syscall.EIO
		}
		return nil
	}
}

// FailEvery returns a Fault that fails each operation of one kind with an I/O error.
func FailEvery(failing Op) Fault {
	return func(op Op, _ string) error {
		if op == failing {
			return syscall.EIO
		}
		return nil
	}
}
