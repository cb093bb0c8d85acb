package trust

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/windsnap/windsnap/internal/base/datadir"
)

// Revocation ends every certificate of one name whose Serial is below a number, and so all
// its renewals too. It is never taken back: the name joins again, with a higher Serial.
type Revocation struct {
	Role  Role   `json:"role"`
	Farm  int    `json:"farm"`
	Name  string `json:"name"`
	Below int64  `json:"below"`
}

type holder struct {
	role Role
	farm int
	name string
}

// revocations is replaced, never changed.
type revocations map[holder]int64

func (c *Credentials) revocations() (revocations, *revocations) {
	if current := c.revoked.Load(); current != nil {
		return *current, current
	}
	return nil, nil
}

// Revoke adds to what these credentials refuse, and reports whether any of it was news.
// Lists may come in any order, from any number of sources.
func (c *Credentials) Revoke(list ...Revocation) bool {
	for {
		known, old := c.revocations()
		next := revocations{}
		maps.Copy(next, known)
		for _, r := range list {
			if h := (holder{r.Role, r.Farm, r.Name}); r.Below > next[h] {
				next[h] = r.Below
			}
		}
		if maps.Equal(known, next) {
			return false
		}
		if c.revoked.CompareAndSwap(old, &next) {
			return true
		}
	}
}

// RevokedError refuses the holder of a revoked certificate.
type RevokedError struct{ Holder Identity }

func (e RevokedError) Error() string {
	return fmt.Sprintf("the certificate of %s is revoked", e.Holder)
}

// Revoked returns an error if id is revoked. It is cheap enough to ask for every message.
// Nil credentials refuse nobody.
func (c *Credentials) Revoked(id Identity) error {
	if c == nil {
		return nil
	}
	if known, _ := c.revocations(); id.Serial < known[holder{id.Role, id.Farm, id.Name}] {
		return RevokedError{id}
	}
	return nil
}

// AreRevoked reports whether the credentials know of their own revocation. They may be nil.
func (c *Credentials) AreRevoked() bool {
	return c != nil && (c.disowned.Load() || c.Revoked(c.Identity()) != nil)
}

// Disown takes a fellow machine's word that the credentials are revoked. Only headquarters' is ever saved.
func (c *Credentials) Disown() { c.disowned.Store(true) }

// Revocations lists what Revoke has been told, in no order.
func (c *Credentials) Revocations() []Revocation {
	known, _ := c.revocations()
	list := make([]Revocation, 0, len(known))
	for h, below := range known {
		list = append(list, Revocation{h.role, h.farm, h.name, below})
	}
	return list
}

type revokedList struct {
	Version int          `json:"version"`
	Revoked []Revocation `json:"revoked"`
}

func revokedFile(dataDir string) string {
	return filepath.Join(dataDir, datadir.Credentials, "revoked.json")
}

// SaveRevocations keeps the revocations for Load, so that they hold from a machine's
// first connection.
func (c *Credentials) SaveRevocations(dataDir string) error {
	text, err := json.Marshal(revokedList{1, c.Revocations()})
	if err != nil {
		return err
	}
	return writeFile(revokedFile(dataDir), text)
}

func (c *Credentials) loadRevocations(dataDir string) error {
	text, err := os.ReadFile(revokedFile(dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read credentials: %w", err)
	}
	var list revokedList
	if err := json.Unmarshal(text, &list); err != nil || list.Version != 1 {
		return fmt.Errorf("%s is damaged, or from a newer release: delete it, and the machine fetches it again", revokedFile(dataDir))
	}
	c.Revoke(list.Revoked...)
	return nil
}
