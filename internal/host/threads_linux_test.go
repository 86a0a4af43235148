package host

import (
	"testing"
	"testing/fstest"
)

func TestTheTightestControlGroupBoundsTheThreads(t *testing.T) {
	for groups, dir := range map[string]string{"0::/system.slice/driftwood.service\n": "", "3:cpu:/other\n2:pids:/system.slice/driftwood.service\n": "pids/"} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(groups)}}
		for name, text := range map[string]string{
			"pids.max": "4096", "system.slice/pids.max": "300", "system.slice/pids.current": "100", "system.slice/driftwood.service/pids.max": "max",
		} {
			root["sys/fs/cgroup/"+dir+name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		if room := roomInGroups(root); room != 200 {
			t.Errorf("in %q it has room for %d", groups, room)
		}
	}
}

func TestProcessorsAndWaitsTogetherFitALimitOnThreads(t *testing.T) {
	for _, limit := range []int{32, 64, 256, 4096} {
		if used, spare := shareThreads(limit, 64); used < 1 || spare < 8 || 2*used+spare+ownThreads > limit || limit == 4096 && used != 64 {
			t.Errorf("of %d it takes %d processors, and spares %d", limit, used, spare)
		}
	}
}
