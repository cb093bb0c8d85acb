package restore

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
)

// A disk image looks like a restart, until a farm shows a change of the accounts that the image lacks.
// A farm's word isn't enough for that, so headquarters seals each change with a key that no farm has.

// SealKey returns the archive's key. If there is none, it adds one to the batch.
func SealKey(from index.Reader, b *archive.Batch) (string, error) {
	stored, err := index.Get[string](from, index.Seals.Key())
	if err != nil {
		return "", err
	}
	if stored.Value != nil {
		return *stored.Value, nil
	}
	key := rand.Text()
	b.If = append(b.If, stored.Unchanged())
	index.Set(b, stored.Key, key)
	return key, nil
}

func proof(key string, at sample.Time, content []byte) []byte {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write(index.Seals.Key(uint64(at)))
	mac.Write(content)
	return mac.Sum(nil)
}

// Seal returns a changed access state with its seal, and adds to a batch that headquarters has that change.
func Seal(from index.Reader, b *archive.Batch, encoded []byte) ([]byte, error) {
	state, err := access.Decode(encoded)
	if err != nil {
		return nil, err
	}
	_, err = seal(from, b, state)
	return state.Encode(), err
}

func seal(from index.Reader, b *archive.Batch, state *access.State) (key string, err error) {
	if key, err = SealKey(from, b); err != nil {
		return "", err
	}
	at := max(sample.Now(), state.Seal.At+1, state.Doubted+1)
	state.Seal = access.Seal{At: at, Proof: proof(key, at, nil)}
	index.Set(b, index.Seals.Key(uint64(at)), true)
	return key, nil
}

// isOwn reports whether headquarters has made a seal, for some content.
func isOwn(from index.Reader, seal access.Seal, content []byte) (bool, error) {
	key, err := index.Get[string](from, index.Seals.Key())
	return key.Value != nil && hmac.Equal(seal.Proof, proof(*key.Value, seal.At, content)), err
}

// isLostChange reports whether a seal is headquarters' own, and of a change that it no longer has.
func isLostChange(from index.Reader, seal access.Seal) (bool, error) {
	if ok, err := isOwn(from, seal, nil); !ok {
		return false, err
	}
	return lacksChange(from, seal.At)
}

func lacksChange(from index.Reader, at sample.Time) (bool, error) {
	known, err := index.Get[bool](from, index.Seals.Key(uint64(at)))
	return known.Value == nil && err == nil, err
}
