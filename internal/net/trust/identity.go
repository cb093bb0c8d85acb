// Package trust owns who is who: the certificate authority, the identity that each
// certificate carries, and the TLS settings that check it.
//
// A peer is accepted only if its certificate comes from the authority, is in date, is not
// revoked, and names the expected identity. Host names play no part between machines, so
// an address can change, or be a relay's, without a new certificate.
package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Role is what a certificate's holder does.
type Role string

// The roles.
const (
	HQ      Role = "hq"
	Edge    Role = "edge"
	Gateway Role = "gateway"
)

// Identity is what a certificate says about its holder.
type Identity struct {
	Role Role
	// Farm is zero at headquarters.
	Farm int
	Name string
	// Turbines lists the turbines that a gateway may publish for. Empty means all of its farm.
	Turbines []int
	// Gateway names the record that a gateway's credentials are for. Those from before there were records have none.
	Gateway string `cbor:",omitempty"`
	// Serial rises each time that a name is given out anew. Renewal keeps it.
	Serial int64
	// Renewals counts the keys that came before this one, under its Serial.
	Renewals int `cbor:",omitempty"`
}

// String names the holder for a log or a message.
func (id Identity) String() string {
	s := string(id.Role)
	if s == "" {
		s = "machine"
	}
	if id.Name != "" {
		s += " " + id.Name
	}
	if id.Farm != 0 {
		s += " of farm " + strconv.Itoa(id.Farm)
	}
	return s
}

// Matches reports whether id has want's role, farm and name. A zero field of want matches anything.
func (id Identity) Matches(want Identity) bool {
	return (want.Role == "" || want.Role == id.Role) &&
		(want.Farm == 0 || want.Farm == id.Farm) &&
		(want.Name == "" || want.Name == id.Name)
}

// MayPublish reports whether the holder may send samples of that turbine.
func (id Identity) MayPublish(farm, turbine int) bool {
	return id.Role == Gateway && id.Farm == farm && (len(id.Turbines) == 0 || slices.Contains(id.Turbines, turbine))
}

func (id Identity) validate() error {
	switch {
	case id.Role != HQ && id.Role != Edge && id.Role != Gateway:
		return fmt.Errorf("the role %q is not hq, edge or gateway", id.Role)
	case id.Name == "":
		return errors.New("a certificate needs a name")
	case id.Role == HQ && id.Farm != 0:
		return errors.New("a headquarters machine belongs to no farm")
	case id.Role != HQ && id.Farm < 1:
		return fmt.Errorf("%s needs a farm number, from 1", id)
	case id.Role != Gateway && len(id.Turbines) > 0:
		return errors.New("only a gateway has turbines")
	case slices.ContainsFunc(id.Turbines, func(t int) bool { return t < 1 }):
		return errors.New("turbines are numbered from 1")
	}
	return nil
}

// An identity is a URI among the certificate's alternative names, with the format's
// version as its host: windsnap://v1/gateway?farm=3&name=g17&turbines=17.18
const (
	uriScheme  = "windsnap"
	uriVersion = "v1"
)

func (id Identity) uri() *url.URL {
	q := url.Values{"farm": {strconv.Itoa(id.Farm)}, "name": {id.Name}}
	if len(id.Turbines) > 0 {
		numbers := make([]string, len(id.Turbines))
		for i, t := range id.Turbines {
			numbers[i] = strconv.Itoa(t)
		}
		q.Set("turbines", strings.Join(numbers, "."))
	}
	if id.Gateway != "" {
		q.Set("gateway", id.Gateway)
	}
	if id.Serial != 0 {
		q.Set("serial", strconv.FormatInt(id.Serial, 10))
	}
	if id.Renewals != 0 {
		q.Set("renewals", strconv.Itoa(id.Renewals))
	}
	return &url.URL{Scheme: uriScheme, Host: uriVersion, Path: "/" + string(id.Role), RawQuery: q.Encode()}
}

// IdentityOf reads the identity in a certificate. It does not verify the certificate.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	i := slices.IndexFunc(cert.URIs, func(u *url.URL) bool { return u.Scheme == uriScheme })
	if i < 0 {
		return Identity{}, errors.New("the certificate names no windsnap identity")
	}
	u := cert.URIs[i]
	if u.Host != uriVersion {
		return Identity{}, fmt.Errorf("the certificate's identity has version %q, and this program reads %s", u.Host, uriVersion)
	}
	q := u.Query()
	id := Identity{Role: Role(strings.TrimPrefix(u.Path, "/")), Name: q.Get("name"), Gateway: q.Get("gateway")}
	var err error
	if id.Farm, err = strconv.Atoi(q.Get("farm")); err != nil {
		return Identity{}, fmt.Errorf("read the certificate's farm: %w", err)
	}
	if q.Has("serial") {
		if id.Serial, err = strconv.ParseInt(q.Get("serial"), 10, 64); err != nil {
			return Identity{}, fmt.Errorf("read the certificate's serial: %w", err)
		}
	}
	if q.Has("renewals") {
		if id.Renewals, err = strconv.Atoi(q.Get("renewals")); err != nil {
			return Identity{}, fmt.Errorf("read the certificate's renewals: %w", err)
		}
	}
	if q.Has("turbines") {
		for number := range strings.SplitSeq(q.Get("turbines"), ".") {
			t, err := strconv.Atoi(number)
			if err != nil {
				return Identity{}, fmt.Errorf("read the certificate's turbines: %w", err)
			}
			id.Turbines = append(id.Turbines, t)
		}
	}
	if err := id.validate(); err != nil {
		return Identity{}, err
	}
	return id, nil
}

// Peer returns the identity at the other end of a connection whose handshake, with a
// configuration from this package, has finished.
func Peer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errNoCertificate
	}
	return IdentityOf(state.PeerCertificates[0])
}

var errNoCertificate = errors.New("the other machine showed no certificate")
