package course

import "time"

// A future is a call that runs beside its caller. Its value and err may be read once done is closed.
type future[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func begin[T any](call func() (T, error)) *future[T] {
	f := &future[T]{done: make(chan struct{})}
	go func() {
		defer close(f.done)
		f.value, f.err = call()
	}()
	return f
}

func (f *future[T]) isDone() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// await reports whether the call ends within limit.
func (f *future[T]) await(limit time.Duration) bool {
	select {
	case <-f.done:
		return true
	case <-time.After(limit):
		return false
	}
}
