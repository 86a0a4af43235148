package signin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// maxName is the longest subject that OpenID Connect allows.
const maxName = 255

// usualNames are tried in turn if the operator has named no claim.
var usualNames = []string{"preferred_username", "email", "sub"}

// claims are what a provider says of a person.
type claims map[string]any

// values returns a claim as a list of texts. A name with dots that is no claim's is a path, such as realm_access.roles.
func (c claims) values(name string) (texts []string) {
	value, exists := c[name]
	if outer, inner, isPath := strings.Cut(name, "."); !exists && isPath {
		within, _ := c[outer].(map[string]any)
		return claims(within).values(inner)
	}
	list, isList := value.([]any)
	if !isList {
		list = []any{value}
	}
	for _, item := range list {
		switch item := item.(type) {
		case string:
			texts = append(texts, item)
		case bool:
			texts = append(texts, strconv.FormatBool(item))
		case float64:
			texts = append(texts, strconv.FormatFloat(item, 'f', -1, 64))
		}
	}
	return texts
}

// under returns these claims with others laid over them.
func (c claims) under(others claims) claims {
	all := claims{}
	maps.Copy(all, c)
	maps.Copy(all, others)
	return all
}

// suffice reports whether they include every claim that the settings speak of, and a name that people would know.
func (c claims) suffice(s Settings) bool {
	for claim := range s.Require {
		if c.values(claim) == nil {
			return false
		}
	}
	name := c.name(s)
	return name != "" && name != c["sub"]
}

func (c claims) name(s Settings) string {
	tried := usualNames
	if s.NameClaim != "" {
		tried = []string{s.NameClaim}
	}
	for _, claim := range tried {
		names := c.values(claim)
		isUnverified := claim == "email" && slices.Contains(c.values("email_verified"), "false")
		if len(names) > 0 && !isUnverified && isName(names[0]) {
			return names[0]
		}
	}
	return ""
}

func isName(text string) bool {
	return text != "" && len(text) <= maxName && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) })
}

// admit returns the person's name, if the settings admit them.
func (c claims) admit(s Settings) (string, error) {
	name := c.name(s)
	if name == "" {
		return "", Refusal("the provider gives no login name for this account: ask the network's operator to check --name-claim and --scopes")
	}
	for _, claim := range slices.Sorted(maps.Keys(s.Require)) {
		has, wanted := c.values(claim), s.Require[claim]
		if !slices.ContainsFunc(has, func(value string) bool { return slices.Contains(wanted, value) }) {
			return "", Refusal(fmt.Sprintf("the account %s may not join, since its %s is not %s (the provider says %.200s): sign in with another account, or ask the network's operator",
				name, claim, strings.Join(wanted, " or "), inWords(has)))
		}
	}
	return name, nil
}

func inWords(values []string) string {
	if len(values) == 0 {
		return "nothing of it"
	}
	return strings.Trim(fmt.Sprintf("%q", values), "[]")
}
