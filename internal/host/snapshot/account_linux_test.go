package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAPlainAccountHearsOfSnapshots(t *testing.T) {
	if restricts, _ := os.ReadFile("/proc/sys/kernel/dmesg_restrict"); os.Geteuid() != 0 || string(restricts) != "1\n" || len(glob("/", "sys/bus/*/drivers/vmgenid/*:*")) == 0 {
		t.Skip("needs root, a kernel that keeps its log from other accounts, and a hypervisor that tells of snapshots")
	}
	const nobody = 65534
	if err := syscall.Seteuid(nobody); err != nil {
		t.Fatal(err)
	}
	defer syscall.Seteuid(0)
	w, _, err := Open("/")
	if err != nil {
		t.Fatal("it gets no sign: ", err)
	}
	w.Close()
}

const (
	device     = "sys/bus/acpi/devices/QEMUVGID:00/modalias"
	driver     = "sys/bus/acpi/drivers/vmgenid/uevent"
	events     = "sys/firmware/acpi/interrupts/gpe_all"
	interrupts = "proc/interrupts"
	timer      = "           CPU0       CPU1\n  0:         31          7   IO-APIC   2-edge      timer\n"
)

// kernel is a folder that stands for the root of a virtual machine.
type kernel struct {
	*testing.T
	root string
}

func newKernel(t *testing.T) kernel {
	k := kernel{t, t.TempDir()}
	k.set(device, "acpi:QEMUVGID:VM_GEN_COUNTER:\n")
	k.set(interrupts, timer)
	return k
}

func (k kernel) set(name, text string) {
	path := filepath.Join(k.root, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path+".new", []byte(text), 0o600), os.Rename(path+".new", path)); err != nil {
		k.Fatal(err)
	}
}

func (k kernel) addLog() {
	k.set("dev/null", "")
	path := filepath.Join(k.root, "dev/kmsg")
	made := syscall.Mkfifo(path, 0o600)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	if err = errors.Join(made, err); err != nil {
		k.Fatal(err)
	}
	k.Cleanup(func() { writer.Close() })
}

func (k kernel) addBattery() { k.set("sys/class/power_supply/BAT1/type", "Battery\n") }

func (k kernel) open() (Watch, Sign) {
	w, sign, err := Open(k.root)
	if err != nil {
		k.Fatal("it gets no sign: ", err)
	}
	return w, sign
}

func TestTheHypervisorsNoticeIsASignWhereTheLogGivesNone(t *testing.T) {
	for name, c := range map[string]struct{ line, file, before, after string }{
		"a general-purpose event": {"", events, "       0\n", "       1\n"},
		"an event device":         {" 24:  0  0  IO-APIC  5-edge  ACPI:Ged\n", "sys/kernel/irq/24/per_cpu_count", "0,0\n", "0,1\n"},
		"a device tree":           {" 13:  0  0  GICv3  35 Edge  vmgenid\n", "sys/kernel/irq/13/per_cpu_count", "0,0\n", "1,0\n"},
	} {
		for lacks, prepare := range map[string]func(kernel){
			"right":  func(k kernel) { k.set(driver, "") },
			"driver": kernel.addLog,
			"new id": func(k kernel) { k.set(driver, ""); k.addLog() },
		} {
			t.Run(name+" with no "+lacks, func(t *testing.T) {
				k := newKernel(t)
				prepare(k)
				k.set(interrupts, timer+c.line)
				k.set(c.file, c.before)
				w, first := k.open()
				if first != "" {
					t.Error("it has made up the sign", first)
				}
				k.set(c.file, c.after)
				giveUp := time.AfterFunc(time.Minute, func() { w.Close() })
				heard, err := w.Wait()
				if !giveUp.Stop() {
					t.Fatal("it hears nothing")
				}
				if next, atStart := k.open(); err != nil || heard == "" || atStart != heard || next.Close() != nil {
					t.Errorf("it hears %q (%v), and the next process finds %q", heard, err, atStart)
				}
				go w.Close()
				if sign, err := w.Wait(); err == nil {
					t.Error("it hears again of", sign)
				}
			})
		}
	}
}

func TestNoticesAreNoSignWhereTheyMeanSomethingElse(t *testing.T) {
	for name, prepare := range map[string]func(kernel){
		"a real machine":       func(k kernel) { k.set(device, "acpi:PNP0C09:\n") },
		"a real one's battery": func(k kernel) { k.set(device, "acpi:PNP0C09:\n"); k.addBattery() },
	} {
		k := newKernel(t)
		k.set(events, "  5\n")
		prepare(k)
		if w, sign, err := Open(k.root); err == nil && (w.Close() != nil || sign != "") {
			t.Errorf("%s: it has the sign %q", name, sign)
		}
	}
}

func TestAPlainAccountHearsOfSnapshotsBesideABattery(t *testing.T) {
	k := newKernel(t)
	k.addBattery()
	w, _, err := Open(k.root)
	if err != nil {
		t.Fatal("it gets no sign: ", err)
	}
	w.Close()
}

func TestTheLogIsHeededBesideTheCount(t *testing.T) {
	k := newKernel(t)
	k.addLog()
	k.set(events, "  5\n")
	report := func() {
		if err := os.WriteFile(filepath.Join(k.root, "dev/kmsg"), []byte("5,701,5140900,-;random: crng reseeded due to virtual machine fork\n"), 0); err != nil {
			t.Fatal(err)
		}
	}
	w, before := k.open()
	report()
	if sign, err := w.Wait(); err != nil || sign == "" || w.Close() != nil {
		t.Errorf("it hears %q (%v)", sign, err)
	}
	report() // again, as a pipe does not keep what was read
	if w, after := k.open(); after == before || w.Close() != nil {
		t.Error("the next process still finds", after)
	}
}

func TestARevertThatKeepsTheIdIsHeardBesideABattery(t *testing.T) {
	k := newKernel(t)
	k.addBattery()
	k.addLog()
	k.set(events, "  1\n")
	if w, sign := k.open(); w.Close() != nil || sign == "" {
		t.Error("it gets no sign")
	}
}
