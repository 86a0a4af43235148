package model

import (
	"strings"
	"testing"
)

// A rule is a part of the design that a model can do without.
type rule string

const (
	aStoredCopyIsTagged              rule = "a copy that is already stored is tagged"
	theNewestIsStillTheNewest        rule = "an edition commits only if no record has come since its stamp was read"
	inDoubtTheStampIsForEver         rule = "in doubt of the newest record the stamp is for ever"
	aRevertIsTagged                  rule = "to go back to a listed edition tags it again"
	everyPublisherTags               rule = "nothing is freed while a program without tags may publish"
	onlyAnAcknowledgedRecordReleases rule = "only an acknowledged record leads to a release"
	retireListsAtItsRecord           rule = "retire keeps every edition before its record, the assistant's too"
	retireTagsBeforeItReleases       rule = "retire tags the remaining editions before it releases"
	aTagCancelsFreeing               rule = "a new tag cancels a freeing under way"
	aTagCancelsAMove                 rule = "a new tag cancels a move under way"
	digestsCoverTags                 rule = "digests cover the tags"
	aMoveHandsOverItsTags            rule = "a copy that is trimmed, drained or makes way hands over its tags"
	anAwayCopyCountsOnlyWithItsTags  rule = "an away copy counts only if it is known to have the tags"
	aYesHandsOverItsTags             rule = "a yes to a wipe hands over the tags"
	aDrainAnswersForNoTag            rule = "a machine that drains answers for no tag"
	quotasRefuseNoTag                rule = "a quota refuses no tag"
	quotasRefuseNoRepair             rule = "a quota refuses no repair"
	repairGoesOnDuringTheWait        rule = "a blob is repaired until the wait ends"
	threeKeepersAgree                rule = "three keepers agree that the wait is over, however few holders are in reach"
	ordersAreFetchedAfterTheWait     rule = "each of them has fetched the orders since, for an undo or a revocation"
	aKeeperInDoubtAgreesToNothing    rule = "a keeper that is cut off from its fellows agrees to nothing, whatever orders it has fetched"
	aCalendarStopsNoRepair           rule = "a keeper whose calendar is ahead repairs again once the others have said so"
	aFreedRecordStopsNoLiveCopy      rule = "a copy with a live tag is repaired although its record says freed"
	aNewKeyVoidsReleases             rule = "a new key voids the old one's releases"
)

// worlds are small enough for every run. A yes promises nothing beyond a copy, so no disk fails beside it.
var worlds = map[string]model{
	"moves":      {keepers: 4, retirements: 1, faults: 2, world: moves},
	"raw puts":   {keepers: 4, retirements: 1, faults: 2, world: rawPuts},
	"assistants": {keepers: 4, retirements: 1, faults: 2, world: assistants},
	"closing":    {keepers: 4, faults: 2, world: closing},
	"theft":      {keepers: 4, faults: 2, world: theft},
	"a cut":      {keepers: 4, faults: 1, world: closing | cuts},
	"wiping":     {keepers: 4, retirements: 1, world: wiping},
}

var neededIn = map[rule]string{
	aStoredCopyIsTagged: "raw puts", inDoubtTheStampIsForEver: "raw puts", everyPublisherTags: "raw puts",
	theNewestIsStillTheNewest: "assistants", aRevertIsTagged: "assistants", retireListsAtItsRecord: "assistants",
	onlyAnAcknowledgedRecordReleases: "moves", retireTagsBeforeItReleases: "moves", aTagCancelsFreeing: "moves", aTagCancelsAMove: "moves",
	digestsCoverTags: "moves", aMoveHandsOverItsTags: "moves", anAwayCopyCountsOnlyWithItsTags: "moves",
	quotasRefuseNoTag: "moves", quotasRefuseNoRepair: "moves",
	aYesHandsOverItsTags: "wiping", aDrainAnswersForNoTag: "wiping",
	repairGoesOnDuringTheWait: "closing", threeKeepersAgree: "closing", ordersAreFetchedAfterTheWait: "closing", aNewKeyVoidsReleases: "theft",
	aKeeperInDoubtAgreesToNothing: "a cut", aCalendarStopsNoRepair: "closing", aFreedRecordStopsNoLiveCopy: "raw puts",
}

func checkSafe(t *testing.T, models map[string]model) {
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			r := m.search()
			t.Logf("%d states, in %d of which the blob is freed", r.states, r.freed)
			if r.loss != nil {
				t.Errorf("the blob is lost:\n%s", strings.Join(r.loss, "\n"))
			} else if r.freed == 0 {
				t.Error("the blob is never freed")
			}
		})
	}
}

func TestTheDesignFreesTheBlobAndNeverLosesIt(t *testing.T) { checkSafe(t, worlds) }

func TestTheBlobIsLostWithoutAnyOneRule(t *testing.T) {
	for without, name := range neededIn {
		t.Run(string(without), func(t *testing.T) {
			m := worlds[name]
			m.without = without
			r := m.search()
			if t.Logf("%d steps:\n%s", len(r.loss), strings.Join(r.loss, "\n")); r.loss == nil {
				t.Errorf("none of %d states loses it", r.states)
			}
		})
	}
}

func TestTheBlobIsLostIfThreeDisksFailAtOnce(t *testing.T) {
	if r := (model{keepers: 4, faults: 3}).search(); len(r.loss) != 3 {
		t.Errorf("the shortest loss is %q", r.loss)
	}
}

func TestTheModelsWorldsAreSafeTogether(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	checkSafe(t, map[string]model{
		"two retirements":       {keepers: 4, retirements: 2, faults: 2, world: moves | rawPuts},
		"five keepers":          {keepers: 5, retirements: 1, faults: 2, world: moves | rawPuts},
		"an assistant, moving":  {keepers: 4, retirements: 1, faults: 2, world: moves | assistants},
		"an assistant, twice":   {keepers: 4, retirements: 2, faults: 2, world: assistants},
		"closing, moving":       {keepers: 4, faults: 2, world: moves | rawPuts | closing},
		"a thief and a cut":     {keepers: 4, retirements: 1, faults: 2, world: theft | cuts},
		"a thief and an owner":  {keepers: 4, retirements: 1, faults: 2, world: theft},
		"wiping amid all moves": {keepers: 5, retirements: 1, world: moves | wiping},
	})
}
