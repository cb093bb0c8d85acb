package edge

import (
	"sync/atomic"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
)

// gateways looks up the farm's in the accounts that headquarters last sent.
type gateways struct {
	farm   int
	config func() *records.Config
	latest atomic.Pointer[knownGateways]
}

type knownGateways struct {
	from     *records.Config
	accounts *access.State
	declared map[string]access.Gateway
	// credentials has each under its own name and its gateway's, with its serial. A certificate is also there with none.
	credentials map[credentialKey]access.Credential
}

type credentialKey struct {
	name   string
	serial int64
}

func (g *gateways) known() *knownGateways {
	config, k := g.config(), g.latest.Load()
	if k != nil && k.from == config {
		return k
	}
	k = &knownGateways{config, &access.State{}, map[string]access.Gateway{}, map[credentialKey]access.Credential{}}
	if config != nil {
		if state, err := access.Decode(config.Access); err == nil { // Otherwise no token is known.
			k.accounts = state
		}
	}
	for _, one := range k.accounts.Gateways {
		if one.Farm == g.farm {
			k.declared[one.Name] = one
		}
	}
	for _, c := range k.accounts.Credentials() {
		if c.Farm != g.farm {
			continue
		}
		k.credentials[credentialKey{c.Name, c.Serial}] = c
		if _, isTaken := k.credentials[credentialKey{c.Gateway, c.Serial}]; !isTaken {
			k.credentials[credentialKey{c.Gateway, c.Serial}] = c
		}
		if !c.IsToken {
			k.credentials[credentialKey{name: c.Name}] = c
		}
	}
	g.latest.Store(k)
	return k
}

// ofToken implements field.Options.Token.
func (g *gateways) ofToken(token string) (trust.Identity, bool) {
	a := g.known().accounts.FindToken(token)
	if a == nil || a.Role != api.Gateway || a.Expired(sample.Now()) {
		return trust.Identity{}, false
	}
	return a.Identity(), true
}

// record implements field.Options.Gateway. A certificate works before the farm has heard of it, and after a restore has lost it from the register.
// It is then for the gateway of its name's last, or else goes by that name as inherited ones do.
func (g *gateways) record(who trust.Identity) field.Gateway {
	k := g.known()
	c, isKnown := k.credentials[credentialKey{who.Name, who.Serial}]
	if !isKnown {
		c, isKnown = k.credentials[credentialKey{name: who.Name}]
	}
	if !isKnown {
		c = access.Credential{Gateway: who.Name, IsInherited: true}
	}
	declared := k.declared[c.Gateway]
	return field.Gateway{Name: c.Gateway, Quality: declared.Quality, Retained: declared.Retained, IsInherited: c.IsInherited}
}
