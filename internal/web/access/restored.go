package access

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// Doubt is for a state from a backup or a disk image, which lacks all later revocations.
// It ends the join codes, and leaves every account unconfirmed: also one that is newer than an image, whose revoked admins may have made it.
func (s *State) Doubt() {
	s.Codes, s.Witnesses, s.Doubted = nil, nil, sample.Now()
	for i := range s.Accounts {
		s.Accounts[i].Unconfirmed = true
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
		a := &s.Accounts[i]
		a.Unconfirmed, a.Restored = false, a.Restored || a.Unconfirmed
	}
}

// Narrow takes away what a farm's later state shows to have ended. It revokes only that farm's certificates,
// since a farm is trusted less than headquarters. For the same reason a farm has a say on confirmed accounts
// only once, and only if its state is proven to be later.
func (s *State) Narrow(farm int, later *State, isProven bool) { s.narrow(farm, farm, later, isProven) }

// NarrowByEdge is Narrow on the word of an edge with no quorum. That may be behind its farm, which so keeps its own say.
func (s *State) NarrowByEdge(farm int, later *State, isProven bool) {
	s.narrow(farm, -farm, later, isProven)
}

func (s *State) narrow(farm, witness int, later *State, isProven bool) {
	isWitness := isProven && !slices.Contains(s.Witnesses, witness)
	if isWitness {
		s.Witnesses = append(s.Witnesses, witness)
		s.RevokedSetup = append(s.RevokedSetup, later.RevokedSetup...)
		slices.SortFunc(s.RevokedSetup, bytes.Compare)
		s.RevokedSetup = slices.CompactFunc(s.RevokedSetup, bytes.Equal)
	}
	for _, token := range later.EndedGateways[:min(len(later.EndedGateways), MaxAccounts)] {
		s.endGateway(token)
	}
	for _, a := range slices.Clone(s.Accounts) {
		isInDoubt, isNewer := a.Unconfirmed || a.Restored && isWitness, later.Seal.At != 0 && a.Created > later.Seal.At
		theirs := later.Find(a.Name)
		if i := slices.IndexFunc(later.Accounts, a.hasTokenOf); a.Role == api.Gateway && a.Token != nil && i >= 0 { // Regain may have renamed it.
			theirs = &later.Accounts[i]
		}
		switch {
		case !isInDoubt || isNewer:
		case theirs == nil || len(theirs.Farms) > 0 && !slices.Equal(theirs.Farms, a.Farms) || !bytes.Equal(theirs.Stamp(), a.Stamp()):
			s.Remove(a.Name)
		case Allows(a.Role, theirs.Role):
			s.Find(a.Name).Role = theirs.Role
		}
	}
	for _, r := range later.Revoked {
		if r.Farm == farm {
			s.KeepRevoked(r)
		}
	}
}

func (a *Account) hasTokenOf(other Account) bool { return bytes.Equal(a.Token, other.Token) }

func (s *State) hasEnded(token []byte) bool {
	return slices.ContainsFunc(s.EndedGateways, func(ended []byte) bool { return bytes.Equal(ended, token) })
}

func (s *State) endGateway(token []byte) {
	if len(token) == sha256.Size && !s.hasEnded(token) {
		s.EndedGateways = append(s.EndedGateways[max(0, len(s.EndedGateways)+1-MaxAccounts):], token)
	}
}

// Regain takes back, from a farm's later state, the records and tokens of that farm's gateways, and the holders of its certificates.
// Neither opens anything beyond that farm, so its word is enough.
func (s *State) Regain(farm int, later *State) {
	s.regainGateways(farm, later)
	for _, a := range later.Accounts {
		if a.Role != api.Gateway || a.Farm != farm || a.Password != nil || s.hasEnded(a.Token) || slices.ContainsFunc(s.Accounts, a.hasTokenOf) {
			continue
		}
		if s.Find(a.Name) != nil {
			a.Name = fmt.Sprintf("%.12s-%.4x", a.Name, Digest(string(a.Token)))
		}
		a.Unconfirmed, a.Restored = false, true
		_ = s.Add(a) // One that headquarters would not make stays lost.
	}
	for _, h := range later.Holders {
		if h.Farm == farm && h.Role != trust.HQ && CheckHolder(h.Name, nil) == nil && len(h.Gateway) <= 64 && h.Serial <= (sample.Now()+24*sample.Hour).UTC().Unix() {
			s.regainHolder(h)
		}
	}
}

// regainHolder takes no host on a farm's word, since browsers trust the fleet for those.
func (s *State) regainHolder(h Holder) {
	switch old := s.FindHolder(h.Farm, h.Name); {
	case old == nil && len(s.Holders) < maxHolders:
		h.Hosts = nil
		s.Holders = append(s.Holders, h)
	case old != nil && old.Role == h.Role && old.Serial < h.Serial:
		h.Hosts = slices.DeleteFunc(slices.Clone(h.Hosts), func(host string) bool { return !slices.Contains(old.Hosts, host) })
		*old = h
	}
}

// KeepRevoked adds a revocation that was made before, and that the register may have lost.
func (s *State) KeepRevoked(r trust.Revocation) {
	id := trust.Identity{Role: r.Role, Farm: r.Farm, Name: r.Name, Serial: r.Below - 1}
	if !s.IsRevoked(id) && len(s.Revoked) < 2*maxHolders {
		s.Revoke(id, 0)
	}
}
