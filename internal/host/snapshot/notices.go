package snapshot

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The hypervisor tells of a resumption by an interrupt, and any account may read how many there were. It sends the same
// for a live migration or a device that is plugged in. Those pass for resumptions too, which is the safe side.

// noticePeriod is how long a resumption can go unseen. The kernel wakes nobody when a count changes.
const noticePeriod = 50 * time.Millisecond

// generationDevice matches the names that ACPI and device trees give to the sender of such notices.
var generationDevice = regexp.MustCompile(`(?i)vm_gen_counter|vmgenctr|vmgenid`)

// countsResumptions reports whether resumptions are among the machine's notices, and not drowned by those of a battery.
func countsResumptions(root string) bool {
	return !exists(root, "sys/class/power_supply/BAT*") && slices.ContainsFunc(glob(root, "sys/bus/*/devices/*/modalias"), func(path string) bool {
		names, _ := os.ReadFile(path) // not every device has any
		return generationDevice.Match(names)
	})
}

type noticeWatch struct {
	root   string
	seen   Sign
	closed chan struct{}
}

func openNotices(root string) (*noticeWatch, Sign, error) {
	if !countsResumptions(root) {
		return nil, "", errors.ErrUnsupported
	}
	sign, err := countNotices(root)
	if err != nil {
		return nil, "", err
	}
	return &noticeWatch{root, sign, make(chan struct{})}, sign, nil
}

// countNotices adds up ACPI's general-purpose events, and the interrupts that other machines have in their place.
func countNotices(root string) (Sign, error) {
	events, err := os.ReadFile(filepath.Join(root, "sys/firmware/acpi/interrupts/gpe_all"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	interrupts, err := os.ReadFile(filepath.Join(root, "proc/interrupts"))
	sum := addUp(strings.Fields(string(events)))
	for line := range strings.Lines(string(interrupts)) {
		if strings.Contains(line, "ACPI:Ged") || strings.Contains(line, "vmgenid") {
			sum += addUp(strings.Fields(line)[1:]) // the interrupt's number, a count for each processor, and names
		}
	}
	if err != nil || sum == 0 {
		return "", err
	}
	return Sign("notice " + strconv.Itoa(sum)), nil
}

// addUp sums the numbers that come before the first word.
func addUp(fields []string) (sum int) {
	for _, field := range fields {
		count, err := strconv.Atoi(field)
		if err != nil {
			break
		}
		sum += count
	}
	return sum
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
	sign, err := countNotices(w.root)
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
