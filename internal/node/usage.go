package node

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/core"
	"driftwood/internal/due"
	"driftwood/internal/gateway/api"
	"driftwood/internal/peer"
	"driftwood/internal/ring"
	"driftwood/internal/storage/usage"
	"driftwood/internal/tag"
)

var errNoUsage = api.Errorf(client.ErrForbidden, "this node's credential may only read, so it has stored nothing: ask a publisher's node or a lab machine")

// Usage implements api.Fleet.
func (n *Node) Usage(ctx context.Context, all bool) (client.SpaceUsage, error) {
	switch self := n.config.Credential; {
	case !self.MayPublish && !self.MayStore:
		return client.SpaceUsage{}, errNoUsage
	case all:
		return n.survey(ctx, usage.Question{Scope: usage.Publishers})
	}
	return n.survey(ctx, usage.Question{Scope: usage.Own})
}

// UsageByCourse implements api.Fleet.
func (n *Node) UsageByCourse(ctx context.Context, query client.Warranted) (client.SpaceUsage, error) {
	if err := n.checkWarrant(ctx, query.Warrant); err != nil {
		return client.SpaceUsage{}, err
	}
	return n.survey(ctx, usage.Question{Scope: usage.Courses, Warrant: query.Warrant})
}

// checkWarrant refuses what the keepers would.
func (n *Node) checkWarrant(ctx context.Context, warrant []byte) error {
	holds, err := await(ctx, n, func(now peer.Time, answer func(bool, error)) {
		answer(n.core.Storage.Health.Warranted(now, n.config.Credential.ID, warrant), nil)
	})
	if err == nil && !holds {
		return api.Errorf(client.ErrForbidden, "other members' courses are named only on the authority's warrant: use `driftwood authority courses`, and check this machine's clock")
	}
	return err
}

func (n *Node) survey(ctx context.Context, q usage.Question) (client.SpaceUsage, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, due.Step(ctx), core.ErrTooSlow)
	defer cancel()
	return await(ctx, n, func(now peer.Time, answer func(client.SpaceUsage, error)) {
		n.core.CatchUpOnMembers(now, []ring.ID{n.config.Credential.ID}, func(now peer.Time, err error) { // for its quota
			if err != nil {
				answer(client.SpaceUsage{}, err)
				return
			}
			n.core.Storage.Usage.Survey(now, q, func(_ peer.Time, report usage.Report, err error) {
				if self := (usage.Row{Payer: n.config.Credential.ID, IsTotal: true}); err == nil && q.Scope == usage.Own {
					report.Bytes[self] += 0 // it has a row even if it has stored nothing
				}
				answer(n.describeUsage(report), err)
			})
		})
	})
}

// describeUsage runs inside loop.enter.
func (n *Node) describeUsage(report usage.Report) client.SpaceUsage {
	all := client.SpaceUsage{Publishers: []client.PublisherUsage{}, RoomBytes: report.Room, Exact: report.Exact, Keepers: report.Keepers, Answered: report.Answered}
	for _, row := range report.Rows() {
		bytes := report.Bytes[row]
		if row.Payer == 0 {
			all.UnchargedBytes += bytes
			continue
		}
		if last := len(all.Publishers) - 1; last < 0 || all.Publishers[last].ID != row.Payer.String() {
			all.Publishers = append(all.Publishers, client.PublisherUsage{ID: row.Payer.String(), QuotaBytes: n.quotaOf(row.Payer, report.Room)})
		}
		switch own := &all.Publishers[len(all.Publishers)-1]; {
		case row.IsRetired && row.IsTotal:
			own.RetiredBytes = bytes
		case row.IsRetired:
			if last := len(own.Courses) - 1; last >= 0 && own.Courses[last].Name == row.Course.String() {
				own.Courses[last].RetiredBytes = bytes
			}
		case row.IsTotal:
			own.Bytes = bytes
		case row.Title == "":
			own.OtherBytes = bytes
		default:
			own.Courses = append(own.Courses, client.CourseUsage{Name: row.Course.String(), Bytes: bytes})
		}
	}
	for _, own := range all.Publishers {
		slices.SortStableFunc(own.Courses, func(a, b client.CourseUsage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	}
	slices.SortStableFunc(all.Publishers, func(a, b client.PublisherUsage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return all
}

// quotaOf gives the bytes that the operator named, until the room has changed by a tenth. A node knows no other member's rights.
func (n *Node) quotaOf(id ring.ID, room int64) *int64 {
	quota := n.core.Storage.Quotas.Of(id, id != n.config.Credential.ID || n.config.Credential.MayStore)
	if quota.Share >= tag.Whole {
		return nil
	}
	bytes := quota.Share.Of(room)
	if max(bytes-quota.Bytes, quota.Bytes-bytes) <= quota.Bytes/10 {
		bytes = quota.Bytes
	}
	return &bytes
}

// CourseNames implements api.Fleet.
func (n *Node) CourseNames(ctx context.Context, query client.NameQuery) (client.CourseNames, error) {
	id, badID := ring.ParseID(query.Keeper)
	addr, badAddr := netip.ParseAddrPort(query.Addr)
	from, badKey := blob.ParseKey(cmp.Or(query.From, blob.Key{}.String()))
	if err := cmp.Or(badID, badAddr, badKey); err != nil {
		return client.CourseNames{}, api.Errorf(client.ErrInvalid, "want a keeper's id and address, and perhaps a key: %w", err)
	}
	if err := n.checkWarrant(ctx, query.Warrant); err != nil {
		return client.CourseNames{}, err
	}
	return await(ctx, n, func(now peer.Time, answer func(client.CourseNames, error)) {
		n.core.Storage.Usage.ListNames(now, peer.Contact{ID: id, Addr: addr}, query.Warrant, from, func(_ peer.Time, found usage.Page, err error) {
			page := client.CourseNames{Names: []string{}}
			for _, row := range found.Rows {
				page.Names = append(page.Names, row.Course.String())
			}
			for _, note := range found.Notes {
				page.Notes = append(page.Notes, note.String())
			}
			if found.Next != (blob.Key{}) {
				page.Next = found.Next.String()
			}
			answer(page, err)
		})
	})
}

// A quotaRefusal is the last answer to a put that was over the quota. All the puts of a publication are refused together, and share one survey.
type quotaRefusal struct {
	sync.Mutex
	err   error
	until time.Time
}

func (n *Node) explainQuota(ctx context.Context) error {
	const lifetime = time.Second
	last := &n.quotaRefusal
	last.Lock()
	defer last.Unlock()
	if time.Now().Before(last.until) {
		return last.err
	}
	figures := "its quota (`driftwood usage` gives the figures)"
	if all, err := n.Usage(ctx, false); err == nil && all.Publishers[0].QuotaBytes != nil {
		own := all.Publishers[0]
		figures = "its quota of " + humanize.Bytes(uint64(*own.QuotaBytes)) + ", with " + humanize.Bytes(uint64(own.Bytes)) + " in use"
	}
	last.err = api.Errorf(client.ErrForbidden, "this publisher has reached %s: the network's operator can raise it with `driftwood authority quota DIR %v BYTES`", figures, n.config.Credential.ID)
	last.until = time.Now().Add(lifetime)
	return last.err
}
