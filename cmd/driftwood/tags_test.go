package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/coursetest"
	"driftwood/internal/disk/journal"
	"driftwood/internal/disk/vfs"
	"driftwood/internal/localnet/localtest"
	"driftwood/internal/ring"
	"driftwood/internal/storage/keyset"
	"driftwood/internal/storage/wal"
	"driftwood/internal/tag"
	"driftwood/internal/wire"
)

// awaitTags reads the journals of a network of four, in which every node comes to hold every blob.
func awaitTags(t *testing.T, network *localtest.Network, when, body string, want tag.Set) {
	t.Helper()
	localtest.Eventually(t, func() error {
		for _, node := range network.Nodes() {
			got := tag.Nothing
			folder, _ := vfs.OS(node.DataDir())
			err := journal.Read(folder, "journal", func(record []byte) {
				var keys keyset.Keys
				var sets tag.Sets
				if r := wire.NewReader(record); r.U8() == wal.Tags {
					keys.Read(r)
					sets.Read(r)
				}
				for i, key := range keys {
					if key == blob.KeyOf([]byte(body)) {
						got = sets.At(i)
					}
				}
			})
			if got != want {
				return fmt.Errorf("%s, %s has %q with the tags %v, want %v (%v)", when, node.Name, body, got, want, err)
			}
		}
		return nil
	})
}

func TestEveryWayOfPublishingTagsItsBlobs(t *testing.T) {
	t.Parallel()
	network := localtest.Start(t, 4)
	owner, assistant := network.Nodes()[0], network.Nodes()[1]
	ownerID, _ := ring.ParseID(owner.ID)
	assistantID, _ := ring.ParseID(assistant.ID)
	edition := func(payer ring.ID, title string, stamp tag.Stamp) tag.Set {
		return tag.Of(payer, tag.Claim{Course: tag.Course{Owner: ownerID, Title: title}, Stamp: stamp})
	}
	run := func(args ...string) string {
		t.Helper()
		result := network.Program.Run(t, "", append(args, "--api", owner.API)...)
		if result.Code != 0 {
			t.Fatalf("%q: %+v", args, result)
		}
		return strings.TrimSpace(result.Stdout)
	}
	send := func(method, path, body string) (answer struct{ Key string }) {
		t.Helper()
		response, err := owner.Client.Do(t.Context(), method, path, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&answer)
		return answer
	}
	network.Put(owner, []byte("raw"))
	awaitTags(t, network, "after a put", "raw", tag.Of(ownerID, tag.Claim{}))

	dir := coursetest.Tree{"kept": []byte("kept"), "dropped": []byte("dropped")}.Write(t)
	first := run("publish", dir, "--name", "algebra")
	os.Remove(filepath.Join(dir, "dropped"))
	run("publish", dir, "--name", "algebra")
	run("check", "algebra")
	awaitTags(t, network, "after two editions", "kept", edition(ownerID, "algebra", 2))
	awaitTags(t, network, "after two editions", "dropped", edition(ownerID, "algebra", 1))
	run("course", "revert", "algebra", "1")
	awaitTags(t, network, "after a revert", "dropped", edition(ownerID, "algebra", 3))

	run("course", "share", "algebra", assistant.ID)
	if result := network.Program.Run(t, "", "publish", dir, "--name", "algebra", "--api", assistant.API); result.Code != 0 {
		t.Fatalf("%+v", result)
	}
	awaitTags(t, network, "after the assistant's edition", "kept", edition(ownerID, "algebra", 3).Merge(edition(assistantID, "algebra", 5)))

	send(http.MethodPut, "/v1/courses/tides", `{"key":"`+first+`"}`)
	both := edition(ownerID, "algebra", 3).Merge(edition(ownerID, "tides", 1))
	awaitTags(t, network, "after a second course has named it", "dropped", both)
	send(http.MethodPost, "/v1/files?course=tides", "uploaded")
	awaitTags(t, network, "after an upload for a course", "uploaded", edition(ownerID, "tides", 2))

	send(http.MethodPost, "/lfs/objects/batch", fmt.Sprintf(`{"operation":"upload","objects":[{"oid":%q,"size":7}]}`, client.KeyOf([]byte("dropped"))))
	awaitTags(t, network, "after a push that skipped its upload", "dropped", both.Merge(tag.Of(ownerID, tag.Claim{})))

	if _, err := owner.Client.Do(client.WithTag(t.Context(), "algebra/3"), http.MethodPost, "/v1/blobs", bytes.NewReader(nil)); client.StatusOf(err) != http.StatusBadRequest {
		t.Errorf("a put with a malformed tag: %v", err)
	}
}
