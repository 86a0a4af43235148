package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood/client"
)

// timePages opens a page of 100 files by its course's name, as a browser does. Then it reads handouts on a slow link, alone and beside a follow.
func timePages(ctx context.Context, r *rig) (err error) {
	c := r.newCourse("pages")
	sizes := map[string]int64{"quiz/index.html": 8000, "1.pdf": 2e6, "2.pdf": 2e6, "films/1.mp4": 60e6}
	var parts []string
	for i := range 100 {
		parts = append(parts, fmt.Sprintf("quiz/%d/%d.png", i%4, i))
		sizes[parts[i]] = 1000 + rand.Int64N(32_000)
	}
	for name, size := range sizes {
		if err := c.write(name, size); err != nil {
			return err
		}
	}
	if c.key, err = r.publishByName(ctx, c); err != nil {
		return err
	}
	student, err := r.warmLaptop(ctx)
	if err != nil {
		return err
	}
	for _, row := range []string{"a page of 100 files, ms", "that page again, ms"} {
		began := time.Now()
		if err := c.openPage(ctx, student.Client.URL("/files/pages/quiz/index.html"), parts); err != nil {
			return err
		}
		r.report(row, ms(time.Since(began)))
	}
	return r.readBesideAFollow(ctx, c)
}

func (r *rig) readBesideAFollow(ctx context.Context, c *course) error {
	student, err := r.warmLaptop(ctx, "--download-limit", "1250000")
	if err != nil {
		return err
	}
	read := func(name, row string) error {
		began := time.Now()
		_, err := client.Retry(ctx, time.Minute, func() (*url.URL, error) { return c.load(ctx, student.Client.URL("/files/pages/"+name), name, "") })
		r.report("2 MB at 10 Mbit/s, "+row+", ms", ms(time.Since(began)))
		return err
	}
	if err := read("1.pdf", "alone"); err != nil {
		return err
	}
	films := r.newCourse("films")
	films.dir = filepath.Join(c.dir, "films")
	if _, err := r.publishByName(ctx, films); err != nil {
		return err
	}
	if _, err := student.Client.Follow(ctx, films.name); err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	return read("2.pdf", "beside a follow")
}

var browser = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: browserConnections}}

const browserConnections = 6

// openPage loads a page, and then its parts by their links from the address at which it arrived.
func (c *course) openPage(ctx context.Context, address string, parts []string) error {
	page, err := c.load(ctx, address, "quiz/index.html", "document")
	if err != nil {
		return err
	}
	var loads errgroup.Group
	loads.SetLimit(browserConnections)
	for _, part := range parts {
		loads.Go(func() error {
			_, err := c.load(ctx, page.ResolveReference(&url.URL{Path: "../" + part}).String(), part, "image")
			return err
		})
	}
	return loads.Wait()
}

// load checks one of the course's files, and returns the address at which it was found.
func (c *course) load(ctx context.Context, address, name, destination string) (*url.URL, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Sec-Fetch-Dest", destination)
	answer, err := browser.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, &client.Error{Status: answer.StatusCode, Message: address + ": " + answer.Status}
	}
	sum := sha256.New()
	if _, err := io.Copy(sum, answer.Body); err != nil {
		return nil, err
	}
	if [sha256.Size]byte(sum.Sum(nil)) != c.sums[name] {
		return nil, errWrongBytes
	}
	return answer.Request.URL, nil
}
