package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An archive stays in the format of releases 0.1.0 and 0.2.0 while it may have a machine that runs one.
// The layout is the same. What differs is the records, of which those releases would drop parts.
const sharedFormat, formatVersion = 1, 2

// upgradeMark begins the command that raises the format. Earlier releases can't decode it, and so store nothing from then on.
const upgradeMark = 2

var errVersion = errors.New("written by a newer release")

func (s state) check() error {
	if s.Version < sharedFormat || s.Version > formatVersion {
		return fmt.Errorf("format version %d: %w", s.Version, errVersion)
	}
	return nil
}

func (c *command) encode() []byte {
	if c.Upgrade {
		return append([]byte{upgradeMark}, records.Marshal(c)...)
	}
	return records.Marshal(c)
}

func (c *command) decode(data []byte) error {
	if len(data) > 0 && data[0] == upgradeMark {
		data = data[1:]
	}
	return records.Unmarshal(data, c)
}

// Upgrade raises the archive to this release's format, which earlier releases refuse.
func (a *Archive) Upgrade(ctx context.Context) error {
	_, err := a.commit(ctx, &command{Upgrade: true})
	return err
}

// Upgraded reports whether no machine of an earlier release can use the archive any more.
func (a *Archive) Upgraded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.Version == formatVersion
}
