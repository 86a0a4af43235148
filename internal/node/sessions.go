package node

import (
	"driftwood/internal/host/runnote"
	"driftwood/internal/link"
)

// keptSessions is as many as a lab of the largest campus opens in a session's life. They take 2 MB.
const keptSessions = 1 << 14

// sessionRecords is link.Records in the run folder.
type sessionRecords struct{ *runnote.Memory }

const recordSize = len(link.Record{})

func (r sessionRecords) Len() int { return keptSessions }

func (r sessionRecords) Get(i int) (record link.Record) {
	r.Read(record[:], i*recordSize)
	return record
}

func (r sessionRecords) Set(i int, record *link.Record) {
	if i < keptSessions {
		r.Write(record[:], i*recordSize)
	}
}

// openSessions has a lab machine keep its sessions for its next process. Without that, the next one only shakes hands again.
// It takes those of the last only beside a good note, which a machine that was resumed from a snapshot has not.
func (r *runFolder) openSessions(config Config) {
	if r.file != nil && config.Credential.MayStore && (config.AlwaysOn || config.OpenHours.IsSet()) {
		r.sessions, _ = runnote.OpenMemory(config.RunDir, config.Credential.ID.String(), keptSessions*recordSize, r.left != nil)
	}
}

func (r *runFolder) records() link.Records {
	if r.sessions == nil {
		return nil
	}
	return sessionRecords{r.sessions}
}
