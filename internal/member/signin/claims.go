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

// find returns a claim. A name with dots that is no claim's is a path, such as realm_access.roles, whose steps may have dots too.
func (c claims) find(name string) any {
	if value, exists := c[name]; exists {
		return value
	}
	for at := range len(name) {
		if within, isObject := c[name[:at]].(map[string]any); isObject && name[at] == '.' {
			if value := claims(within).find(name[at+1:]); value != nil {
				return value
			}
		}
	}
	return nil
}

// values returns a claim as a list of texts. An address that the provider calls unverified is only what somebody has typed, and counts for nothing.
func (c claims) values(name string) (texts []string) {
	if c.isUnverified(name) {
		return nil
	}
	value := c.find(name)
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

func (c claims) isUnverified(name string) bool {
	return name == "email" && slices.Contains(c.values("email_verified"), "false")
}

// under returns these claims with others laid over them. A null hides nothing.
func (c claims) under(others claims) claims {
	all := claims{}
	maps.Copy(all, others)
	for name, value := range c {
		if all[name] == nil {
			all[name] = value
		}
	}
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

// leaveEmailOpen reports whether the settings rest on an address of which these claims do not say whether it is verified.
func (c claims) leaveEmailOpen(s Settings) bool {
	return (s.NameClaim == "email" || s.Require["email"] != nil) && c["email_verified"] == nil
}

func (c claims) name(s Settings) string {
	tried := usualNames
	if s.NameClaim != "" {
		tried = []string{s.NameClaim}
	}
	for _, claim := range tried {
		if names := c.values(claim); len(names) > 0 && isName(names[0]) {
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
		return "", Refusal(fmt.Sprintf("the provider gives no login name for this account (it says %.300s): ask the network's operator to check --name-claim and --scopes", c.inWords(s.NameClaim, nil)))
	}
	for _, claim := range slices.Sorted(maps.Keys(s.Require)) {
		has, wanted := c.values(claim), s.Require[claim]
		if !slices.ContainsFunc(has, func(value string) bool { return slices.Contains(wanted, value) }) {
			return "", Refusal(fmt.Sprintf("the account %s may not join, since its %s is not %s (the provider says %.300s): sign in with another account, in a private window or after signing out there, or ask the network's operator",
				name, claim, strings.Join(wanted, " or "), c.inWords(claim, wanted)))
		}
	}
	return name, nil
}

// inWords tells what the provider has said of a claim, and why that does not count if it seems to.
func (c claims) inWords(claim string, wanted []string) string {
	values := c.values(claim)
	elsewhere, _ := c["_claim_names"].(map[string]any)
	said := strings.Trim(fmt.Sprintf("%q", values), "[]")
	parts := strings.FieldsFunc(strings.Join(values, " "), func(r rune) bool { return strings.ContainsRune(" ;,", r) })
	switch {
	case c.isUnverified(claim):
		return "that the address is not verified"
	case len(values) == 0 && elsewhere[claim] != nil:
		return "that there are too many to list, so it must be set to send only those that matter"
	case len(values) == 0:
		return "nothing of it"
	case slices.ContainsFunc(parts, func(part string) bool { return slices.Contains(wanted, part) }): // to split it would admit a "former student"
		return fmt.Sprintf("%.200s as one text, where it must be set to send a list", said)
	}
	return said
}
