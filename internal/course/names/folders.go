package names

import "strings"

// At the gateways for other programs, each edition of a name has a folder of its own: NAME/@editions/edition-ID/.
const (
	EditionsFolder = "@editions"
	EditionPrefix  = EditionsFolder + "/edition-"
)

// EditionIn splits a path that lies in an edition's folder into the edition's ID and the rest.
func EditionIn(at string) (id, rest string, isInEdition bool) {
	at, isInEdition = strings.CutPrefix(at, EditionPrefix)
	id, rest, _ = strings.Cut(at, "/")
	return id, rest, isInEdition && IsID(id)
}

// throughEditions reads the path of a link to such a gateway as the gateway does.
func (r Ref) throughEditions() Ref {
	if id, rest, isInEdition := EditionIn(r.Path); isInEdition {
		r.Edition, r.Path = id, rest
	} else if r.Path == EditionsFolder {
		r.Path = ""
	}
	return r
}
