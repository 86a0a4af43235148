package course

import (
	"context"
	"errors"

	"driftwood/client"
	"driftwood/internal/course/manifest"
)

const (
	// foldersAhead of a walk are got at once at each level, or a tree would cost a round trip for every folder.
	foldersAhead = 16
	// Only ordinary folders are got ahead, so that a hostile tree cannot have many large manifests parsed at once.
	ordinaryCount, ordinarySize = 4096, 512 << 10
)

// A lookAhead has the library remember the folders among some entries, just before a walk comes to them.
type lookAhead struct {
	library *Library
	ctx     context.Context
	unasked manifest.Folder
	asked   []*future[struct{}]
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
				_, err := a.library.list(a.ctx, folder, ordinarySize)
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
