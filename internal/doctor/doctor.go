// Package doctor examines a machine and its node, and says in plain words what to do about each trouble.
// It checks the credential and the disk itself, so it helps most when the node will not start.
package doctor

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/node"
)

// Verdict says how much a finding matters.
type Verdict string

const (
	Good    Verdict = "ok"
	Notice  Verdict = "note" // it works, but could do more
	Bad     Verdict = "FAIL"
	Unknown Verdict = "?" // the node would have to run
)

// Finding is the outcome of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Text    string  `json:"text"`
}

// Patient is what to examine.
type Patient struct {
	Credential, DataDir string
	Node                *client.Client
}

const (
	// expiryNotice leaves time to act on a credential that is not renewing itself.
	expiryNotice = 3 * 24 * time.Hour
	// lowDisk is where the node stops caching.
	lowDisk = 1 << 30
	// earliestYear is before this program existed: a clock that says less has been reset.
	earliestYear = 2026
	// nodeTimeout is the API's own limit on a call, for each of the two that may be slow.
	nodeTimeout = 2 * 10 * time.Second
)

// concerns maps a node's troubles to the checks that they overrule.
var concerns = map[string]string{
	"refused": "credential", "cloned": "credential", "rights": "credential", "unrenewed": "credential", "lapsed": "credential", "clock": "clock", "disk": "disk", "full": "disk",
	"unreachable": "reachability", "mtu": "reachability", "alone": "ring", "unfounded": "ring", "doubt": "quorum", "vouch": "reboots",
}

// Examine runs every check.
func Examine(ctx context.Context, p Patient, now time.Time) []Finding {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	findings := []Finding{checkCredential(p.Credential, now), checkClock(now), checkDisk(p.DataDir, p.Credential)}
	status, err := p.Node.Status(ctx)
	if err != nil {
		return append(findings,
			finding("node", Bad, "%v: start it with `driftwood service install` or `driftwood node`", err),
			finding("reachability", Unknown, "only a running node can tell"),
			finding("ring", Unknown, "only a running node can tell"),
			finding("quorum", Unknown, "only a running node can tell"))
	}
	findings = append(findings, checkNode(status), checkReach(status), checkRing(ctx, p.Node, status), checkQuorum(ctx, p.Node, status))
	if len(status.StandingVouches) > 0 {
		findings = append(findings, finding("reboots", Notice, "a standing vouch covers every reboot, so no disk may be restored or cloned: `driftwood authority vouch DIR --withdraw` ends it"))
	}
	if c, err := keyfile.Load(p.Credential); err == nil && status.ID != "" && status.ID != c.ID.String() {
		findings[0] = finding("credential", Bad, "it is that of %v, but the node that runs is %s: restart the node, or name its credential with --credential", c.ID, status.ID)
	}
	for i, code := range status.Troubles[:min(len(status.Troubles), len(status.Warnings))] {
		if code == "login" { // nothing is wrong yet, and checkCredential gives notice
			continue
		}
		trouble := finding(cmp.Or(concerns[code], code), Bad, "%s", status.Warnings[i])
		if at := slices.IndexFunc(findings, func(f Finding) bool { return f.Check == trouble.Check }); at >= 0 {
			findings[at] = trouble
		} else {
			findings = append(findings, trouble)
		}
	}
	if slices.Contains(status.Troubles, "clock") {
		excuse(findings, p, status, now)
	}
	return findings
}

// excuse takes back the findings that a wrong clock explains.
func excuse(findings []Finding, p Patient, status client.Status, now time.Time) {
	c, err := keyfile.Load(p.Credential)
	explained := map[string]bool{
		"credential": err == nil && c.Expires.Passed(now) && !slices.Contains(status.Troubles, "refused"),
		"ring":       !status.Ready && !slices.Contains(status.Troubles, "alone"),
	}
	for i, f := range findings {
		if explained[f.Check] {
			findings[i] = finding(f.Check, Unknown, "it cannot be judged until the clock is right")
		}
	}
}

func finding(check string, verdict Verdict, format string, args ...any) Finding {
	return Finding{check, verdict, fmt.Sprintf(format, args...)}
}

func checkCredential(path string, now time.Time) Finding {
	const check = "credential"
	c, err := keyfile.Load(path)
	switch {
	case err != nil:
		return finding(check, Bad, "%v", err)
	case c.Login().HasLapsed(now):
		return finding(check, Bad, "%s", c.Login().Advice(now))
	case c.Login().IsDue(now):
		return finding(check, Notice, "%s", c.Login().Advice(now))
	case c.Expires.Passed(now) && c.Authority != "":
		return finding(check, Bad, "it expired at %v: keep it, since the node renews it once %s answers, and tell the network's operator if that lasts", c.Expires, c.Authority)
	case c.Expires.Passed(now):
		return finding(check, Bad, "it expired at %v: if the clock is right, ask the network's operator for a new one", c.Expires)
	case c.Expires.Passed(now.Add(expiryNotice)):
		return finding(check, Notice, "it expires at %v: unless it renews itself soon, tell the network's operator", c.Expires)
	}
	return finding(check, Good, "member %v on campus %s, may %s", c.ID, c.Campus, c.Rights())
}

func checkClock(now time.Time) Finding {
	if now.Year() < earliestYear {
		return finding("clock", Bad, "it says %s: set it, and turn on network time", now.Format(time.DateOnly))
	}
	return finding("clock", Good, "%s, and no other node is known to disagree", now.UTC().Format("2006-01-02 15:04 MST"))
}

