package cache

import (
	"driftwood/internal/blob"
	"driftwood/internal/disk"
)

// recency orders entries by their last use. It is a ring of links in one slice, since container/list and a map take 200 bytes for each.
// The zero value is empty.
type recency struct {
	places disk.Index
	links  []link // the first belongs to no entry, and lies between the oldest and the newest
}

type link struct {
	key          blob.Key
	size         uint32
	newer, older uint32
}

func (r *recency) len() int { return r.places.Len() }

func (r *recency) at(place uint32) entry {
	return entry{r.links[place].key, int64(r.links[place].size)}
}

func (r *recency) get(key blob.Key) (entry, bool) {
	if place, found := r.places.Get(key); found {
		return r.at(place), true
	}
	return entry{}, false
}

func (r *recency) oldest() (entry, bool) {
	if r.len() == 0 {
		return entry{}, false
	}
	return r.at(r.links[0].newer), true
}

// add takes a key that it does not have.
func (r *recency) add(e entry) {
	if r.links == nil {
		r.links = make([]link, 1)
	}
	place := uint32(len(r.links))
	r.links = append(r.links, link{key: e.key, size: uint32(e.size)})
	r.places.Put(e.key, place)
	r.linkAsNewest(place)
}

// touch is get, and makes the entry the newest.
func (r *recency) touch(key blob.Key) (entry, bool) {
	place, found := r.places.Get(key)
	if !found {
		return entry{}, false
	}
	r.unlink(place)
	r.linkAsNewest(place)
	return r.at(place), true
}

// remove takes a key that it has, and fills its place with the slice's last link.
func (r *recency) remove(key blob.Key) {
	place, _ := r.places.Get(key)
	r.unlink(place)
	r.places.Remove(key)
	last := uint32(len(r.links) - 1)
	if moved := r.links[last]; place != last {
		r.links[place], r.links[moved.newer].older, r.links[moved.older].newer = moved, place, place
		r.places.Put(moved.key, place)
	}
	r.links = r.links[:last]
}

func (r *recency) unlink(place uint32) {
	l := r.links[place]
	r.links[l.newer].older, r.links[l.older].newer = l.older, l.newer
}

func (r *recency) linkAsNewest(place uint32) {
	newest := r.links[0].older
	r.links[place].newer, r.links[place].older = 0, newest
	r.links[newest].newer, r.links[0].older = place, place
}
