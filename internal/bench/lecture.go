package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// timeLectures plays a student who opens a lecture and jumps about in it. The node's own limit stands in for the link,
// so the floor is the bytes over that: two seconds of a lecture that takes 70% of the link, or 2 Mbit/s at most.
func timeLectures(ctx context.Context, r *rig) error {
	const name, size, seeks = "lecture.mp4", 120 << 20, 5
	c := r.newCourse("lecture")
	teacher, err := r.warmLaptop(ctx)
	if err == nil {
		err = c.write(name, size)
	}
	if err != nil {
		return err
	}
	output, err := r.command(ctx, "lecture: publish", teacher, "publish", c.dir, "--json")
	if err != nil {
		return err
	}
	var published struct{ Key string }
	if err := json.Unmarshal(output, &published); err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(c.dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	for _, mbit := range []int64{1, 4, 20, 100} {
		rate := mbit * 1e6 / 8
		student, err := r.warmLaptop(ctx, "--download-limit", fmt.Sprint(rate))
		if err != nil {
			return err
		}
		var waits []time.Duration
		for i := range int64(1 + seeks) {
			from := (seeks + 1 - i) % (seeks + 1) * size / (seeks + 1) // the start, and then backwards, so that nothing was read ahead
			player, err := dial(student)
			if err != nil {
				return err
			}
			began := time.Now()
			_, err = player.getStart("/files/"+published.Key+"/"+name, fmt.Sprintf("Range: bytes=%d-\r\n", from), io.NewSectionReader(file, from, min(rate*14/10, 500_000)))
			waits = append(waits, time.Since(began))
			if player.Close(); err != nil {
				return err
			}
		}
		r.report(fmt.Sprintf("lecture at %d Mbit/s: start, ms", mbit), ms(waits[0]))
		r.report(fmt.Sprintf("lecture at %d Mbit/s: slowest seek, ms", mbit), ms(slices.Max(waits[1:])))
	}
	return nil
}
