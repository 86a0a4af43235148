package pull

import "slices"

// An Opener decrypts one stream's datagrams, and may run beside the reader's methods. The zero Opener fits none.
type Opener struct {
	stream uint32
	sealer sealer
}

// Opened is datagrams of which the first few are decrypted.
type Opened struct {
	datagrams   []byte
	size, count int
}

func streamOf(datagram []byte) uint32 {
	h, _ := parseHeader(datagram)
	return h.stream
}

// Lane is the same for all datagrams of a stream, and spreads streams evenly. They must reach the reader in order.
func Lane(datagram []byte) uint32 {
	const golden = 0x9e3779b9
	return streamOf(datagram) * golden >> 24
}

// Opener returns that of a datagram's stream.
func (r *Reader) Opener(datagram []byte) Opener {
	if s := r.streams[streamOf(datagram)]; s != nil {
		return Opener{s.id, s.sealer}
	}
	return Opener{}
}

// Fits reports whether a datagram is of the opener's stream.
func (o *Opener) Fits(datagram []byte) bool {
	return o.stream != 0 && streamOf(datagram) == o.stream
}

// Open decrypts datagrams in place, up to the first that is not its stream's own.
func (o *Opener) Open(datagrams []byte, size int) Opened {
	opened := Opened{datagrams: datagrams, size: size}
	for datagram := range slices.Chunk(datagrams, size) {
		if !o.Fits(datagram) {
			break
		}
		_, ok := o.sealer.open(datagram[headerSize:], datagram, headerSize)
		if !ok {
			break
		}
		opened.count++
	}
	return opened
}
