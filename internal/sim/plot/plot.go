// Package plot draws small line charts, side by side, as SVG.
package plot

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// Panel is one chart. Its x axis is logarithmic, with a tick at each point; its y axis starts at zero.
type Panel struct {
	Title, XLabel string
	Series        []Series
}

// Series is one line, with its points in order of X.
type Series struct {
	Name   string
	Points []Point
}

// Point has a positive X.
type Point struct{ X, Y float64 }

// A panel's layout, in pixels.
const (
	width, height = 380, 320
	left, right   = 52, 356
	top, bottom   = 68, 276
	legendColumns = 3
)

// colours can be told apart by the colour-blind (Okabe and Ito).
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999", "#b5a800"}

// SVG draws the panels in a row.
func SVG(panels ...Panel) string {
	var c canvas
	c.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11">`, width*len(panels), height)
	c.add(`<rect width="100%%" height="100%%" fill="white"/>`)
	for i, p := range panels {
		c.add(`<g transform="translate(%d)">`, i*width)
		c.panel(p)
		c.add(`</g>`)
	}
	c.add(`</svg>`)
	return c.String()
}

type canvas struct{ strings.Builder }

func (c *canvas) add(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *canvas) text(x, y float64, attributes, words string) {
	c.add(`<text x="%.0f" y="%.0f" %s>%s</text>`, x, y, attributes, html.EscapeString(words))
}

func (c *canvas) panel(p Panel) {
	c.text(left, 16, `font-size="13" font-weight="bold"`, p.Title)
	c.text((left+right)/2, bottom+34, `text-anchor="middle"`, p.XLabel)
	var xs []float64
	highest := math.SmallestNonzeroFloat32
	for _, s := range p.Series {
		for _, point := range s.Points {
			xs, highest = append(xs, point.X), max(highest, point.Y)
		}
	}
	slices.Sort(xs)
	if xs = slices.Compact(xs); len(xs) < 2 {
		return
	}
	step := tickStep(highest)
	ticks := math.Ceil(highest / step)
	x := func(v float64) float64 { return left + (right-left)*math.Log(v/xs[0])/math.Log(xs[len(xs)-1]/xs[0]) }
	y := func(v float64) float64 { return bottom - (bottom-top)*v/(ticks*step) }
	for tick := 0.0; tick <= ticks; tick++ {
		c.add(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, left, y(tick*step), right)
		c.text(left-6, y(tick*step)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", tick*step))
	}
	for _, v := range xs {
		c.text(x(v), bottom+16, `text-anchor="middle"`, fmt.Sprintf("%.6g", v))
	}
	for i, s := range p.Series {
		colour := colours[i%len(colours)]
		c.text(float64(left+i%legendColumns*(right-left)/legendColumns), float64(32+i/legendColumns*13), `fill="`+colour+`"`, s.Name)
		var line []string
		for _, point := range s.Points {
			line = append(line, fmt.Sprintf("%.1f,%.1f", x(point.X), y(point.Y)))
			c.add(`<circle cx="%.1f" cy="%.1f" r="2.5" fill="%s"/>`, x(point.X), y(point.Y), colour)
		}
		c.add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, strings.Join(line, " "), colour)
	}
}

// tickStep is the round number that cuts an axis into six parts at most.
func tickStep(highest float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(highest/6)))
	for _, multiple := range []float64{1, 2, 5} {
		if unit*multiple*6 >= highest {
			return unit * multiple
		}
	}
	return unit * 10
}
