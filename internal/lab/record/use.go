package record

// A Use is one account of a host's resources. All but SentBytes count microseconds.
type Use int

// The uses. The numbers are the file format's: add at the end.
const (
	Processors Use = iota // all the time that the host's processors had
	Stolen                // of that, what the hypervisor gave to others
	Idle                  // what nobody wanted
	Interrupts            // what the kernel took for packets and timers
	Driver                // what the lab itself took

	LabsAlive   // summed over the always-on nodes that were awake
	LabsRunning // on a processor, summed over their threads
	LabsQueued  // ready to run, and waiting for one
	LaptopsAlive
	LaptopsRunning
	LaptopsQueued

	DiskBusy  // the time in which the busiest disk had a request
	SentBytes // to other hosts, by the busiest interface

	Uses // how many there are
)

// A Stage is one part of the wait of a get that succeeded.
type Stage int

// The stages, in their order. The middle three are the node's own word, and a Get's IDs hold them.
const (
	Sending  Stage = iota // the lab was late with the request
	Locating              // the node looked for the key's keepers
	Asking                // it waited for an offer, from the campus's home or a holder
	Fetching              // the bytes came
	Serving               // the rest: the request and the answer waited for the node's own process

	Stages // how many there are
)

// Stages returns how many microseconds a get that succeeded spent in each.
func (e Entry) Stages() (spent [Stages]int64) {
	spent[Sending], spent[Serving] = e.Lag.Microseconds(), (e.Wait - e.Lag).Microseconds()
	for i, took := range e.IDs {
		spent[Locating+Stage(i)] = min(int64(took), spent[Serving])
		spent[Serving] -= spent[Locating+Stage(i)]
	}
	return spent
}
