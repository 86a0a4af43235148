package course

import (
	"context"
	"sync"
	"time"

	"driftwood/internal/course/memo"
	"driftwood/internal/due"
)

// A job has jobLimit, and its success is remembered for as long again, for so many jobs.
const jobLimit, rememberedJobs = time.Hour, 256

// Jobs are work that outlasts the call which began it. Whoever asks for the same again joins it.
type Jobs[K comparable] struct {
	mu    sync.Mutex
	table *memo.Table[K, *task]
}

type task struct {
	done chan struct{}
	err  error // may be read once done is closed
}

// NewJobs returns none.
func NewJobs[K comparable]() *Jobs[K] {
	return &Jobs[K]{table: memo.New[K, *task](rememberedJobs, 2*jobLimit)}
}

// Await begins a job unless it is under way or has succeeded, and waits for half of a call's time. One that has failed is begun anew by the next call.
func (j *Jobs[K]) Await(ctx context.Context, what K, work func(context.Context) error) (isDone bool, _ error) {
	running := j.begin(what, work)
	select {
	case <-running.done:
		if running.err != nil {
			j.table.Forget(what)
		}
		return running.err == nil, running.err
	case <-time.After(due.Step(ctx) / 2):
		return false, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

func (j *Jobs[K]) begin(what K, work func(context.Context) error) *task {
	j.mu.Lock()
	defer j.mu.Unlock()
	running, isBegun := j.table.Get(what)
	if !isBegun {
		running = &task{done: make(chan struct{})}
		j.table.Put(what, running, 1)
		go func() {
			defer close(running.done)
			ctx, cancel := context.WithTimeout(context.Background(), jobLimit)
			defer cancel()
			running.err = work(ctx)
		}()
	}
	return running
}

// succeeded records a job that somebody else has done.
func (j *Jobs[K]) succeeded(what K) {
	done := &task{done: make(chan struct{})}
	close(done.done)
	j.table.Put(what, done, 1)
}
