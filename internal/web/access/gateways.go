package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway outlasts its tokens and certificates. Each of those names its gateway, or else stands for the one of its own name.
// A gateway has a stored record only once something has been declared of it.

// Gateway is what a site has declared of one. An empty setting is undeclared.
type Gateway struct {
	Farm                                    int
	Name                                    string
	Quality, Retained, Aliases, Order, Twin string `cbor:",omitempty"`
	Changed                                 sample.Time
}

// Credential is a gateway's token or certificate.
type Credential struct {
	trust.Identity
	IsToken bool
	Of      string // Its gateway's name.
}

// Identity returns that of a gateway's token.
func (a *Account) Identity() trust.Identity {
	return trust.Identity{Role: trust.Gateway, Farm: a.Farm, Name: a.Name, Turbines: a.Turbines, Gateway: a.Gateway, Serial: int64(a.Created)}
}

// GatewayName is empty unless the account is a gateway's token.
func (a *Account) GatewayName() string {
	if a.Role != api.Gateway {
		return ""
	}
	return cmp.Or(a.Gateway, a.Name)
}

// GatewayName is empty unless the holder is a gateway.
func (h *Holder) GatewayName() string {
	if h.Role != trust.Gateway {
		return ""
	}
	return cmp.Or(h.Gateway, h.Name)
}

// Credentials lists the gateways' tokens, and their certificates that are not revoked.
func (s *State) Credentials() (all []Credential) {
	for i := range s.Accounts {
		if a := &s.Accounts[i]; a.Role == api.Gateway {
			all = append(all, Credential{a.Identity(), true, a.GatewayName()})
		}
	}
	for i := range s.Holders {
		if h := &s.Holders[i]; h.Role == trust.Gateway && !s.IsRevoked(h.Identity) {
			all = append(all, Credential{h.Identity, false, h.GatewayName()})
		}
	}
	return all
}

// ListGateways returns all that have credentials or a record, by farm and name.
func (s *State) ListGateways() []api.GatewayRecord {
	type key struct {
		farm int
		name string
	}
	list, places := []api.GatewayRecord{}, map[key]int{}
	of := func(farm int, name string) *api.GatewayRecord {
		if _, isListed := places[key{farm, name}]; !isListed {
			places[key{farm, name}] = len(list)
			list = append(list, api.GatewayRecord{Farm: farm, Name: name, Quality: api.Undeclared, Retained: api.Undeclared, Aliases: api.Undeclared, Order: api.Undeclared, Twin: api.Undeclared})
		}
		return &list[places[key{farm, name}]]
	}
	for _, g := range s.Gateways {
		listed := of(g.Farm, g.Name)
		listed.Quality, listed.Retained, listed.Aliases = cmp.Or(g.Quality, api.Undeclared), cmp.Or(g.Retained, api.Undeclared), cmp.Or(g.Aliases, api.Undeclared)
		listed.Order, listed.Twin = cmp.Or(g.Order, api.Undeclared), cmp.Or(g.Twin, api.Undeclared)
	}
	for _, c := range s.Credentials() {
		if listed := of(c.Farm, c.Of); c.IsToken {
			listed.Tokens = append(listed.Tokens, c.Name)
		} else {
			listed.Certificates = append(listed.Certificates, c.Name)
		}
	}
	slices.SortFunc(list, func(a, b api.GatewayRecord) int { return cmp.Or(a.Farm-b.Farm, cmp.Compare(a.Name, b.Name)) })
	return list
}

// FindGateway returns one of those, or nil. It takes a name in any case, unless two differ in nothing else.
func (s *State) FindGateway(farm int, name string) (found *api.GatewayRecord) {
	for _, g := range s.ListGateways() {
		if g.Farm == farm && (g.Name == name || found == nil && strings.EqualFold(g.Name, strings.TrimSpace(name))) {
			found = &g
		}
	}
	return found
}

// NameGateway returns the gateway of new credentials, given the one that was asked for, if any, and their own name.
func (s *State) NameGateway(farm int, asked, own string) (string, error) {
	name := cmp.Or(strings.TrimSpace(asked), own)
	if g := s.FindGateway(farm, name); g != nil {
		return g.Name, nil
	}
	for _, c := range s.Credentials() {
		if asked != "" && c.Farm == farm && strings.EqualFold(c.Name, name) {
			return "", fmt.Errorf("%s is a token or certificate of the gateway %s: give that name", c.Name, c.Of)
		}
	}
	return name, checkName(name)
}

