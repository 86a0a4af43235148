package notary

import (
	"testing"

	"driftwood/internal/blob"
	"driftwood/internal/member"
)

func TestAProofTakesItsAuthorAndTwoOtherKeepers(t *testing.T) {
	issuer, all := member.NewIssuer(), member.Terms{Campus: "north", MayPublish: true, MayStore: true}
	author, one, two := Notary{issuer.Issue(all)}, Notary{issuer.Issue(all)}, Notary{issuer.Issue(all)}
	reader, foreigner := Notary{issuer.Issue(member.Terms{Campus: "north"})}, Notary{member.NewIssuer().Issue(all)}
	key, readers := blob.LabelFor("a").FirstKey(author.Self.ID), blob.LabelFor("a").FirstKey(reader.Self.ID)
	proof := func(key blob.Key, signers ...Notary) (proof string) {
		for _, signer := range signers {
			proof += signer.Sign(key)
		}
		return proof
	}
	sound := proof(key, author, one, two)
	if !reader.Verify(key, sound) {
		t.Error("a sound proof fails")
	}
	if reader.Verify(readers, proof(readers, reader, one, two)) {
		t.Error("its author may not publish")
	}
	for name, unsound := range map[string]string{
		"none":                 "",
		"one witness":          proof(key, author, one),
		"one witness twice":    proof(key, author, one, one),
		"its author's witness": proof(key, author, author, one),
		"a reader's witness":   proof(key, author, one, reader),
		"a foreigner's":        proof(key, author, one, foreigner),
		"another author":       proof(key, one, one, two),
		"another key's":        proof(key, author, one) + two.Sign(readers),
		"padding":              sound + "x",
	} {
		if reader.Verify(key, unsound) {
			t.Errorf("%s: it holds", name)
		}
	}
	if _, ok := author.Witness(key, one.Sign(key)+"x"); ok {
		t.Error("a padded signature would spoil the proof")
	}
}
