package course

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

const (
	// foldersAhead of a walk are got at once at each level, with all the folders beneath them.
	// Otherwise a tree would cost a round trip for every folder.
	foldersAhead = 16
	// Only ordinary folders are got ahead, and listsAtOnce at a time, so that a hostile tree cannot have many large manifests parsed at once.
	ordinaryCount, ordinarySize, listsAtOnce = 4096, 512 << 10, 64
	// entrySize is about the line of one entry in its folder's manifest.
	entrySize = 100
)

// A lookAhead has the library remember the folders among some entries, just before a walk comes to them.
type lookAhead struct {
	*scout
	unasked manifest.Folder
	asked   []*future[struct{}]
	isDeep  bool // the folders beneath those have yet to be asked for
}

// A scout lists the folders of one walk.
type scout struct {
	library *Library
	ctx     context.Context
	turns   *semaphore.Weighted
}

func isOrdinaryFolder(entry manifest.Entry) bool {
	return entry.IsFolder() && entry.Count <= ordinaryCount
}

// await is called with each of the entries in turn. It fails only if the walk has waited out the entry's tries.
// Any other failure is left for the walk to meet again.
func (a *lookAhead) await(entry manifest.Entry) error {
	for ; len(a.unasked) > 0 && len(a.asked) < foldersAhead; a.unasked = a.unasked[1:] {
		if folder := a.unasked[0]; isOrdinaryFolder(folder) {
			a.asked = append(a.asked, begin(func() (struct{}, error) {
				listed, err := a.library.list(a.ctx, folder, ordinarySize)
				if a.isDeep {
					a.listBeneath(listed.entries)
				}
				return struct{}{}, err
			}))
		}
	}
	if !isOrdinaryFolder(entry) {
		return nil
	}
	own := a.asked[0]
	a.asked = a.asked[1:]
	if own.isDone() {
		return nil
	}
	<-own.done
	if errors.Is(own.err, client.ErrRetryLater) {
		return own.err
	}
	return nil
}

// listBeneath begins to list the folders among some entries, and those beneath them. Their number is bounded by the
// count of the ordinary folder above, to which each listing is held.
func (s *scout) listBeneath(entries manifest.Folder) {
	go func() {
		for _, entry := range entries {
			if !entry.IsFolder() {
				continue
			}
			if s.turns.Acquire(s.ctx, 1) != nil {
				return
			}
			go func() {
				defer s.turns.Release(1)
				if listed, err := s.library.list(s.ctx, entry, ordinarySize); err == nil {
					s.listBeneath(listed.entries)
				}
			}()
		}
	}()
}
