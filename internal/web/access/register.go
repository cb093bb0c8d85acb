package access

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// The register travels to every farm, so it is bounded.
const maxCodes, maxHolders = 100, 5000

// Code is what is kept of a join code.
type Code struct {
	ID      string
	Digest  []byte
	Farm    int // Zero admits headquarters machines.
	Left    int // Machines that it may still admit.
	Expires sample.Time
	By      string
}

// Holder is a machine or gateway that has been given a certificate.
type Holder struct {
	trust.Identity
	Address string   `cbor:",omitempty"` // Where its fellow machines reach it.
	Hosts   []string `cbor:",omitempty"`
	// Key is the Digest of its first request, by which a repeat of that is known.
	Key     []byte `cbor:",omitempty"`
	Founder bool   `cbor:",omitempty"` // The first machine of its farm.
	Joined  sample.Time
	By      string
}

var (
	holderName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)
	hostName   = regexp.MustCompile(`^[a-z0-9]([a-z0-9_-]*\.?[a-z0-9]+)*$`)
)

// CheckHolder refuses a name, or hosts, that can't go in a certificate.
func CheckHolder(name string, hosts []string) error {
	if !holderName.MatchString(name) {
		return fmt.Errorf("the name %q won't do: use up to 63 small letters, digits and . - _, and start with a letter or digit", name)
	}
	if len(hosts) > 8 {
		return errors.New("a machine has at most 8 names and addresses")
	}
	for _, host := range hosts {
		if ip, err := netip.ParseAddr(host); ip.IsUnspecified() || ip.Zone() != "" || err != nil && (len(host) > 253 || !hostName.MatchString(host)) {
			return fmt.Errorf("%q is not one machine's name or IP address", host)
		}
	}
	return nil
}

// AddCode adds a code, and forgets those that have expired.
func (s *State) AddCode(code Code, now sample.Time) error {
	s.Codes = slices.DeleteFunc(s.Codes, func(c Code) bool { return now >= c.Expires })
	if len(s.Codes) >= maxCodes {
		return fmt.Errorf("there are already %d join codes; revoke one first", maxCodes)
	}
	if err := s.needRoomFor(code.Farm); err != nil {
		return err
	}
	s.Codes = append(s.Codes, code)
	return nil
}

// needRoomFor refuses one farm more than a catalogue can have.
func (s *State) needRoomFor(farm int) error {
	farms := map[int]bool{}
	for _, h := range s.Holders {
		if h.Role == trust.Edge && !farms[h.Farm] && !s.IsRevoked(h.Identity) {
			farms[h.Farm] = true
		}
	}
	if farm != 0 && !farms[farm] && len(farms) >= catalog.MaxFarms {
		return fmt.Errorf("a headquarters serves at most %d farms, and that many have joined: revoke the edges of one that has closed, or begin another fleet", catalog.MaxFarms)
	}
	return nil
}

// FindCode returns the unexpired code with that secret, or nil.
func (s *State) FindCode(secret string, now sample.Time) *Code {
	digest := Digest(secret)
	if i := slices.IndexFunc(s.Codes, func(c Code) bool { return bytes.Equal(c.Digest, digest) && now < c.Expires }); i >= 0 {
		return &s.Codes[i]
	}
	return nil
}

// FindHolder returns the holder of a name in a farm or, with farm zero, at headquarters, or nil.
func (s *State) FindHolder(farm int, name string) *Holder {
	if i := slices.IndexFunc(s.Holders, func(h Holder) bool { return h.Farm == farm && h.Name == name }); i >= 0 {
		return &s.Holders[i]
	}
	return nil
}

// IsRevoked reports whether an identity's certificates have been ended.
func (s *State) IsRevoked(id trust.Identity) bool {
	return slices.ContainsFunc(s.Revoked, func(r trust.Revocation) bool { return names(r, id) && id.Serial < r.Below })
}

func names(r trust.Revocation, id trust.Identity) bool {
	return r.Role == id.Role && r.Farm == id.Farm && r.Name == id.Name
}

// lowestSerial is the least that a name's next certificate may have.
func (s *State) lowestSerial(id trust.Identity) int64 {
	if i := slices.IndexFunc(s.Revoked, func(r trust.Revocation) bool { return names(r, id) }); i >= 0 {
		return s.Revoked[i].Below
	}
	return 0
}