// Declare sets those of a gateway's settings that are given, or says in plain words why not.
func (s *State) Declare(change api.GatewayRecord, now sample.Time) error {
	g := Gateway{Farm: change.Farm, Name: change.Name}
	if old := s.declared(g.Farm, g.Name); old != nil {
		g = *old
	}
	g.Quality, g.Retained, g.Aliases = cmp.Or(change.Quality, g.Quality), cmp.Or(change.Retained, g.Retained), cmp.Or(change.Aliases, g.Aliases)
	g.Order, g.Twin = cmp.Or(change.Order, g.Order), cmp.Or(change.Twin, g.Twin)
	for _, setting := range [...]*string{&g.Quality, &g.Retained, &g.Aliases, &g.Order, &g.Twin} {
		if *setting == api.Undeclared {
			*setting = ""
		}
	}
	g.Changed = max(now, g.Changed+1)
	return s.putGateway(g)
}

func (s *State) declared(farm int, name string) *Gateway {
	if i := slices.IndexFunc(s.Gateways, func(g Gateway) bool { return g.Farm == farm && g.Name == name }); i >= 0 {
		return &s.Gateways[i]
	}
	return nil
}

func (s *State) putGateway(g Gateway) error {
	switch old := s.declared(g.Farm, g.Name); {
	case !slices.Contains([]string{"", api.QualityOPCUA, api.QualityOPCClassic}, g.Quality):
		return fmt.Errorf("the quality is %s if 0 is good, %s if 0 is bad, or %s; not %.40q", api.QualityOPCUA, api.QualityOPCClassic, api.Undeclared, g.Quality)
	case !slices.Contains([]string{"", api.RetainedNew, api.RetainedOld}, g.Retained):
		return fmt.Errorf("retained values are %s if they count, %s if they don't, or %s; not %.40q", api.RetainedNew, api.RetainedOld, api.Undeclared, g.Retained)
	case !slices.Contains([]string{"", api.AliasesFixed, api.AliasesChanging}, g.Aliases):
		return fmt.Errorf("aliases are %s if they are the same in every birth, %s if not, or %s; not %.40q", api.AliasesFixed, api.AliasesChanging, api.Undeclared, g.Aliases)
	case !slices.Contains([]string{"", api.OrderOldestFirst, api.OrderNeverCorrects, api.OrderAny}, g.Order):
		return fmt.Errorf("the order is %s if it never sends a sensor's older sample after a newer one, %s if it may but never changes or fills in a stretch that it has sent, %s if it may do both, or %s; not %.40q",
			api.OrderOldestFirst, api.OrderNeverCorrects, api.OrderAny, api.Undeclared, g.Order)
	case !slices.Contains([]string{"", api.TwinYes, api.TwinNo}, g.Twin):
		return fmt.Errorf("twin is %s if it sends everything to two edges, %s if not, or %s; not %.40q", api.TwinYes, api.TwinNo, api.Undeclared, g.Twin)
	case old != nil:
		*old = g
	case len(s.Gateways) >= maxHolders:
		return fmt.Errorf("%d gateways have a record already; remove one first", maxHolders)
	default:
		s.Gateways = append(s.Gateways, g)
	}
	return nil
}

// RemoveGateway drops a gateway's record.
func (s *State) RemoveGateway(farm int, name string) {
	s.Gateways = slices.DeleteFunc(s.Gateways, func(g Gateway) bool { return g.Farm == farm && g.Name == name })
}

// regainGateways takes back what was declared of a farm's gateways after the backup.
func (s *State) regainGateways(farm int, later *State) {
	for _, g := range later.Gateways {
		old := s.declared(farm, g.Name)
		if g.Farm == farm && checkName(g.Name) == nil && g.Changed <= sample.Now()+24*sample.Hour && (old == nil || old.Changed < g.Changed) {
			_ = s.putGateway(g) // One that headquarters would not make stays lost.
		}
	}
}

// JoinedSince returns the farms that have new credentials of a gateway with another name.
func (s *State) JoinedSince(before *State) (farms []int) {
	had := before.Credentials()
	for _, c := range s.Credentials() {
		isIt := func(old Credential) bool { return old.Farm == c.Farm && old.Name == c.Name && old.Of == c.Of }
		if c.Of != c.Name && !slices.ContainsFunc(had, isIt) {
			farms = append(farms, c.Farm)
		}
	}
	return farms
}
