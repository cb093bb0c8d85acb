package access

import (
	"bytes"
	"slices"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// Doubt is for a state from a backup or a disk image, which lacks all later revocations.
// It ends the join codes, and leaves unconfirmed every account that was made by some time.
func (s *State) Doubt(madeBy sample.Time) {
	s.Codes, s.Doubted = nil, sample.Now()
	for i := range s.Accounts {
		if a := &s.Accounts[i]; a.Created <= madeBy {
			a.Unconfirmed = true
		}
	}
}

// Unconfirmed names the accounts that wait for Confirm.
func (s *State) Unconfirmed() (names []string) {
	for i := range s.Accounts {
		if a := &s.Accounts[i]; a.Unconfirmed {
			names = append(names, a.Name)
		}
	}
	return names
}

// Confirm makes every account work again.
func (s *State) Confirm() {
	for i := range s.Accounts {
		s.Accounts[i].Unconfirmed = false
	}
}

// Narrow takes away what a farm's later state shows to have ended. It grants nothing, and
// revokes only that farm's certificates, since a farm is trusted less than headquarters.
func (s *State) Narrow(farm int, later *State) {
	var kept []Account
	for _, a := range s.Accounts {
		if a.Unconfirmed {
			theirs := later.Find(a.Name)
			if theirs == nil || len(theirs.Farms) > 0 && !slices.Equal(theirs.Farms, a.Farms) || !bytes.Equal(theirs.Stamp(), a.Stamp()) {
				continue
			}
			if Allows(a.Role, theirs.Role) {
				a.Role = theirs.Role
			}
		}
		kept = append(kept, a)
	}
	s.Accounts = kept
	for _, r := range later.Revoked {
		if r.Farm == farm {
			s.KeepRevoked(r)
		}
	}
}

// KeepRevoked adds a revocation that was made before, and that the register may have lost.
func (s *State) KeepRevoked(r trust.Revocation) {
	id := trust.Identity{Role: r.Role, Farm: r.Farm, Name: r.Name, Serial: r.Below - 1}
	if !s.IsRevoked(id) && len(s.Revoked) < 2*maxHolders {
		s.Revoke(id, 0)
	}
}
