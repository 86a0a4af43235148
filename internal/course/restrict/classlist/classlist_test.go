package classlist

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func utf16(text string) string {
	saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return saved
}

var sameClass = map[string]struct{ saved, column string }{
	"plain":                {saved: "ada\nemmy\nzoë\n"},
	"typed":                {saved: "# autumn\r\n  Ada \r\n\r\nEMMY\u00a0\r\nzoe\u0308\r\nada"},
	"an old Mac's":         {saved: "Students\rada\remmy\rzoë\r"},
	"with a mark":          {saved: "\uFEFF\"Username\"\n\"ada\"\n\"emmy\"\n\"zoë\"\n"},
	"empty columns":        {saved: "ada;;\nemmy;;\n;;\nzoë;;\n"},
	"Unicode text":         {saved: utf16("Name\tLogin ID\r\nLovelace, Ada\tada\r\nE. Noether\temmy\r\n\tzoë\r\n")},
	"German Excel":         {saved: "sep=;\nAlgebra, Gruppe 1;;\n\nName;Benutzername;Note\nLovelace, Ada;ada;1,0\nN\xf6ther;emmy;1,3\nZ;zoë;\n"},
	"a login and mail":     {saved: "#,Email address,Username\n1,a@example.edu,ada\n2,e@example.edu,emmy\n#,Email address,Username\n3,z@example.edu,\"=\"\"zoë\"\"\"\n"},
	"a gradebook":          {saved: "Student,ID,SIS Login ID\n    Points Possible,,\n\"Lovelace, Ada\",7,ada\n\"Noether,\nEmmy\",8,emmy\nZ,9,zoë\n"},
	"two rows of headings": {saved: "Student,,Result\nName,Login,Mark\nA,ada,1\nE,emmy,2\nZ,zoë,3\n"},
	"a failed formula":     {saved: "Group,Login\nA,ada\n#N/A,emmy\n# late, and added by hand\n#NV,zoë\n"},
	"comments":             {saved: "#autumn, group 1\nada\n#carl\nemmy\nzoë\n"},
	"headed Reader":        {saved: "Name,Reader\nAda,ada\nEmmy,emmy\nZ,zoë\n"},
	"by heading":           {"Who,Kürzel\nA,ada\nE,emmy\nZ,zoë\n", "kürzel"},
	"by number":            {"Lovelace,ada\nNoether,emmy\nZ,zoë\n", "2"},
	"number and header":    {"Email,Kürzel\nA,ada\nE,emmy\nZ,zoë\n", "2"},
}

func TestAClassIsTheSameHoweverItWasSaved(t *testing.T) {
	for name, c := range sameClass {
		if list, err := Parse([]byte(c.saved), c.column); err != nil || !slices.Equal(list.Readers, []string{"ada", "emmy", "zoë"}) {
			t.Errorf("%s: %+v, %v", name, list, err)
		}
	}
}

func TestNobodyIsDroppedInSilence(t *testing.T) {
	if list, err := Parse([]byte("ada\nuser\nNew York/emmy\n"), ""); err != nil || len(list.Readers) != 3 {
		t.Errorf("%+v, %v", list, err)
	}
	if list, err := Parse([]byte("Name,Login\nAda,ada\nEmmy,\n"), ""); err != nil || !slices.Equal(list.Skipped, []int{3}) {
		t.Errorf("%+v, %v", list, err)
	}
}

func TestWhatCouldBeMisreadIsRefusedWithItsCause(t *testing.T) {
	for saved, cause := range map[string]string{
		"":                                   "names nobody",
		"Username\n":                         "names nobody",
		"ada, emmy\n":                        "--column",
		"ada\nEmmy Noether\n":                "line 2",
		"Login,Username\na,b\n":              "both",
		"Name,Login\nLovelace, Ada,ada\n":    "more columns",
		"Login,Name\nada,\"Ada\nemmy,Emmy\n": "not closed",
		"```\nada\n```\n":                    "line 1",
		"Login\n1.23457E+11\n":               "as text",
		"Name,Login,Group\nAda,ada,A\nNoether, Emmy,emmy,\n": "line 3",
		"Name,Login\nADA,ada\n#DUPONT,jean\n":                "line 3",
		"ada\n#HIÁNYZIK\n":                                   "line 2",
		"ada\n#N/A\n":                                        "line 2",
		"Id,Login\n1,ada\n#002,emmy\n":                       "line 3",
		"Sam,Reader,sreader\nAda,Lovelace,ada\n":             "line 1",
		"Name,Login\nAda,ada\nLogin,Name\nemmy,Emmy\n":       "line 3",
		"ada\nzo\xeb\n":                                      "UTF-8",
		"PK\x03\x04\x00\x00":                                 "CSV",
		"1dc940ec46c42d10\n":                                 "reader-key",
		"Name,Login\nAda,#N/A\n":                             "no login name",
		"ada\n\"emmy\ncarl\n":                                "line 2",
	} {
		if list, err := Parse([]byte(saved), ""); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %+v, %v", saved, list, err)
		}
	}
}

func TestARowThatHasShiftedIsRefusedInATableWithNoHeadings(t *testing.T) {
	if list, err := Parse([]byte("Ada,ada\nNoether, Emmy,emmy\n"), "2"); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("%+v, %v", list, err)
	}
	if list, err := Parse([]byte("Sam,Reader,sreader\nAda,Lovelace,ada\n"), "3"); err == nil {
		t.Errorf("its first row is dropped: %+v", list)
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range sameClass {
		f.Add([]byte(c.saved), c.column)
	}
	f.Fuzz(func(t *testing.T, saved []byte, column string) {
		if list, err := Parse(saved, column); err == nil && (len(list.Readers) == 0 || slices.Contains(list.Readers, "")) {
			t.Errorf("%+v", list)
		}
	})
}