// checkDisk writes as a put would.
func checkDisk(dir, credential string) Finding {
	const check = "disk"
	probe := "doctor-" + rand.Text()
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return finding(check, Notice, "%s does not exist yet: the node makes it when it first starts", dir)
	}
	var free int64
	folder, err := vfs.OS(dir)
	if err == nil {
		if err := checkFolder(folder, credential); err != nil {
			return finding(check, Bad, "no node can start from %s: %v", dir, err)
		}
	}
	began := time.Now()
	if err == nil {
		err = vfs.WriteFile(folder, probe, []byte(probe))
	}
	took := time.Since(began)
	if err == nil {
		free, err = folder.Free(".")
		err = errors.Join(err, folder.Remove(probe))
	}
	switch {
	case err != nil:
		return finding(check, Bad, "cannot write and sync in %s: %v: check the disk and the folder's owner, or choose another with --data", dir, err)
	case free < lowDisk:
		return finding(check, Notice, "only %s is free in %s, so the node keeps little or nothing: free some", humanize.IBytes(uint64(free)), dir)
	}
	return finding(check, Good, "%s has %s free, and syncs a file in %v", dir, humanize.IBytes(uint64(free)), took.Round(100*time.Microsecond))
}

// checkFolder refuses what a node would at its start.
func checkFolder(folder vfs.FS, credential string) error {
	if err := disk.CheckFormat(folder); err != nil {
		return err
	}
	c, err := keyfile.Load(credential)
	if err != nil { // which its own check reports
		return nil
	}
	return node.CheckNetwork(folder, c.Network)
}

func checkNode(status client.Status) Finding {
	switch {
	case status.Draining:
		return finding("node", Notice, "%s is being drained: restart it to keep copies again", status.ID)
	case status.Resting != "":
		return finding("node", Notice, "%s is %s, so it only works for you: see --on-battery and --on-metered", status.ID, status.Resting)
	}
	return finding("node", Good, "%s runs, with %d durable copies", status.ID, status.Store.Blobs)
}

func checkReach(status client.Status) Finding {
	const check = "reachability"
	switch {
	case !status.Ready || isAlone(status):
		return finding(check, Unknown, "no other node has tried to dial this one yet")
	case status.Guest:
		return finding(check, Notice, "others cannot dial this node, so it is a guest: gets and puts work; to keep copies too, open its port in the firewall")
	}
	return finding(check, Good, "others can dial it at %s", status.Addr)
}

func checkRing(ctx context.Context, node *client.Client, status client.Status) Finding {
	const check = "ring"
	if !status.Ready {
		return finding(check, Bad, "it has not found its place yet: wait a few seconds, then check the network and --join")
	}
	if isAlone(status) {
		return finding(check, Notice, "it is alone, and puts need three nodes: unless it is the network's first, check --join")
	}
	began := time.Now()
	route, err := node.Lookup(ctx, blob.KeyOf([]byte(began.String())).String())
	if err != nil {
		return finding(check, Bad, "a lookup failed (%v): if that lasts, check whether this campus is cut off", err)
	}
	return finding(check, Good, "about %d members; a lookup took %s and %d ms", status.Population, english.Plural(route.Hops, "hop", ""), time.Since(began).Milliseconds())
}

// checkQuorum asks for a key that nobody has put. Whatever stops puts until a write-off stops its 404 too.
func checkQuorum(ctx context.Context, node *client.Client, status client.Status) Finding {
	const check, fullMargin = "quorum", 3
	if !status.Ready || isAlone(status) {
		return finding(check, Unknown, "it knows no other node yet")
	}
	const price = "absent keys get 503 in place of 404 and course names are not confirmed, while gets go on, and puts wherever a quorum is left"
	switch _, err := node.Get(ctx, client.KeyOf([]byte(rand.Text()))); {
	case errors.Is(err, client.ErrGapAfterWriteOff):
		return finding(check, Notice, "a write-off has left a gap, which nothing ends: %s", price)
	case errors.Is(err, client.ErrGapAfterReboots):
		return finding(check, Bad, "reboots, which look like a restore of old disks, have left a gap: %s; if no disk was restored, the operator ends it with "+
			"`driftwood authority vouch DIR --no-disk-was-restored --api IP:PORT`, and if one was, that would turn blobs into 404s", price)
	case !errors.Is(err, client.ErrNotFound):
		return finding(check, Bad, "a key that was never put gets no 404: %v (write off only if puts, a drain or an upgrade wait, for it can leave a gap for ever, where %s)", err, price)
	}
	switch status.Margin {
	case 0:
		return finding(check, Notice, "the keepers are not spread, so this network lacks a guarantee: after one campus's power cut puts and 404s may wait until the operator vouches "+
			"that no disk was restored, and one dead machine can stop puts until a write-off: add lab machines until no campus of three or more has most of them, and give new ones a few minutes")
	case fullMargin:
		return finding(check, Good, "the keepers are spread, and need no operator after losing any one campus and two machines besides")
	}
	return finding(check, Notice, "the keepers are spread, with a margin of %d of %d: a campus's power cut and a dead machine or two may need a write-off, "+
		"so add lab machines to the smaller campuses", status.Margin, fullMargin)
}

func isAlone(status client.Status) bool {
	return !status.Guest && !slices.ContainsFunc(status.Successors, func(p client.Peer) bool { return p.ID != status.ID })
}
