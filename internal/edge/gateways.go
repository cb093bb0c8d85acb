package edge

import (
	"cmp"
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
	listed   map[string]access.Gateway // Those that have credentials or a record.
}

func (g *gateways) known() *knownGateways {
	config, k := g.config(), g.latest.Load()
	if k != nil && k.from == config {
		return k
	}
	k = &knownGateways{config, &access.State{}, map[string]access.Gateway{}}
	if config != nil {
		if state, err := access.Decode(config.Access); err == nil { // Otherwise no token is known.
			k.accounts = state
		}
	}
	for _, c := range k.accounts.Credentials() {
		if c.Farm == g.farm {
			k.listed[c.Of] = access.Gateway{}
		}
	}
	for _, one := range k.accounts.Gateways {
		if one.Farm == g.farm {
			k.listed[one.Name] = one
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

// record implements field.Options.Gateway. A certificate works before the farm has heard of it, so the credentials themselves name their gateway.
func (g *gateways) record(who trust.Identity) field.Gateway {
	k, name := g.known(), cmp.Or(who.Gateway, who.Name)
	declared, isListed := k.listed[name]
	return field.Gateway{
		Name: name, Quality: declared.Quality, Retained: declared.Retained, Aliases: declared.Aliases, Order: declared.Order, IsTwin: declared.Twin == api.TwinYes,
		IsInherited: who.Gateway == "", IsUnlisted: !isListed,
	}
}
