package names

import "testing"

func TestALinkFromTheAddressBarLosesItsPass(t *testing.T) {
	ref, err := ParseRef("http://127.0.0.1:4750/files/algebra~d8e1013c3be1e4ef/notes~d8e1013c3be1e4ef")
	if err != nil || ref.Name != algebra || ref.Path != "notes~d8e1013c3be1e4ef" {
		t.Errorf("%+v, %v", ref, err)
	}
}

func TestALinkToAnEditionsFolderPinsThatEdition(t *testing.T) {
	const id = "3-9f2c41d07ab5"
	const folder = "@editions/edition-" + id
	for text, want := range map[string][2]string{
		"http://lab:7470/dav/algebra/" + folder + "/a":                        {id, "a"},
		"http://lab:7470/files/algebra/%40editions/":                          {"", ""},
		"http://lab:7470/files/algebra/" + folder + "?edition=1-000000000000": {"1-000000000000", folder},
		"http://lab:7470/#/course/algebra/" + folder:                          {"", folder},
		"http://lab:7470/v1/files/algebra/" + folder:                          {"", folder},
		"algebra/" + folder:       {"", folder},
		"algebra/C#/course/tides": {"", "C#/course/tides"},
	} {
		if ref, err := ParseRef(text); err != nil || [2]string{ref.Edition, ref.Path} != want {
			t.Errorf("%s: %+v, %v", text, ref, err)
		}
	}
}