// Revoke ends every certificate that a name has had until now. Serials follow the
// clock, so that takes in those which a restore from a backup has lost from the register.
func (s *State) Revoke(id trust.Identity, now sample.Time) {
	below := max(id.Serial+1, now.UTC().Unix()+1, s.lowestSerial(id))
	s.Revoked = append(slices.DeleteFunc(s.Revoked, func(r trust.Revocation) bool { return names(r, id) }),
		trust.Revocation{Role: id.Role, Farm: id.Farm, Name: id.Name, Below: below})
}

// RevokeUnlisted is Revoke for a name that the register lacks, in whichever role it may have.
func (s *State) RevokeUnlisted(farm int, name string, now sample.Time) error {
	if err := CheckHolder(name, nil); err != nil {
		return err
	}
	if len(s.Revoked) >= 2*maxHolders {
		return fmt.Errorf("there are already %d revocations", len(s.Revoked))
	}
	roles := []trust.Role{trust.Edge, trust.Gateway}
	if farm == 0 {
		roles = []trust.Role{trust.HQ}
	}
	for _, role := range roles {
		s.Revoke(trust.Identity{Role: role, Farm: farm, Name: name}, now)
	}
	return nil
}

// ChangeAuthority marks all that another authority has issued as ended. It forgets
// the headquarters machine of the given name, which has a certificate of the new one.
func (s *State) ChangeAuthority(self string) {
	s.Codes = nil
	s.Holders = slices.DeleteFunc(s.Holders, func(h Holder) bool { return h.Farm == 0 && h.Name == self })
	for _, h := range s.Holders {
		s.Revoke(h.Identity, h.Joined)
	}
}

// Admit records a holder and gives it its Serial. It revokes the name's earlier holder,
// and refuses to unless that is revoked already or replace is set.
func (s *State) Admit(h *Holder, replace bool) error {
	if err := CheckHolder(h.Name, h.Hosts); err != nil {
		return err
	}
	if err := s.needRoomFor(h.Farm); err != nil {
		return err
	}
	for _, other := range s.Holders {
		if err := s.clash(h, &other); err != nil {
			return err
		}
	}
	old := s.FindHolder(h.Farm, h.Name)
	switch {
	case old == nil && len(s.Holders) >= maxHolders:
		return fmt.Errorf("there are already %d machines and gateways", maxHolders)
	case old == nil:
		if replace {
			s.Revoke(trust.Identity{Role: h.Role, Farm: h.Farm, Name: h.Name}, h.Joined)
		}
		h.Serial = max(h.Joined.UTC().Unix(), s.lowestSerial(h.Identity))
		s.Holders = append(s.Holders, *h)
		return nil
	case old.Role != h.Role:
		return fmt.Errorf("%s has that name: choose another", old.Identity)
	case !replace && !s.IsRevoked(old.Identity):
		return fmt.Errorf("%s already has a certificate: choose another name, or add --replace to revoke that one and take its place", old.Identity)
	}
	s.Revoke(old.Identity, h.Joined)
	h.Serial = s.lowestSerial(h.Identity)
	*old = *h
	return nil
}

// clash refuses an address that a fellow machine has, and a certificate with which a
// farm's machine could pass for headquarters in a browser.
func (s *State) clash(h, other *Holder) error {
	if other.Farm == h.Farm && other.Name == h.Name || s.IsRevoked(other.Identity) {
		return nil
	}
	if h.Address != "" && other.Farm == h.Farm && strings.EqualFold(other.Address, h.Address) {
		return fmt.Errorf("%s is at %s: give this machine's own address or, to take that one's place, its name and --replace", other.Identity, h.Address)
	}
	for _, host := range h.Hosts {
		if ip, _ := netip.ParseAddr(host); h.Role != trust.HQ && other.Role == trust.HQ && !ip.IsLoopback() && slices.Contains(other.Hosts, host) {
			return fmt.Errorf("%s is the address of %s: give this machine's own", host, other.Identity)
		}
	}
	return nil
}

// Fellows returns the address of each unrevoked machine of a farm or, with zero, of headquarters.
func (s *State) Fellows(farm int) map[string]string {
	addresses := map[string]string{}
	for _, h := range s.Holders {
		if h.Farm == farm && h.Role != trust.Gateway && !s.IsRevoked(h.Identity) {
			addresses[h.Name] = h.Address
		}
	}
	return addresses
}
