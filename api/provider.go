package api

// Provider is the company's OpenID Connect provider, through which people sign in at headquarters.
type Provider struct {
	Issuer   string `json:"issuer,omitempty"` // Empty if there is none.
	ClientID string `json:"client_id,omitempty"`
	// ClientSecret is never given back. Left out, it stays, unless the issuer changes.
	ClientSecret string `json:"client_secret,omitempty"`
	// GroupsClaim names the claim that lists a person's groups: "groups" by default.
	GroupsClaim string  `json:"groups_claim,omitempty"`
	Grants      []Grant `json:"grants,omitempty"`
	// Redirect is the address that the provider must allow. It is only given.
	Redirect string `json:"redirect,omitempty"`
	// Version stands for all but the secret. A change that sends it back is refused if somebody else has changed that meanwhile.
	Version string `json:"version,omitempty"`
	// Unconfirmed says that a restore brought these grants back, and nobody can sign in by them yet. It is only given.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// Grant gives the members of a group a role, perhaps for some farms only.
type Grant struct {
	Group string `json:"group"`
	Role  Role   `json:"role"`
	Farms []int  `json:"farms,omitempty"`
}

// SignInWays says how people can sign in here, besides by password.
type SignInWays struct {
	Company bool `json:"company"`
}
