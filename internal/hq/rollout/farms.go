package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const unreported = "has not said what it runs: it must have connected, with release 0.6.0 or later"

// farm is what one has last reported.
type farm struct {
	report
	isLinked bool
}

// report is a farm's, as it is stored.
type report struct {
	records.Programs
	// LastSeen is what its edges that are away last ran. It is only shown, and decides nothing.
	LastSeen []records.EdgeProgram `cbor:",omitempty"`
}

// withLastSeen returns the edges, with what each that is away last ran, if that is known.
func (r *report) withLastSeen() []records.EdgeProgram {
	edges := slices.Clone(r.Edges)
	for i, e := range edges {
		if seen := slices.IndexFunc(r.LastSeen, func(s records.EdgeProgram) bool { return s.Name == e.Name }); e.Away && seen >= 0 {
			edges[i] = r.LastSeen[seen]
		}
	}
	return edges
}

// after returns the report that follows, given the farm's next.
func (r *report) after(next *records.Programs) report {
	return report{*next, slices.DeleteFunc(r.withLastSeen(), func(seen records.EdgeProgram) bool {
		return seen.Away || !slices.ContainsFunc(next.Edges, func(e records.EdgeProgram) bool { return e.Away && e.Name == seen.Name })
	})}
}

type fleet map[int]farm

func (d *Desk) fleet() (fleet, error) {
	farms := fleet{}
	for id, isLinked := range d.Farms() {
		stored, err := index.Get[report](d.Index, index.Programs.Key(uint64(id)))
		if err != nil {
			return nil, err
		}
		farms[id] = farm{*cmp.Or(stored.Value, &report{}), isLinked}
	}
	return farms, nil
}

// lacking lists the farms that have reported, and don't run a release. Those in reach come first.
func (farms fleet) lacking(release string) []int {
	var inReach, others []int
	for _, id := range slices.Sorted(maps.Keys(farms)) {
		switch f := farms[id]; {
		case f.Edges == nil || f.runs(release):
		case f.isLinked:
			inReach = append(inReach, id)
		default:
			others = append(others, id)
		}
	}
	return append(inReach, others...)
}

func (f farm) count(is func(records.EdgeProgram) bool) (n int) {
	for _, e := range f.Edges {
		if is(e) {
			n++
		}
	}
	return n
}

func (f farm) runs(release string) bool {
	return f.Edges != nil && f.count(func(e records.EdgeProgram) bool { return e.Runs(release) }) == len(f.Edges)
}

// releases returns those that its edges run, oldest first.
func (f farm) releases() []string {
	all := []string{}
	for _, e := range f.Edges {
		if !e.Away && !slices.Contains(all, e.Release) {
			all = append(all, e.Release)
		}
	}
	slices.SortFunc(all, signed.Compare)
	return all
}

func (f farm) newest() string {
	all := append([]string{""}, f.releases()...)
	return all[len(all)-1]
}

// kept returns the release that going back would give, or "".
func (f farm) kept() string {
	newest := f.newest()
	for _, e := range f.Edges {
		if e.Release == newest && e.Kept != "" {
			return e.Kept
		}
	}
	return ""
}

// failure says why an order can't be carried out, or is "".
func (f farm) failure(order records.UpgradeOrder) string {
	var refusal string // Those that follow an edge back refuse too.
	for _, e := range f.Edges {
		switch {
		case e.Failure != "" && e.Failed == order.ID:
			return fmt.Sprintf("%s went back from %s by itself: %s", e.Name, order.Release, e.Failure)
		case e.Refusal != "" && e.For == order.ID:
			refusal = cmp.Or(refusal, fmt.Sprintf("%s refused %s: %s", e.Name, order.Release, e.Refusal))
		}
	}
	return refusal
}

// hasStragglers reports whether a farm has gone back as ordered, and some edge runs an earlier release than an order has
// brought the rest. A release that was only installed at the site says nothing of what an admin wants for the others.
func (f farm) hasStragglers(order records.UpgradeOrder) bool {
	isGoing := func(e records.EdgeProgram) bool { return e.Away || e.OnTrial || e.Release == order.Release }
	leads := func(e records.EdgeProgram) bool { return e.From != 0 && e.Release == f.newest() }
	return order.Goal != "" && !order.Installs() && f.count(isGoing) == 0 && f.count(leads) > 0 && len(f.releases()) > 1
}

