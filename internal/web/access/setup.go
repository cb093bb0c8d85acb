package access

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/osfile"
)

// SetupName is the name under which the set-up token acts.
const SetupName = "setup"

const (
	setupFile   = datadir.SetupToken
	setupFormat = "v1 sha256 "
)

// WriteSetup makes token an admin's on the machine that owns a data folder, in
// place of any earlier set-up token. Only its hash is written. A machine that is
// running need not restart.
func WriteSetup(dataDir, token string) error {
	// The hash gives nothing away, and the folder is private. So the file may be read
	// by all, and works even if root writes it for a service that runs as another user.
	return osfile.Replace(filepath.Join(dataDir, setupFile), fmt.Appendf(nil, "%s%x\n", setupFormat, Digest(token)), 0o644)
}

// Setup returns the account of a data folder's set-up token, or nil if it has
// none or that one is revoked.
func (s *State) Setup(disk vfs.FS, dataDir string) (*Account, error) {
	f, err := disk.Open(disk.PathJoin(dataDir, setupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, 256))
	if err != nil {
		return nil, err
	}
	digits, known := strings.CutPrefix(strings.TrimSpace(string(text)), setupFormat)
	digest, err := hex.DecodeString(digits)
	if !known || err != nil || len(digest) != sha256.Size {
		return nil, fmt.Errorf("%s is damaged: make another with \"windsnap tokens setup\"", setupFile)
	}
	if slices.ContainsFunc(s.RevokedSetup, func(revoked []byte) bool { return bytes.Equal(revoked, digest) }) {
		return nil, nil
	}
	return &Account{Name: SetupName, Role: api.Admin, Token: digest}, nil
}

// DropRevokedSetup deletes a data folder's set-up token if that is revoked, so that no older state revives it.
func (s *State) DropRevokedSetup(disk vfs.FS, dataDir string) error {
	if account, err := s.Setup(disk, dataDir); account != nil || err != nil {
		return err
	}
	switch err := disk.Remove(disk.PathJoin(dataDir, setupFile)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return durable.SyncDir(disk, dataDir)
}
