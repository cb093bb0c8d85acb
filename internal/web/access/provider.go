package access

import (
	"slices"

	"github.com/windsnap/windsnap/api"
)

// Provider is the company's OpenID Connect provider, as in api.Provider.
type Provider struct {
	Issuer, ClientID, ClientSecret, GroupsClaim string
	Grants                                      []Grant
	// Unconfirmed is as in an Account, for everybody whom it signs in.
	Unconfirmed bool `cbor:",omitempty"`
}

// Grant is as api.Grant.
type Grant struct {
	Group string
	Role  api.Role
	Farms []int
}

// Stamp changes whenever the provider's word on somebody stops counting.
func (p *Provider) Stamp() []byte { return Digest(p.Issuer + "\n" + p.ClientID + "\n" + p.GroupsClaim) }

// Account returns that of a person in some groups, or nil: their highest role, for the farms that it is granted for.
func (p *Provider) Account(name string, groups []string) (a *Account) {
	for _, g := range p.Grants {
		switch {
		case !slices.Contains(groups, g.Group):
		case a == nil || !Allows(a.Role, g.Role) || a.Role == g.Role && len(g.Farms) == 0:
			a = &Account{Name: name, Role: g.Role, Farms: g.Farms, Unconfirmed: p.Unconfirmed}
		case a.Role == g.Role && len(a.Farms) > 0:
			a.Farms = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Farms, g.Farms))))
		}
	}
	return a
}
