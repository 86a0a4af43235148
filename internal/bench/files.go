package bench

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"driftwood/internal/localnet"
)

// A course is a folder, with each file's SHA-256.
type course struct {
	name, dir string
	sums      map[string][sha256.Size]byte
	key       string // once it is published
}

func (r *rig) newCourse(name string) *course {
	return &course{name: name, dir: filepath.Join(r.scratch, "course"), sums: map[string][sha256.Size]byte{}}
}

func (c *course) write(name string, size int64) error {
	path := filepath.Join(c.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	sum := sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, sum), cryptorand.Reader, size)
	c.sums[name] = [sha256.Size]byte(sum.Sum(nil))
	return errors.Join(err, file.Close())
}

// compare checks that a folder has the course's files, and no others.
func (c *course) compare(dir string) error {
	folder, sums := os.DirFS(dir), map[string][sha256.Size]byte{}
	err := fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := folder.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		sums[name] = [sha256.Size]byte(sum.Sum(nil))
		return err
	})
	if err == nil && !maps.Equal(sums, c.sums) {
		return errWrongBytes
	}
	return err
}

// command times one of the program's commands, and returns its output.
func (r *rig) command(ctx context.Context, row string, at *localnet.Node, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, r.program, append(args, "--api", at.API)...)
	command.Env, command.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(r.scratch, "cache")), &complaint
	began := time.Now()
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", row, err, &complaint)
	}
	r.report(row+", s", time.Since(began).Seconds())
	return output, nil
}

// timeCourse publishes a course, does so again with one small file changed, and fetches it at another node.
func (r *rig) timeCourse(ctx context.Context, c *course) error {
	teacher, err := r.warmLaptop(ctx)
	if err != nil {
		return err
	}
	for _, row := range []string{": publish", ": publish again"} {
		if err := c.write("news.txt", 5000); err != nil {
			return err
		}
		output, err := r.command(ctx, c.name+row, teacher, "publish", c.dir, "--json")
		if err != nil {
			return err
		}
		var published struct{ Key string }
		if err := json.Unmarshal(output, &published); err != nil {
			return err
		}
		c.key = published.Key
		r.awaitCalm(ctx)
	}
	student, err := r.warmLaptop(ctx)
	if err != nil {
		return err
	}
	out := filepath.Join(r.scratch, "fetched")
	defer os.RemoveAll(out)
	if _, err := r.command(ctx, c.name+": fetch", student, "fetch", c.key, "-o", out); err != nil {
		return err
	}
	return c.compare(out)
}

func timeSmallFiles(ctx context.Context, r *rig) error {
	c := r.newCourse("small files")
	for i := range r.Files {
		if err := c.write(fmt.Sprintf("week%d/sheet%d", i/100, i%100), 1<<10+rand.Int64N(15<<10)); err != nil {
			return err
		}
	}
	return r.timeCourse(ctx, c)
}

func timeLargeFile(ctx context.Context, r *rig) error {
	const name = "lecture.mp4"
	c := r.newCourse("large file")
	if err := c.write(name, r.Large); err != nil {
		return err
	}
	if err := r.timeCourse(ctx, c); err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(c.dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	path := "/files/" + c.key + "/" + name
	whole := func(path string) func(*caller, int) error {
		return func(c *caller, _ int) error { return c.get(path, "", io.NewSectionReader(file, 0, r.Large)) }
	}
	for _, l := range []load{{name: "/files", do: whole(path)}, {name: "/lfs", do: whole(fmt.Sprintf("/lfs/objects/%x", c.sums[name]))}} {
		l.clients, l.calls = 1, 1
		if l.at, err = r.warmLaptop(ctx, "--cache-size", fmt.Sprint(r.Large/32)); err != nil {
			return err
		}
		waits, _, err := l.run(ctx, 0)
		if err != nil {
			return err
		}
		r.report("large file: "+l.name+", s", waits[0].Seconds())
	}
	return timeSeeks(ctx, r, path, file)
}

// timeSeeks plays one who jumps about in a video: asks for all the rest, reads a little, and hangs up.
// The node's own limit stands in for a link of 100 Mbit/s.
func timeSeeks(ctx context.Context, r *rig, path string, file io.ReaderAt) error {
	const seeks, read = 15, 1 << 20
	student, err := r.warmLaptop(ctx, "--download-limit", "12500000")
	if err != nil {
		return err
	}
	waits, _, err := load{at: student, clients: 1, calls: seeks, do: func(*caller, int) error {
		c, err := dial(student)
		if err != nil {
			return err
		}
		defer c.Close()
		from := rand.Int64N(r.Large - read)
		_, err = c.getStart(path, fmt.Sprintf("Range: bytes=%d-\r\n", from), io.NewSectionReader(file, from, read))
		return err
	}}.run(ctx, 0)
	if err == nil {
		r.report("large file: seek at 100 Mbit/s, p50, ms", ms(waits[seeks/2]))
	}
	return err
}
