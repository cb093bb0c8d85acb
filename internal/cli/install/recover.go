package install

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/osfile"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
)

// Source is what is left of a headquarters.
type Source struct {
	// From and Before are as for backup.Restore.
	From   string
	Before time.Time
	// Signer is a copy of the authority's key, which a backup in a folder lacks.
	Signer string
}

// Recover makes this the first machine of a headquarters that goes on from a backup, at any address. It revokes the earlier
// machines, so that no farm goes back to one. With archive.ErrDamaged it has succeeded, but for some samples.
func Recover(ctx context.Context, m Machine, source Source) (Result, backup.Restored, error) {
	var restored backup.Restored
	authority, bucketFile, err := source.open()
	if err == nil {
		err = m.prepareForRestore() // A restore that was cut short goes on. Any other archive is refused below.
	}
	if err != nil {
		return Result{}, restored, err
	}
	dir := filepath.Join(m.Data, datadir.Archive)
	if err := archive.UnfinishRestore(durable.Private, dir); err != nil { // The machine has no certificate, so that was cut short too.
		return Result{}, restored, err
	}
	restored, damage := backup.Restore(ctx, durable.Private, source.From, source.Before, dir)
	if damage != nil && !errors.Is(damage, archive.ErrDamaged) {
		return Result{}, restored, damage
	}
	if bucketFile != nil {
		authority, m.backup = restored.Authority, filepath.Join(m.Data, datadir.Credentials, "backup.toml")
		if err := osfile.Replace(m.backup, bucketFile, 0o600); err != nil {
			return Result{}, restored, err
		}
	}
	revoked, err := revokeHeadquarters(dir, m.Name)
	if err != nil {
		return Result{}, restored, err
	}
	result, err := m.found(authority, revoked)
	if err != nil {
		return result, restored, err
	}
	return result, restored, damage
}

// open returns the authority of a backup in a folder, or else the file that names a bucket.
func (s *Source) open() (authority *trust.Authority, bucketFile []byte, err error) {
	switch info, err := os.Stat(s.From); {
	case err != nil:
		return nil, nil, err
	case info.IsDir() != (s.Signer != ""):
		return nil, nil, errors.New("--signer must name a copy of credentials/signer.pem for a backup in a folder, and only for that")
	case info.IsDir():
		authority, err = trust.ReadAuthority(s.Signer)
		return authority, nil, err
	}
	bucketFile, err = os.ReadFile(s.From)
	return nil, bucketFile, err
}

// revokeHeadquarters returns a restored archive's revocations, with one for each headquarters machine that it knows, and for one more name.
func revokeHeadquarters(dir, self string) ([]trust.Revocation, error) {
	var encoded []byte
	var decodeErr error
	ids := []trust.Identity{{Role: trust.HQ, Name: self}}
	if err := errors.Join(
		archive.ScanStopped(durable.Private, dir, index.Access.Range(), func(_, value []byte) bool {
			decodeErr = records.Unmarshal(value, &encoded)
			return false
		}),
		archive.ScanStopped(durable.Private, dir, index.Machines.Range(), func(key, _ []byte) bool {
			ids = append(ids, trust.Identity{Role: trust.HQ, Name: string(key[1:])})
			return true
		}),
	); err != nil || decodeErr != nil {
		return nil, errors.Join(err, decodeErr)
	}
	state, err := access.Decode(encoded)
	if err != nil {
		return nil, err
	}
	for _, holder := range state.Holders {
		if holder.Role == trust.HQ {
			ids = append(ids, holder.Identity)
		}
	}
	for _, id := range ids {
		state.Revoke(id, sample.Now())
	}
	return state.Revoked, nil
}