// progress returns one of the API's states, and more in words.
func (f farm) progress(order records.UpgradeOrder) (state, detail string) {
	known, away := f, ""
	if known.Edges = f.withLastSeen(); f.count(func(e records.EdgeProgram) bool { return e.Away }) > 0 {
		away = f.obstacle(order)
	}
	toLeave := known.count(func(e records.EdgeProgram) bool { return e.MustLeave(&order) })
	switch why := f.failure(order); {
	case f.Edges == nil:
		return api.FarmIdle, "it " + unreported
	case order.Goal == "":
		return api.FarmIdle, ""
	case why != "":
		return api.FarmFailed, why
	case !order.Installs() && toLeave+known.count(func(e records.EdgeProgram) bool { return e.Away }) > 0:
		return api.FarmGoingBack, cmp.Or(f.obstacle(order), fmt.Sprintf("%d of %d edges still run %s", toLeave, len(f.Edges), order.Release))
	case !order.Installs():
		return api.FarmWentBack, "from " + order.Release
	case known.runs(order.Release) && known.kept() == "":
		return api.FarmFinal, away
	case known.runs(order.Release) && order.Goal == records.FinalRelease:
		return api.FarmUpgraded, cmp.Or(f.obstacle(order), "it is being made final")
	case known.runs(order.Release):
		return api.FarmUpgraded, away
	case f.count(func(e records.EdgeProgram) bool { return e.For == order.ID || e.From == order.ID }) == 0:
		return api.FarmWaiting, cmp.Or(f.obstacle(order), "it has yet to answer")
	}
	percent, isFetching := 100, false
	for _, e := range f.Edges {
		if m, err := e.Choose(order.Heads); err == nil && e.Release != order.Release && !e.Ready {
			if e.Sum != m.Sum {
				e.Parts = 0
			}
			percent, isFetching = min(percent, 100*e.Parts/m.Parts()), true
		}
	}
	state, detail = api.FarmFetching, fmt.Sprintf("%d%%", percent)
	if !isFetching {
		done := f.count(func(e records.EdgeProgram) bool { return e.Runs(order.Release) })
		state, detail = api.FarmSwitching, fmt.Sprintf("%d of %d edges run %s", done, len(f.Edges), order.Release)
	}
	if obstacle := f.obstacle(order); obstacle != "" {
		detail += "; " + obstacle
	}
	return state, detail
}

// obstacle says what a farm waits for, if that is more than its own next step.
func (f farm) obstacle(order records.UpgradeOrder) string {
	if !f.isLinked {
		return "its link is down"
	}
	for _, e := range f.Edges {
		switch {
		case e.Away:
			return e.Name + " is restarting or down. Start or retire it if that lasts"
		case e.OnTrial:
			return e.Name + " is on trial"
		case e.For == order.ID && e.Trouble != "":
			return e.Name + ": " + e.Trouble
		}
	}
	return ""
}

// News is what everybody may know of an upgrade that is not done. Why it has stopped can quote a log.
func (d *Desk) News() (string, error) {
	b, _, err := d.read()
	u := b.Latest
	switch {
	case u == nil || u.State == api.UpgradeDone || err != nil:
		return "", err
	case u.State == api.UpgradeRunning:
		return fmt.Sprintf("The upgrade to %s is in stage %d of %d. Edge machines restart for it, one at a time.", u.Order.Release, u.Begun, len(u.Stages)), nil
	}
	if farms, err := d.fleet(); err != nil || b.isClosed(farms) {
		return "", err
	}
	return fmt.Sprintf("The upgrade to %s has stopped in stage %d of %d. An admin can see why on the Admin page.", u.Order.Release, u.Begun, len(u.Stages)), nil
}

// isClosed reports whether an admin has made the latest upgrade final as far as it came, and no farm has left it since.
func (b *book) isClosed(farms fleet) (isFinal bool) {
	for id, order := range b.Orders {
		if order.Installs() && farms[id].failure(order) != "" {
			return false
		}
		isFinal = isFinal || order.ID == b.Latest.Order.ID && order.Goal == records.FinalRelease
	}
	return isFinal
}

// Upgrading lists the farms that have begun the upgrade that is under way, and not finished it.
func (d *Desk) Upgrading() ([]int, error) {
	b, _, err := d.read()
	if !b.isRunning() {
		return nil, err
	}
	return slices.DeleteFunc(b.Latest.begun(), func(id int) bool { return slices.Contains(b.Latest.Finished, id) }), err
}

// Show implements model.Upgrader.
func (d *Desk) Show() (api.Upgrades, error) {
	b, _, err := d.read()
	farms, farmsErr := d.fleet()
	if err := cmp.Or(err, farmsErr); err != nil {
		return api.Upgrades{}, err
	}
	out := api.Upgrades{Packages: []api.Package{}, Farms: []api.FarmUpgrade{}}
	for _, p := range b.Packages {
		if p.IsWhole {
			out.Packages = append(out.Packages, p.shown())
		}
	}
	if u := b.Latest; u != nil {
		out.Latest = &api.Upgrade{
			Release: u.Order.Release, State: u.State, Why: u.Why, Stages: u.Stages, Stage: u.Begun, NextStage: api.Time(u.NextAt), Started: api.Time(u.Order.ID), By: u.By,
		}
	}
	for _, id := range slices.Sorted(maps.Keys(farms)) {
		f := farms[id]
		shown := api.FarmUpgrade{Farm: id, Releases: f.releases(), Kept: f.kept(), Edges: []api.EdgeProgram{}}
		shown.State, shown.Detail = f.progress(b.Orders[id])
		if u := b.Latest; b.isRunning() {
			if stage := slices.IndexFunc(u.Stages, func(stage []int) bool { return slices.Contains(stage, id) }); stage >= u.Begun {
				shown.State, shown.Detail = api.FarmWaiting, fmt.Sprint("for stage ", stage+1)
			}
		}
		for _, e := range f.Edges {
			shown.Edges = append(shown.Edges, api.EdgeProgram{Name: e.Name, Release: e.Release, Kept: e.Kept, OnTrial: e.OnTrial, Processor: e.Processor, Keys: e.Keys})
		}
		out.Farms = append(out.Farms, shown)
	}
	return out, nil
}
