package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"driftwood/internal/localnet/localtest"
)

func TestAFlagConfirmsOnlyWhenItIsTrue(t *testing.T) {
	for _, line := range []string{
		"authority vouch DIR --no-disk-was-restored=false",
		"authority vouch DIR --no-disk-was-restored=no --standing",
		"authority vouch DIR --no-disk-was-restored --no-disk-was-restored=0",
		"authority vouch DIR --withdraw=false",
		"authority reopen DIR --not-restored=false",
	} {
		err := run(t.Context(), strings.Fields(strings.Replace(line, "DIR", t.TempDir(), 1)))
		if exitCodeOf(err) != exitUsage || !strings.Contains(err.Error(), "is false") {
			t.Errorf("driftwood %s: got %v, want a refusal of the flag", line, err)
		}
	}
}

func TestNothingIsSignedOverAFileThatCannotBeRead(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 3)
	dir, api := network.AuthorityDir(), network.Nodes()[0].API
	writeOff := []string{"authority", "write-off", dir, "--api", api, "--they-are-gone", "0000000000000001"}
	vouch := []string{"authority", "vouch", dir, "--api", api, "--no-disk-was-restored"}
	stand := append(slices.Clone(vouch), "--standing")
	signed := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(dir, "orders", pattern))
		return paths
	}
	network.Put(network.Nodes()[0], []byte("the network is up"))
	succeed(t, network.Program, "", writeOff...)
	before := signed("*")

	for path, commands := range map[string][][]string{signed("write-off-*")[0]: {vouch, stand, writeOff}, filepath.Join(dir, "members.log"): {writeOff}} {
		for fault, cause := range map[string]func() error{
			"damaged":    func() error { return os.WriteFile(path, []byte("rot"), 0o600) },
			"unreadable": func() error { return os.Mkdir(path, 0o700) }, // even by root
		} {
			sound := filepath.Join(t.TempDir(), "sound")
			if err := errors.Join(os.Rename(path, sound), cause()); err != nil {
				t.Fatal(err)
			}
			for _, command := range commands {
				if got := network.Program.Run(t, "", command...); got.Code == 0 || !strings.Contains(got.Stderr, path) {
					t.Errorf("%s is %s, and driftwood %v gave %+v", path, fault, command, got)
				}
			}
			if err := errors.Join(os.Remove(path), os.Rename(sound, path)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if after := signed("*"); !slices.Equal(after, before) {
		t.Errorf("the orders were %v, and are now %v", before, after)
	}
	succeed(t, network.Program, "", stand...)
}
