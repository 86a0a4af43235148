package files

import (
	"context"
	"fmt"
	"net/http"

	"driftwood/client"
	"driftwood/internal/course/names"
	"driftwood/internal/gateway/api"
)

// Programs that sync read no header of ours. They delete what a listing lacks, overwrite what differs, and ask for each
// file by the course's name alone. So where the result could be wrong, they get an error.

// copiesTrees knows the programs whose every run is one copy or one sync.
func copiesTrees(r *http.Request) bool { return api.IsRclone(r) || api.IsAWSCommand(r) }

// CheckListable comes before every listing that programs sync from. An edition in doubt proves what it contains, but not what the course lacks.
func (c *Courses) CheckListable(r *http.Request, f Found) error {
	if !f.FollowsName() {
		return nil
	}
	switch edition := c.lookAgain(r.Context(), f); {
	case edition.InDoubt:
		return fmt.Errorf("%w: an edition newer than %d may be out of reach: try again, or ask for this one by its key, %s", client.ErrRetryLater, edition.Number, edition.Key)
	case edition.GapMayHideNewer && copiesTrees(r):
		return api.Errorf(client.ErrNeedsCondition, "a gap may hide an edition newer than %d, which a copy would undo: use `driftwood fetch`, or put %s in place of the course's name", edition.Number, edition.Key)
	}
	return checkSameFiles(r, f)
}

// lookAgain returns the same edition, with what a patient lookup can say of it. It comes before a refusal for doubt,
// since Find hardly waits for the network if the course is whole on this machine.
func (c *Courses) lookAgain(ctx context.Context, f Found) *names.Resolved {
	if f.Edition.InDoubt && c.registry.Follower.Kept(f.Edition.Name).Record != nil {
		if again, err := c.registry.Resolve(ctx, f.asked); err == nil && again.Record == f.Edition.Record {
			return &again
		}
	}
	return f.Edition
}

// checkSyncable is CheckListable for what others read in doubt, but rclone syncs from. It lets a HEAD pass,
// since rclone takes a listed file whose HEAD fails for one to delete.
func (c *Courses) checkSyncable(r *http.Request, f Found) error {
	switch {
	case r.Method != http.MethodGet || !f.FollowsName():
		return nil
	case api.IsRclone(r):
		return c.CheckListable(r, f)
	}
	return checkSameFiles(r, f)
}

// checkSameFiles fails a copy that a new edition has overtaken. It fails once for each connection, so the next try can succeed.
func checkSameFiles(r *http.Request, f Found) error {
	if !copiesTrees(r) {
		return nil
	}
	before, _ := api.SwapOnConnection(r, f.Edition.Edition).(names.Edition)
	if before.Name == f.Edition.Name && before.Key != f.Edition.Key {
		return api.Errorf(client.ErrPrecondition, "edition %d has come out during this copy: run it again", f.Edition.Number)
	}
	return nil
}
