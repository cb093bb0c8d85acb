package api

import "fmt"

// GatewayRecord is what lasts of a gateway, whichever token or certificate it uses. It says what its messages can't show.
// In a change, what is left out stays.
type GatewayRecord struct {
	Farm int    `json:"farm,omitempty"`
	Name string `json:"name,omitempty"`
	// Quality is "opc-ua" if its quality 0 is good, "opc-classic" if that is bad, or "undeclared".
	Quality string `json:"quality,omitempty"`
	// Retained is for the retained values with no time that its bridge sends on connecting: "new" if they count, "old" if they don't, or "undeclared".
	Retained string `json:"retained,omitempty"`
	// Aliases is "fixed" if each of its Sparkplug aliases stands for the same metric in every birth, "changing" if not, or "undeclared".
	Aliases string `json:"aliases,omitempty"`
	// Order is "oldest-first" if it sends each sensor's samples in the order in which it took them, but for exact retries.
	// It is "never-corrects" if it may send them in any order, but never changes or fills in a stretch that it has sent. Otherwise it is "any", or "undeclared".
	Order string `json:"order,omitempty"`
	// Twin is "yes" if it sends everything to two edges, with its source's times. Otherwise it is "no", or "undeclared".
	Twin string `json:"twin,omitempty"`
	// Tokens and Certificates name its credentials.
	Tokens       []string `json:"tokens,omitempty"`
	Certificates []string `json:"certificates,omitempty"`
}

// The values of a GatewayRecord's settings.
const (
	Undeclared         = "undeclared"
	QualityOPCUA       = "opc-ua"
	QualityOPCClassic  = "opc-classic"
	RetainedNew        = "new"
	RetainedOld        = "old"
	AliasesFixed       = "fixed"
	AliasesChanging    = "changing"
	OrderOldestFirst   = "oldest-first"
	OrderNeverCorrects = "never-corrects"
	OrderAny           = "any"
	TwinYes            = "yes"
	TwinNo             = "no"
)

// Settings says what is declared, in words.
func (g *GatewayRecord) Settings() string {
	return fmt.Sprintf("quality %s, retained values %s, aliases %s, order %s, twin %s", g.Quality, g.Retained, g.Aliases, g.Order, g.Twin)
}
