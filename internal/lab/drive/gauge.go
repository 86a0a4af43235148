package drive

import (
	"cmp"
	"fmt"
	"os"
	"strings"
)

// A hostGauge tells how busy the machine is, so that a slow run can be told
// from a starved one. Without Linux's /proc it reads zero.
type hostGauge struct{ busy, total, sent int64 }

// read returns the percent of processor time used since the last call, and of memory.
func (g *hostGauge) read() (cpu, memory int64) {
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen int64
	if scan("/proc/stat", "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen) {
		busy := user + nice + system + irq + softIRQ + stolen
		total := busy + idle + ioWait
		cpu = 100 * (busy - g.busy) / max(1, total-g.total)
		g.busy, g.total = busy, total
	}
	var all, free, available int64
	if scan("/proc/meminfo", "MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %d", &all, &free, &available) {
		memory = 100 * (all - available) / max(1, all)
	}
	return cpu, memory
}

// datagrams returns how many the machine has sent since the last call, by the kernel's count.
func (g *hostGauge) datagrams() int64 {
	text, _ := os.ReadFile("/proc/net/snmp")
	for line := range strings.Lines(string(text)) {
		var in, noPorts, failed, out int64
		if _, err := fmt.Sscanf(line, "Udp: %d %d %d %d", &in, &noPorts, &failed, &out); err == nil {
			before := cmp.Or(g.sent, out)
			g.sent = out
			return out - before
		}
	}
	return 0
}

func scan(path, format string, into ...any) bool {
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(text), format, into...)
	}
	return err == nil
}
