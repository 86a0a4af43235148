package node

import (
	"maps"
	"slices"
	"sync/atomic"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/disk/pinned"
	"driftwood/internal/peer"
	"driftwood/internal/storage/keyindex"
)

const (
	// SpareDisk, as a Config.CacheSize, gives a lab machine's cache the disk that nothing else needs, and any other's usualCache.
	SpareDisk  = -1
	usualCache = 2 << 30
	// A cache that is larger than usual leaves free leastUntouched, or one part in untouchedShare of what the node could have.
	leastUntouched, untouchedShare = 8 << 30, 5
)

// sizeCache fits the cache to the disk as it is now.
func (f *folder) sizeCache(configured int64, isLab bool) error {
	limit := configured
	if configured == SpareDisk {
		limit = usualCache
	}
	if configured == SpareDisk && isLab {
		free, err := f.cache.Free()
		if err != nil {
			return err
		}
		_, cached := f.cache.Usage()
		_, stored := f.store.Usage()
		limit = max(limit, cached+free-max(leastUntouched, (cached+free+stored)/untouchedShare))
	}
	return f.cache.Resize(limit)
}

// serveCampus has a lab machine give its campus the spare disk, and the courses that it follows.
// What a laptop follows is its user's business.
func (h *housekeeper) serveCampus() {
	isLab := (h.config.AlwaysOn || h.memory.Uptime.Stable && h.config.Credential.MayStore) && !h.config.Private
	var followed *pinned.Folder
	if isLab {
		followed = h.followed.Load()
	}
	h.shelf.Lend(followed)
	if !h.folder.fs.Hangs() {
		_ = h.folder.fs.Do(func() error { return h.folder.sizeCache(h.config.CacheSize, isLab) }) // or else next time
	}
}

// Follows implements follows.Host.
func (n *Node) Follows(folder *pinned.Folder, ban func([]blob.Key), proofs func(blob.Label) map[blob.Key][]byte) {
	folder.Queue = n.shelf
	n.followed.Store(folder)
	n.banFollowed.Store(&ban)
	notes := func(from blob.Key) (page keyindex.Records) {
		proved := proofs(from.Label())
		for _, key := range blob.NotesPage(from, slices.Collect(maps.Keys(proved))) {
			page = append(page, keyindex.Record{Key: key, Proof: string(proved[key])})
		}
		return page
	}
	n.loop.post(func(peer.Time) { n.core.Storage.Campus.FollowedNotes = notes })
}

// ReadFollowed implements follows.Host.
func (n *Node) ReadFollowed(bytes int64) { n.counts.origins.machine.Add(bytes) }

// origins count the bytes of gets by where they came from.
type origins struct{ machine, campus, elsewhere atomic.Int64 }

func (o *origins) fetched(size, afar int64) {
	afar = min(afar, size)
	o.campus.Add(size - afar)
	o.elsewhere.Add(afar)
}

func (o *origins) snapshot() client.Origins {
	return client.Origins{Machine: o.machine.Load(), Campus: o.campus.Load(), Elsewhere: o.elsewhere.Load()}
}
