package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An archive stays in an earlier release's format while it may have a machine that runs that. The layouts are the same.
// What differs is the records, of which an earlier release would drop parts.
const (
	firstFormat   = 1
	peersFormat   = 3 // That of records.OldestPeer.
	formatVersion = 4
)

var errVersion = errors.New("written by a newer release")

func (s state) check() error {
	if s.Version < firstFormat || s.Version > formatVersion {
		return fmt.Errorf("format version %d: %w", s.Version, errVersion)
	}
	return nil
}

// encode begins an upgrade with its format. Earlier releases can't decode that, and so store nothing from then on.
func (c *command) encode() []byte {
	if c.Upgrade != 0 {
		return append([]byte{c.Upgrade}, records.Marshal(c)...)
	}
	return records.Marshal(c)
}

func (c *command) decode(data []byte) error {
	if len(data) > 0 && firstFormat < data[0] && data[0] <= formatVersion {
		c.Upgrade, data = data[0], data[1:]
	}
	return records.Unmarshal(data, c)
}

// Upgrade raises the archive to this release's format, which earlier releases refuse.
func (a *Archive) Upgrade(ctx context.Context) error {
	_, err := a.commit(ctx, &command{Upgrade: formatVersion})
	return err
}

// Upgraded reports whether no machine of an earlier release can use the archive any more.
func (a *Archive) Upgraded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.Version == formatVersion
}

// Outdated reports whether even a release that can't work beside this one could still use the archive.
func (a *Archive) Outdated() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.Version < peersFormat
}
