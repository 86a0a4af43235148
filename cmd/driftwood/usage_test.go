package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/localnet"
	"driftwood/internal/localnet/localtest"
)

func TestALecturerMeetsHerQuotaAndTheOperatorRaisesIt(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	lab := network.Nodes()[0]
	lecturer, err := network.Add(localtest.Context(t), localnet.Spec{Name: "lecturer", Campus: "north", NoStore: true})
	if err != nil {
		t.Fatal(err)
	}
	run := func(at *localnet.Node, code int, args ...string) localtest.Result {
		t.Helper()
		result := network.Program.Run(t, "", append(args, "--api", at.API)...)
		if result.Code != code {
			t.Fatalf("%q: %+v, want code %d", args, result, code)
		}
		return result
	}
	awaitOutput := func(at *localnet.Node, want string, args ...string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if got := strings.Join(strings.Fields(run(at, 0, args...).Stdout), " "); !regexp.MustCompile(want).MatchString(got) {
				return fmt.Errorf("%q prints %q, want %q", args, got, want)
			}
			return nil
		})
	}
	setQuota := func(args ...string) {
		t.Helper()
		run(lab, 0, append([]string{"authority", "quota", network.AuthorityDir()}, args...)...)
	}
	lecture := func(seed byte) string { return coursetest.Tree{"lecture": coursetest.Random(seed, 3e6)}.Write(t) }
	awaitOutput(lecturer, "in all 0 B of a quota of", "usage")
	network.Put(lab, nil)

	first := lecture(1)
	run(lecturer, 0, "publish", first, "--name", "exam", "--unlisted")
	awaitOutput(lecturer, "exam@"+lecturer.ID+" 3.. MB", "usage")
	setQuota("2MB")
	for _, node := range network.Nodes() {
		awaitOutput(node, "of a quota of 2.0 MB", "usage")
	}
	localtest.Eventually(t, func() error { // a lab that lacked its copy would still be under its share
		if where, err := lab.Client.Where(t.Context(), client.KeyOf(coursetest.Random(1, 3e6))); len(where.Holders) < 4 {
			return fmt.Errorf("the lecture is on %v: %v", where.Holders, err)
		}
		return nil
	})
	refusal := run(lecturer, 5, "publish", lecture(2), "--name", "tides")
	for _, want := range []string{"quota of 2.0 MB", "3.. MB in use", "driftwood authority quota DIR " + lecturer.ID} {
		if !regexp.MustCompile(want).MatchString(refusal.Stderr) {
			t.Errorf("the refusal lacks %q: %s", want, refusal.Stderr)
		}
	}
	run(lecturer, 0, "publish", first, "--name", "exam", "--title", "Resit") // which takes no new room
	run(lecturer, 0, "course", "withdraw", "exam", "--all")

	setQuota(lecturer.ID, "1GB")
	localtest.Eventually(t, func() error {
		_, err := lecturer.Client.Put(t.Context(), []byte("more"))
		return err
	})
	network.Kill(lab) // its orders and its tags outlast that
	if lab, err = network.Add(localtest.Context(t), lab.Spec); err != nil {
		t.Fatal(err)
	}
	awaitOutput(lab, lecturer.ID+" 3.. MB of a quota of 1.0 GB", "usage", "--all")

	if _, err := lab.Client.UsageByCourse(t.Context(), []byte("no warrant")); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("a lab that asks for other members' courses gets %v", err)
	}
	run(lab, 0, "authority", "revoke", network.AuthorityDir(), lecturer.ID)
	awaitOutput(lab, "exam@"+lecturer.ID+" 3.. MB", "authority", "courses", network.AuthorityDir())
	var all client.SpaceUsage
	if err := json.Unmarshal([]byte(run(lab, 0, "usage", "--all", "--json").Stdout), &all); err != nil || all.Publishers[0].ID != lecturer.ID || len(all.Publishers[0].Courses) > 0 {
		t.Errorf("the JSON is %+v: %v", all, err)
	}

	otherLabs := slices.DeleteFunc(network.Nodes(), func(n *localnet.Node) bool { return n == lab || n == lecturer })
	network.Kill(otherLabs[0]) // so that the sample is not exact, and every keeper is asked for names
	awaitOutput(lab, "exam@"+lecturer.ID, "authority", "courses", network.AuthorityDir(), "--retry", "1s")
}

func TestAQuotaIsASizeAndPerhapsAnID(t *testing.T) {
	const id = "3f9a1c5e7b2d8046"
	for words, want := range map[string]int64{
		"500GB": 500e9, id + " 2TiB": 2 << 40, "0": 0, id + " unlimited": 1<<63 - 1,
		id: -1, "1234567890123456": -1, "500 GB": -1, "-5GB": -1, "99EB": -1, "0000000000000000 1GB": -1, id + " 1GB 2GB": -1,
	} {
		quota, err := quotaCommand{Words: strings.Fields(words)}.parse()
		if (err != nil) != (want < 0) || err == nil && quota.Bytes != want {
			t.Errorf("%q is %+v: %v", words, quota, err)
		}
	}
}
