package traffic

// Work is what a piece of work costs a processor, in units of about 0.1 ms (journal/overload-simulator.md).
type Work int64

const (
	// Call is a client's call at this node's API, even one that is turned away.
	Call Work = 1
	// Request is another node's on behalf of its client, with its part of the body that follows. A get makes two.
	Request Work = 4
)

const copyWork Work = 12

const savedCopies = 32

var leastCopies = [Classes]int{SpareCopy: 1, ThirdCopy: 4, LastCopy: 8}

// Processor shares out a processor that is short.
type Processor struct{ owed [Classes]int64 }

func (p *Processor) Serve(w Work) {
	for c := SpareCopy; c < Classes; c++ {
		p.owed[c] = min(p.owed[c]+int64(w)*weights[c], savedCopies*price())
	}
}

func price() int64 { return int64(copyWork) * weights[Client] }

func (p *Processor) Owes(c Class, underWay int) bool {
	return underWay < leastCopies[c] || p.owed[c] >= price()
}

func (p *Processor) Begin(c Class) { p.owed[c] = max(p.owed[c]-price(), 0) }
