package manifest

import (
	"encoding/base64"
	"fmt"
	"strings"

	"driftwood/internal/blob"
)

const (
	fileHeader = "driftwood file 1\n"
	listHeader = "driftwood list 1\n"
)

// proofText is shorter than hex, and a lecture cannot start before its manifest has come.
var proofText = base64.RawURLEncoding

// Part is a stretch of a file. Key names the bytes themselves, or a List of them.
type Part struct {
	Key    blob.Key
	Size   int64
	IsList bool
	// Proof lets some of a part be checked without the rest. Manifests that were written by v0.3.1 have none.
	Proof  blob.Proof
	Secret Secret
}

// List is a run of parts. As a manifest of its own it holds no further lists, so a file of any size
// is two levels deep at most.
type List []Part

// File is the manifest of a file that was cut into parts.
type File struct {
	// Sum is what the publisher says that sha256sum prints. Only reading every part proves it.
	Sum   blob.Key
	Parts List
}

// Size is the number of bytes that the parts make together.
func (parts List) Size() (size int64) {
	for _, part := range parts {
		size += part.Size
	}
	return size
}

// Encode returns the blob for a list.
func (parts List) Encode() []byte { return parts.appendTo([]byte(listHeader)) }

// Encode returns the blob for a file.
func (f File) Encode() []byte {
	return f.Parts.appendTo(fmt.Appendf(nil, "%ssha256 %s\n", fileHeader, f.Sum))
}

func (parts List) appendTo(body []byte) []byte {
	for _, part := range parts {
		kind := "part"
		if part.IsList {
			kind = "list"
		}
		body = fmt.Appendf(body, "%s %s %d", kind, keyField(part.Key, part.Secret), part.Size)
		if part.Proof != (blob.Proof{}) {
			body = proofText.AppendEncode(append(body, ' '), part.Proof[:])
		}
		body = append(body, '\n')
	}
	return body
}

// ParseFile reads what File.Encode wrote.
func ParseFile(body []byte) (File, error) {
	var file File
	var parts partsParser
	first := true
	err := eachLine(body, fileHeader, MaxPartsSize, func(l *line) {
		if !first {
			parts.add(l)
			return
		}
		first = false
		l.require(l.field() == "sha256", "want the file's sha256 first")
		file.Sum = l.key(l.rest)
	})
	file.Parts, err = parts.finish(err)
	return file, err
}

// ParseList reads what List.Encode wrote.
func ParseList(body []byte) (List, error) {
	var parts partsParser
	return parts.finish(eachLine(body, listHeader, MaxPartsSize, func(l *line) {
		l.require(!parts.add(l).IsList, "a list may not hold lists")
	}))
}

type partsParser struct {
	parts List
	size  int64
}

func (p *partsParser) add(l *line) Part {
	kind := l.field()
	part := Part{IsList: kind == "list"}
	part.Key, part.Secret = l.keyAndSecret(l.field())
	size, proof, hasProof := strings.Cut(l.rest, " ")
	part.Size = l.number(size, maxTotal-p.size)
	if hasProof {
		sum, _ := proofText.DecodeString(proof)
		copy(part.Proof[:], sum)
		l.require(!part.IsList && part.Proof != blob.Proof{} && proofText.EncodeToString(part.Proof[:]) == proof, "bad proof")
	}
	l.require(part.IsList || kind == "part", "unknown kind")
	l.require(part.IsList || part.Size <= MaxPartSize, "part too large")
	l.require(part.Size > 0, "empty part")
	p.parts, p.size = append(p.parts, part), p.size+part.Size
	return part
}

func (p *partsParser) finish(err error) (List, error) {
	if err != nil {
		return nil, err
	}
	if len(p.parts) == 0 {
		return nil, Malformed("no parts")
	}
	return p.parts, nil
}
