package publish

import (
	"fmt"
	"maps"
	"slices"

	"driftwood/client"
	"driftwood/internal/blob"
	"driftwood/internal/course/manifest"
)

// With Options.Secret every blob is encrypted, and an ordinary folder lists the ciphertexts. So whatever
// walks trees to tag, check or follow them reaches every one, and needs no secret.

const (
	// flatIndex is the most ciphertexts in one folder. More go into 256, so that a small change rewrites little.
	flatIndex = 256
	// encryptedLine is the most that an entry takes in an encrypted folder's manifest, besides its name.
	encryptedLine = 200
)

// secretFor returns nothing unless the publication is encrypted.
func (p *publication) secretFor(body []byte) (secret manifest.Secret, plainSum blob.Key) {
	if p.options.Secret == nil {
		return "", blob.Key{}
	}
	plainSum = blob.KeyOf(body)
	return manifest.SecretFor(p.options.Secret, plainSum), plainSum
}

// index adds the folder of all ciphertexts so far. From then on nothing is encrypted.
func (p *publication) index() (manifest.Entry, error) {
	sizes := p.ciphertexts
	p.options.Secret, p.ciphertexts, p.path = nil, nil, ""
	keys := slices.SortedFunc(maps.Keys(sizes), blob.Key.Compare)
	folderOf := func(keys []blob.Key) (manifest.Entry, error) {
		folder := make(manifest.Folder, len(keys))
		for i, key := range keys {
			folder[i] = manifest.Entry{Name: fmt.Sprintf("%06d", i), Kind: manifest.KindFile, Key: key, Sum: key, Size: sizes[key]}
		}
		entry, _, err := p.folder(folder, 0)
		return entry, err
	}
	if len(keys) <= flatIndex {
		return folderOf(keys)
	}
	var shards manifest.Folder
	for len(keys) > 0 {
		first, end := keys[0][0], 1
		for end < len(keys) && keys[end][0] == first {
			end++
		}
		shard, err := folderOf(keys[:end])
		if err != nil {
			return shard, err
		}
		shard.Name = fmt.Sprintf("%02x", first)
		shards, keys = append(shards, shard), keys[end:]
	}
	entry, _, err := p.folder(shards, 0)
	return entry, err
}

var errLargeFolder = fmt.Errorf("%w: a folder of a restricted course may have about 18,000 entries: divide it, or publish an archive of it", client.ErrTooLarge)

// checkEncryptable refuses a folder whose manifest could be too large to be a file of the index.
func (i item) checkEncryptable() error {
	size := encryptedLine
	for _, inner := range i.items {
		if err := inner.checkEncryptable(); err != nil {
			return err
		}
		size += encryptedLine + len(inner.name())
	}
	if size > manifest.MaxPartSize {
		return at(i.path, errLargeFolder)
	}
	return nil
}
