package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// MarkExtension ends the name of every mark's file.
const MarkExtension = ".mark"

// The faults that a mark can name. A power cut needs none: the record shows it.
const (
	MarkCut     = "cut"     // the network was split
	MarkPause   = "pause"   // the hosts were frozen, with their clients
	MarkDestroy = "destroy" // the hosts are gone, with their disks
	MarkNote    = "note"    // anything else: it is plotted, and excuses nothing
)

// A Mark tells the checker of a fault that was injected from outside the lab.
type Mark struct {
	What  string        `json:"what"`
	At    time.Time     `json:"at"`
	For   time.Duration `json:"for_ns"`
	Hosts []int         `json:"hosts"`
}

// Hits says whether the mark names that host.
func (m Mark) Hits(host int) bool { return slices.Contains(m.Hosts, host) }

// Save writes m into dir, beside the records.
func (m Mark) Save(dir string) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, fmt.Sprintf("%s-%d-*%s", m.What, m.At.Unix(), MarkExtension))
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

// LoadMark reads what Save wrote.
func LoadMark(path string) (Mark, error) {
	var m Mark
	text, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	return m, json.Unmarshal(text, &m)
}
