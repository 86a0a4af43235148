package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"driftwood/internal/localnet"
)

// The node's own limit stands in for a student's link in these rows, so each floor is the bytes over that.

const (
	lectureName, lectureSize = "lecture.mp4", 120 << 20
	// A player begins once it has primed seconds of its lecture.
	primed = 2
)

// publishByName returns the key of the course's first edition.
func (r *rig) publishByName(ctx context.Context, c *course) (string, error) {
	teacher, err := r.warmLaptop(ctx)
	if err != nil {
		return "", err
	}
	output, err := r.command(ctx, c.name+": publish", teacher, "publish", c.dir, "--name", c.name, "--json")
	if err != nil {
		return "", err
	}
	var published struct{ Key string }
	err = json.Unmarshal(output, &published)
	return published.Key, err
}

// timeLectures plays students on links of several rates.
func timeLectures(ctx context.Context, r *rig) (err error) {
	c := r.newCourse("lecture")
	if err := c.write(lectureName, lectureSize); err != nil {
		return err
	}
	if c.key, err = r.publishByName(ctx, c); err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(c.dir, lectureName))
	if err != nil {
		return err
	}
	defer file.Close()
	for _, mbit := range []int64{1, 4, 20, 100} {
		l := lecture{rig: r, row: fmt.Sprintf("lecture at %d Mbit/s: ", mbit), path: "/files/" + c.key + "/" + lectureName, file: file, link: mbit * 1e6 / 8}
		for _, play := range []func(*localnet.Node) error{l.jumpAbout, l.watch} {
			student, err := r.warmLaptop(ctx, "--download-limit", fmt.Sprint(l.link))
			if err == nil {
				err = play(student)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

type lecture struct {
	*rig
	row, path string
	file      io.ReaderAt
	link      int64 // bytes a second
}

// jumpAbout times the start and some seeks, in a lecture that takes 70% of the link, or 2 Mbit/s at most.
func (l lecture) jumpAbout(student *localnet.Node) error {
	const seeks = 5
	var waits []time.Duration
	for i := range int64(1 + seeks) {
		from := (seeks + 1 - i) % (seeks + 1) * lectureSize / (seeks + 1) // the start, and then backwards, so that nothing was read ahead
		player, err := dial(student)
		if err != nil {
			return err
		}
		began := time.Now()
		_, err = player.getStart(l.path, fmt.Sprintf("Range: bytes=%d-\r\n", from), io.NewSectionReader(l.file, from, primed*min(l.link*7/10, 250_000)))
		waits = append(waits, time.Since(began))
		if player.Close(); err != nil {
			return err
		}
	}
	l.report(l.row+"start, ms", ms(waits[0]))
	l.report(l.row+"slowest seek, ms", ms(slices.Max(waits[1:])))
	return nil
}

// watch plays a lecture that takes 70% of the link, and reports for what share of the time it had to wait.
func (l lecture) watch(student *localnet.Node) error {
	const frames, frameTime = 100, 100 * time.Millisecond
	player, err := dial(student)
	if err != nil {
		return err
	}
	defer player.Close()
	rate := l.link * 7 / 10
	want := io.NewSectionReader(l.file, 0, lectureSize)
	answer, err := player.getStart(l.path, "Range: bytes=0-\r\n", io.LimitReader(want, primed*rate))
	if err != nil {
		return err
	}
	var stalled time.Duration
	due, got, frame := time.Now().Add(primed*time.Second), make([]byte, rate/10), make([]byte, rate/10)
	for range frames {
		if _, err := io.ReadFull(answer, got); err != nil {
			return err
		}
		if _, err := io.ReadFull(want, frame); err != nil || !bytes.Equal(got, frame) {
			return errWrongBytes
		}
		late := max(time.Since(due), 0)
		stalled, due = stalled+late, due.Add(late+frameTime)
	}
	l.report(l.row+"stalls at 70% of that, %", 100*float64(stalled)/float64(frames*frameTime))
	return nil
}
