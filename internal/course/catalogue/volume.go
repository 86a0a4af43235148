package catalogue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/ring"
	"driftwood/internal/wire"
)

const (
	// maxVolumeSize bounds a volume before it is compressed, and after.
	maxVolumeSize = 16 << 20
	// maxLoneSize does so for a volume with one drawer, which a single member has made.
	maxLoneSize = maxDrawerSize + 1<<10
	// minHead is the fewest bytes that a drawer takes in a volume.
	minHead = 10
)

// A volume is the drawers of some publishers. Equal volumes make equal blobs.
type volume map[ring.ID]drawer

func (v volume) authors() []ring.ID { return slices.Sorted(maps.Keys(v)) }

func (v volume) encode() []byte {
	var heads, texts, facts wire.Writer
	heads.Uvarint(uint64(len(v)))
	for _, author := range v.authors() {
		d := v[author]
		heads.U64(uint64(author))
		heads.Uvarint(uint64(len(d.texts)))
		heads.Uvarint(uint64(len(d.facts)))
		texts.Raw(d.texts)
		facts.Raw(d.facts)
	}
	var w wire.Writer
	w.Bytes(texts)
	w.Bytes(facts)
	w.Raw(heads)
	return w
}

func decodeVolume(text []byte) (volume, error) {
	heads := wire.NewReader(text)
	texts, facts := wire.NewReader(heads.Bytes()), wire.NewReader(heads.Bytes())
	length := func() int { return int(min(heads.Uvarint(), maxVolumeSize)) }
	v := volume{}
	for range heads.Count(len(text) / minHead) {
		author := ring.ID(heads.U64())
		v[author] = drawer{texts.Raw(length()), facts.Raw(length())}
	}
	if !heads.OK() || !texts.OK() || !facts.OK() {
		return nil, fmt.Errorf("%w: it is no volume of the catalogue", client.ErrMalformed)
	}
	return v, nil
}

func (n network) putVolume(ctx context.Context, v volume) (blob.Key, error) {
	text, level := v.encode(), zstd.SpeedDefault
	if len(text) >= volumeSize { // it is written seldom, and every newcomer waits for it
		level = zstd.SpeedBestCompression
	}
	compressor, _ := zstd.NewWriter(nil, // the options are valid
		zstd.WithEncoderLevel(level), zstd.WithWindowSize(volumeSize), zstd.WithSingleSegment(true), zstd.WithEncoderConcurrency(1))
	body := compressor.EncodeAll(text, nil)
	key := blob.KeyOf(body)
	return key, n.patient.Put(client.BeyondQuota(ctx), key, body) // or a full quota would keep a withdrawn course in searches
}

func (n network) getVolume(ctx context.Context, key blob.Key, limit int) (volume, error) {
	body, err := n.patient.Get(ctx, key, int64(limit))
	if err != nil {
		return nil, err
	}
	expander, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(uint64(limit))) // the options are valid
	defer expander.Close()
	text, err := expander.DecodeAll(body, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrMalformed, err)
	}
	return decodeVolume(text)
}

// A drawer's note begins with one of these.
const (
	volumeFollows = iota + 1
	keyFollows
)

// noteOf returns the text of a note with this member's drawer. One that does not fit is first put as a blob.
func (n network) noteOf(ctx context.Context, d drawer) ([]byte, error) {
	lone := volume{n.self: d}
	text := append([]byte{volumeFollows}, lone.encode()...)
	if len(text) <= blob.MaxNoteText {
		return text, nil
	}
	key, err := n.putVolume(ctx, lone)
	return append([]byte{keyFollows}, key[:]...), err
}

// readDrawer returns a volume with the drawer of a note's author. It is empty if the note has none, and never will.
func (n network) readDrawer(ctx context.Context, note blob.Key) (volume, error) {
	text, err := n.patient.ReadNote(ctx, note)
	var v volume
	switch {
	case len(text) == 1+len(note) && text[0] == keyFollows:
		v, err = n.getVolume(ctx, blob.Key(text[1:]), maxLoneSize)
	case len(text) > 0 && text[0] == volumeFollows:
		v, err = decodeVolume(text[1:])
	}
	if d, found := v[note.Author()]; found {
		return volume{note.Author(): d}, nil
	}
	for _, final := range []error{nil, client.ErrNotFound, client.ErrGone, client.ErrFreed, client.ErrGapAfterWriteOff, client.ErrTooLarge, client.ErrMalformed, client.ErrInvalid} {
		if errors.Is(err, final) {
			return volume{}, nil
		}
	}
	return nil, err
}
