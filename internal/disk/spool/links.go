package spool

import "driftwood/internal/blob"

// Links are those of a whole body.
func (o *Outline) Links() blob.Links {
	links := make(blob.Links, 0, 2*len(o.links))
	for i, link := range o.links {
		links = append(links, link, o.middles[i])
	}
	return links[:blob.Steps(o.size)]
}

// Proof is that of a whole body.
func (o *Outline) Proof() blob.Proof { return o.Links().Proof() }
