package shelf

import (
	"context"
	"sync"
	"time"

	"driftwood/internal/disk/schedule"
	"driftwood/internal/disk/spool"
)

// turns runs the disk's schedule for goroutines.
type turns struct {
	mu    sync.Mutex
	queue schedule.Queue
	began time.Time // of its clock
}

// take waits for a job's turn, or returns spool.ErrBusy if the context ends first. The caller does the job, and then calls end.
func (t *turns) take(ctx context.Context, job schedule.Job) (end func(), err error) {
	const lookAgain = 100 * time.Millisecond
	started := make(chan struct{}, 1)
	job.Start = func() { started <- struct{}{} }
	end = func() { t.do(func(now time.Duration) { t.queue.End(now, &job) }) }
	t.do(func(now time.Duration) { t.queue.Add(now, &job) })
	for len(started) == 0 {
		select {
		case <-started:
			return end, nil
		case <-ctx.Done():
			end()
			return nil, spool.ErrBusy
		case <-time.After(lookAgain):
			t.do(t.queue.Advance)
		}
	}
	return end, nil
}

// run does a job in its turn.
func (t *turns) run(ctx context.Context, job schedule.Job, work func() error) error {
	end, err := t.take(ctx, job)
	if err != nil {
		return err
	}
	defer end()
	return work()
}

// outlook is how long a new get would wait for others' reads, and how long its own would take.
func (t *turns) outlook(size int64) (backlog, own time.Duration) {
	t.do(func(now time.Duration) { backlog, own = t.queue.Backlog(now), t.queue.ReadTime(size) })
	return backlog, own
}

func (t *turns) do(call func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began.IsZero() {
		t.began = time.Now()
	}
	call(time.Since(t.began))
}
