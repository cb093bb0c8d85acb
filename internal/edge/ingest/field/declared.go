package field

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// Some messages have two meanings, and only the site knows which. It says so in the gateway's record. Until then health names the setting,
// and such a sample is kept, but not used. Rules do use those from credentials older than records, with a mark.

// Undeclared is the reason for which such a sample is not used.
const Undeclared = "undeclared"

// Gateway is what the site has declared of one. The settings are those of an api.GatewayRecord, or empty.
type Gateway struct {
	Name                              string
	Quality, Retained, Aliases, Order string
	// IsTwin says that it sends everything to two edges.
	IsTwin bool
	// IsInherited says that the credentials in hand were made before gateways had records.
	IsInherited bool
	// IsUnlisted says that the farm's accounts have nothing of it, as when its last token has been revoked.
	IsUnlisted bool
}

// gatewayOf takes the identity of some credentials, under their own name or their gateway's.
func (in *Inputs) gatewayOf(who trust.Identity) Gateway {
	if in.Gateway == nil {
		return Gateway{Name: who.Name}
	}
	return in.Gateway(who)
}

// IsTwin reports whether the gateway sends everything to two edges.
func (w *Write) IsTwin() bool { return w.declared.IsTwin }

// question is a setting that a gateway's messages need.
type question struct {
	about   string // What it has sent.
	flag    string // With its choices.
	unused  string // What becomes of that meanwhile, if rules do without it.
	marked  string // The same if they use it, as they do for inherited credentials.
	setting func(Gateway) string
}

// ask returns the words for a question.
func (q *question) ask(farm int, g Gateway) string {
	meanwhile := q.unused
	if g.IsInherited || meanwhile == "" {
		meanwhile = q.marked
	}
	return fmt.Sprintf("gateway %s sends %s. %s until you run %s with %s", g.Name, q.about, meanwhile, setCommand(farm, g), q.flag)
}

// setCommand returns the one that declares a gateway's settings, in quotes.
func setCommand(farm int, g Gateway) string {
	typed := g.Name
	if strings.ContainsAny(typed, " '") { // A name has nothing else that a shell would read.
		typed = `"` + typed + `"`
	}
	return fmt.Sprintf(`"windsnap gateways set %s --farm %d"`, typed, farm)
}

// askedFor is how long health goes on with a question that has not come up again. A bridge may seldom move.
// One that is unlisted can have no setting, so it is asked only while it sends.
const askedFor, unlistedAskedFor = 24 * sample.Hour, sample.Minute

// questions has those that this edge has met.
type questions struct {
	mu   sync.Mutex
	open map[asking]asked
}

type asking struct {
	gateway string
	*question
}

type asked struct {
	who trust.Identity
	at  sample.Time
}

// raise notes that the write needs an answer.
func (w *Write) raise(q *question) {
	if slices.Contains(w.raised, q) {
		return
	}
	w.raised = append(w.raised, q)
	all := &w.in.questions
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = map[asking]asked{}
	}
	all.open[asking{w.who.Name, q}] = asked{w.who, w.Arrived}
}

// refuseUndeclared takes a sample that can't be used without an answer.
func (w *Write) refuseUndeclared(place int, q *question) {
	w.raise(q)
	w.Refuse(place, Undeclared, func() string { return q.ask(w.in.Farm, w.declared) })
}

// Questions says, in plain words, which gateways need a setting. The inputs may be nil.
func (in *Inputs) Questions() (problems []string) {
	const most = 5
	if in == nil {
		return nil
	}
	in.questions.mu.Lock()
	defer in.questions.mu.Unlock()
	maps.DeleteFunc(in.questions.open, func(key asking, last asked) bool {
		return key.setting(in.gatewayOf(last.who)) != "" || sample.Now()-last.at > askedFor
	})
	for key, last := range in.questions.open {
		if g := in.gatewayOf(last.who); !g.IsUnlisted || sample.Now()-last.at <= unlistedAskedFor {
			problems = append(problems, "The "+key.ask(in.Farm, g)+".")
		}
	}
	if slices.Sort(problems); len(problems) > most {
		return append(problems[:most], fmt.Sprintf("%d more settings of gateways are needed, which show once those are declared.", len(problems)-most))
	}
	return problems
}
