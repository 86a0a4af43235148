package authority

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"driftwood/internal/host/textfile"
	"driftwood/internal/member"
	"driftwood/internal/member/keyfile"
	"driftwood/internal/ring"
)

const (
	logFile   = "members.log"
	logFormat = "%s node=%s campus=%q publish=%t store=%t expires=" // the start of each line
)

// MayStoreOn lists the members of a campus that were ever given the right to store.
func (a *Authority) MayStoreOn(campus string) ([]ring.ID, error) {
	byCampus, err := a.MayStore()
	return byCampus[campus], err
}

// MayStore is MayStoreOn for every campus. The list is whole or there is an error, since a line that cannot be read may be a keeper's.
func (a *Authority) MayStore() (map[string][]ring.ID, error) {
	path := filepath.Join(a.dir, logFile)
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the list of members: %w", err)
	}
	byCampus := map[string][]ring.ID{}
	for i, line := range strings.Split(string(text), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var date, node string
		var terms member.Terms
		_, lineErr := fmt.Sscanf(line, logFormat, &date, &node, &terms.Campus, &terms.MayPublish, &terms.MayStore)
		id, err := ring.ParseID(node)
		hidesAnother := strings.Count(line, "node=") > 1+strings.Count(terms.Campus, "node=")
		if lineErr != nil || err != nil || hidesAnother {
			return nil, fmt.Errorf("line %d of %s is damaged: mend it from a backup, or delete it if it names no machine that has run with the right to store", i+1, path)
		}
		if terms.MayStore {
			byCampus[terms.Campus] = append(byCampus[terms.Campus], id)
		}
	}
	for campus, ids := range byCampus {
		slices.Sort(ids)
		byCampus[campus] = slices.Compact(ids) // each renewal has a line
	}
	return byCampus, nil
}

// log must succeed before a certificate leaves the authority, so that no crash can hide a member from MayStore.
func (a *Authority) log(c member.Certificate, how string) error {
	line := fmt.Sprintf(logFormat+"%s %s\n", time.Now().UTC().Format(time.RFC3339), c.ID, c.Campus, c.MayPublish, c.MayStore, c.Expires, how)
	file, err := os.OpenFile(filepath.Join(a.dir, logFile), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(appendLine(file, line), file.Sync(), file.Close(), keyfile.SyncFolder(a.dir))
	}
	if err == nil {
		err = a.tally()
	}
	if err != nil {
		return fmt.Errorf("cannot record the member: %w", err)
	}
	return nil
}

// appendLine first ends the last line, if a crash or an editor has left it open.
func appendLine(file *os.File, line string) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() > 0 {
		var last [1]byte
		if _, err := file.ReadAt(last[:], info.Size()-1); err != nil {
			return err
		}
		if last[0] != '\n' {
			line = "\n" + line
		}
	}
	_, err = file.WriteString(line)
	return err
}
