package catalogue

import (
	"context"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/blob"
	"driftwood/internal/course"
	"driftwood/internal/tag"
)

const (
	// volumeSize is before compression. Smaller volumes compress worse, and a larger one is indexed only once it has all come.
	volumeSize = 1 << 20
	// A fold waits for a note that is out of reach until so many batches have followed, and then leaves it out.
	maxDelay = 8
	// notesAtOnce is a batch, and volumesAtOnce fills a laptop's link.
	notesAtOnce, volumesAtOnce = 32, 12
)

// fold makes a checkpoint of all the settled batches, unless there is one. It starts from the last whose volumes are not lost.
func (n network) fold(ctx context.Context) error {
	d, isThere := n.newDescent(), map[blob.Key]bool{}
	d.accept = func(c checkpoint) bool {
		for _, key := range slices.Backward(slices.Concat(c.tiers[:]...)) {
			if _, checked := isThere[key]; !checked {
				isThere[key] = n.isInReach(ctx, key)
			}
			if !isThere[key] {
				return false
			}
		}
		return true
	}
	last := d.newest(ctx)
	if d.doubt != nil {
		return d.doubt
	}
	batches := n.batchesFrom(ctx, last.end, math.MaxInt)
	if len(batches) <= 2 {
		return nil
	}
	f := folding{network: n, checkpoint: last}
	for end := batches[len(batches)-2].number; f.end < end; {
		if err := f.addBatch(ctx, end-f.end > maxDelay); err != nil {
			return err
		}
	}
	if err := f.adopt(ctx); err != nil {
		return err
	}
	if err := f.write(ctx); err != nil {
		return err
	}
	return d.post(ctx, f.checkpoint)
}

func (n network) isInReach(ctx context.Context, key blob.Key) bool {
	if copies, _ := n.store.Copies(ctx, key); copies > 0 {
		return true
	}
	_, err := n.patient.Get(ctx, key, maxVolumeSize)
	return err == nil
}

// folding is a checkpoint on its way to a later end. What comes of it depends on the log alone, and not on where it began.
type folding struct {
	network
	checkpoint
	changed [tiers]volume // nil for a tier that is as its keys say
}

// addBatch lists the batch anew, since only a listing that begins after the next batch is full has all that was announced.
func (f *folding) addBatch(ctx context.Context, isOverdue bool) error {
	b := f.batch(ctx, f.end)
	if !b.Final() {
		return b.Err()
	}
	news, err := gather(ctx, b.Keys, notesAtOnce, f.readDrawer)
	if err != nil && !isOverdue {
		return err
	}
	f.end++
	for tier := range tiers {
		if err := f.open(ctx, tier); err != nil {
			return err
		}
		maps.Copy(f.changed[tier], news)
		if tier == baseTier || f.endOf(tier+1) != f.end {
			break
		}
		news, f.changed[tier] = f.changed[tier], volume{}
	}
	return nil
}

func (f *folding) open(ctx context.Context, tier int) (err error) {
	if f.changed[tier] == nil {
		f.changed[tier], err = gather(ctx, f.tiers[tier], volumesAtOnce, f.readVolume)
	}
	return err
}

func (n network) readVolume(ctx context.Context, key blob.Key) (volume, error) {
	return n.getVolume(ctx, key, maxVolumeSize)
}

// gather joins volumes that share no author. Beside an error it returns all that could be read.
func gather(ctx context.Context, keys []blob.Key, atOnce int, read func(context.Context, blob.Key) (volume, error)) (volume, error) {
	volumes := make([]volume, len(keys))
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for i, key := range keys {
		reads.Go(func() (err error) {
			volumes[i], err = read(ctx, key)
			return err
		})
	}
	err := reads.Wait()
	all := volume{}
	for _, v := range volumes {
		maps.Copy(all, v)
	}
	return all, err
}

// adopt tags the volumes that stay as they are. Those who put them may leave, and have all their puts freed.
func (f *folding) adopt(ctx context.Context) error {
	var kept []blob.Key
	for tier, keys := range f.tiers {
		if f.changed[tier] == nil {
			kept = append(kept, keys...)
		}
	}
	return course.NewLibrary(f.patient).Tagging(tag.Claim{}, course.Whole).TagBlobs(ctx, kept)
}

// write puts the tiers that have changed, one volume at a time: the laptop's user has not asked for this.
func (f *folding) write(ctx context.Context) error {
	for tier, all := range f.changed {
		if all == nil {
			continue
		}
		f.tiers[tier] = nil
		for _, v := range all.split() {
			key, err := f.putVolume(ctx, v)
			if err != nil {
				return err
			}
			f.tiers[tier] = append(f.tiers[tier], key)
		}
	}
	return nil
}

// split cuts a tier into its volumes.
func (v volume) split() (volumes []volume) {
	total := 0
	for _, d := range v {
		total += d.size()
	}
	room := 0
	for _, author := range v.authors() {
		if room <= 0 {
			volumes, room = append(volumes, volume{}), max(volumeSize, total/tierVolumes+1)
		}
		volumes[len(volumes)-1][author] = v[author]
		room -= v[author].size()
	}
	return volumes
}
