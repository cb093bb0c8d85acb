// Package backup keeps headquarters' backups in S3-compatible storage, and takes them on a schedule.
//
//	backups/TIME_FLEET_KEY   one backup: its parts' names, and the fleet's authority
//	parts/KEY/NAME           a run of the index, a pack, or six hours of a farm's trends
//
// Each object is encrypted, and read back once it is stored. Only a damaged one is stored again. A backup is stored after all its parts, so one that is
// cut short spoils nothing. FLEET is a digest of the authority, and KEY tells one passphrase from another.
package backup

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/scrypt"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/base/zstdbuf"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	backupsFolder = "backups/"
	timeLayout    = "20060102T150405.000Z"
	// transfers is how many parts cross at once.
	transfers = 4
)

// Bucket is where one fleet's backups are.
type Bucket struct {
	Store      Store
	Passphrase string
	Every      time.Duration

	// sound has the sizes of the parts that tries since the last backup have read back. It may be nil.
	sound map[string]int64
}

// Open reads a file of settings.Bucket, and calls nobody.
func Open(file string) (*Bucket, error) {
	set, err := settings.LoadBucket(file)
	if err != nil {
		return nil, err
	}
	store, err := newS3(set)
	return &Bucket{Store: store, Passphrase: set.Passphrase, Every: time.Duration(set.EveryMinutes * float64(time.Minute))}, err
}

// label is what a backup's name says.
type label struct {
	at         time.Time
	fleet, key string
	stored     time.Time // By the bucket's clock. The name lacks it.
}

func (l label) name() string {
	return backupsFolder + strings.Join([]string{l.at.UTC().Format(timeLayout), l.fleet, l.key}, "_")
}

// contents is a backup's own object.
type contents struct {
	Parts  archive.Parts
	Trends []store.Part `cbor:",omitempty"`
	// Authority and AuthorityKey let a machine at another site be trusted by the farms.
	Authority, AuthorityKey []byte
	// Sizes has those of the parts' objects, in the order of names. Release 0.4.0 stored neither these nor the Site.
	Sizes []int64 `cbor:",omitempty"`
	Site  site    `cbor:",omitzero"`
}

func (c *contents) names() []archive.PartName { return append(c.Parts.Names(), namesOf(c.Trends)...) }

// labels lists the backups, oldest first.
func (b *Bucket) labels(ctx context.Context) (labels []label, err error) {
	stored, err := b.Store.List(ctx, backupsFolder)
	if err != nil {
		return nil, fmt.Errorf("list the backups: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		fields := strings.Split(name, "_")
		if at, err := time.Parse(timeLayout, fields[0]); err == nil && len(fields) == 3 {
			labels = append(labels, label{at, fields[1], fields[2], stored[name].Stored})
		}
	}
	return labels, nil
}

// safe is a Store under one passphrase.
type safe struct {
	store  Store
	cipher cipher.AEAD
	namer  []byte
	key    string // As in a label.
}

func (b *Bucket) safeOf(fleet string) *safe {
	keys := must.Get(scrypt.Key([]byte(b.Passphrase), []byte("windsnap backup "+fleet), 1<<15, 8, 1, 68))
	return &safe{b.Store, must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(keys[:32])))), keys[32:64], hex.EncodeToString(keys[64:])}
}

func (s *safe) partsFolder() string { return "parts/" + s.key + "/" }

// fileOf hides a part's name, against which a guess at its content could be checked.
func (s *safe) fileOf(part archive.PartName) string {
	mac := hmac.New(sha256.New, s.namer)
	mac.Write(part[:])
	return hex.EncodeToString(mac.Sum(nil)[:len(part)])
}

// put binds the object to its name, so that none can pass for another. It returns the object's size, once it has read that back.
func (s *safe) put(ctx context.Context, name string, data []byte) (int64, error) {
	sealed := s.cipher.Seal(nil, nil, zstdbuf.Encode(nil, data), []byte(name))
	if err := s.store.Put(ctx, name, sealed); err != nil {
		return 0, fmt.Errorf("store %s: %w", name, err)
	}
	back, err := s.store.Get(ctx, name)
	if err == nil && !bytes.Equal(back, sealed) {
		err = errors.Join(errors.New("the bucket gives other bytes than it was sent"), s.store.Delete(ctx, name))
	}
	if err != nil {
		return 0, fmt.Errorf("read back %s: %w", name, err)
	}
	return int64(len(sealed)), nil
}

// get returns archive.ErrDamaged for an object that is missing or changed.
func (s *safe) get(ctx context.Context, name string) ([]byte, error) {
	sealed, err := s.store.Get(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	packed, err := s.cipher.Open(nil, nil, sealed, []byte(name))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, archive.ErrDamaged)
	}
	return zstdbuf.Decode(nil, packed)
}

var errUnreadable = errors.New("is damaged")

func (s *safe) read(ctx context.Context, l label) (c contents, err error) {
	data, err := s.get(ctx, l.name())
	if errors.Is(err, archive.ErrDamaged) {
		return c, fmt.Errorf("the backup of %s %w", l.at.Format(time.RFC3339), errUnreadable)
	} else if err != nil {
		return c, err
	}
	return c, records.Unmarshal(data, &c)
}
