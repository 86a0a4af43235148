package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The hypervisor tells of a resumption by an interrupt, and any account may read how many there were. It sends the same
// for a live migration, a device that is plugged in, or a virtual battery. Those pass for resumptions too, which is the safe side.

// noticePeriod is how long a resumption can go unseen. The kernel wakes nobody when a count changes.
const noticePeriod = 50 * time.Millisecond

// generationDevice matches the names that ACPI and device trees give to the sender of such notices.
var generationDevice = regexp.MustCompile(`(?i)vm_gen_counter|vmgenctr|vmgenid`)

// countsResumptions reports whether resumptions are among the machine's notices.
func countsResumptions(root string) bool {
	return slices.ContainsFunc(glob(root, "sys/bus/*/devices/*"), func(device string) bool {
		names, _ := os.ReadFile(filepath.Join(device, "modalias")) // not every device has any, but to glob for it would list each one's folder
		return generationDevice.Match(names)
	})
}

type noticeWatch struct {
	counters []string
	seen     Sign
	closed   chan struct{}
}

func openNotices(root string) (*noticeWatch, Sign, error) {
	if !countsResumptions(root) {
		return nil, "", errors.ErrUnsupported
	}
	counters, err := findCounters(root)
	if err != nil {
		return nil, "", err
	}
	sign, err := countNotices(counters)
	if err != nil {
		return nil, "", err
	}
	return &noticeWatch{counters, sign, make(chan struct{})}, sign, nil
}

// findCounters names the files that count ACPI's general-purpose events, and the interrupts that other machines have in their place.
// The table of all interrupts is too dear to read at every look.
func findCounters(root string) ([]string, error) {
	counters := glob(root, "sys/firmware/acpi/interrupts/gpe_all")
	table, err := os.ReadFile(filepath.Join(root, "proc/interrupts"))
	for line := range strings.Lines(string(table)) {
		if strings.Contains(line, "ACPI:Ged") || strings.Contains(line, "vmgenid") {
			number, _, _ := strings.Cut(strings.TrimSpace(line), ":")
			counters = append(counters, filepath.Join(root, "sys/kernel/irq", number, "per_cpu_count"))
		}
	}
	return counters, err
}

// countNotices adds up the counters, each of which is a list of numbers with commas between them.
func countNotices(counters []string) (Sign, error) {
	sum := 0
	for _, path := range counters {
		text, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		for field := range strings.SplitSeq(string(text), ",") {
			count, err := strconv.Atoi(strings.TrimSpace(field))
			if err != nil {
				return "", err
			}
			sum += count
		}
	}
	if sum == 0 {
		return "", nil
	}
	return Sign("notice " + strconv.Itoa(sum)), nil
}

func (w *noticeWatch) Wait() (Sign, error) {
	for {
		select {
		case <-w.closed:
			return "", os.ErrClosed
		case <-time.After(noticePeriod):
		}
		if w.hasChanged() {
			return w.seen, nil
		}
	}
}

func (w *noticeWatch) hasChanged() bool {
	sign, err := countNotices(w.counters)
	if err != nil || sign == w.seen { // after an error the next look shows it
		return false
	}
	w.seen = sign
	return true
}

func (w *noticeWatch) Close() error {
	close(w.closed)
	return nil
}
