package alerts

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// The limits of a snapshot by hand, besides records.LongestByHand.
const (
	furthestAhead = 5 * sample.Minute
	furthestBack  = 30 * 24 * sample.Hour
	mostSamples   = 200_000_000
	maxKey        = 200
)

// TakeSnapshot answers a request for a snapshot by hand.
func (s *Server) TakeSnapshot(c *serve.Call) (any, error) {
	var req api.SnapshotRequest
	if err := c.ReadUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	if err := cmp.Or(serve.Short("key", req.Key, maxKey), serve.Short("note", req.Note, maxNote)); err != nil {
		return nil, err
	}
	number := s.numberOf(c, req)
	asked, err := s.Backend.Alert(c.Context(), records.AlertID(number))
	var leftOut []int
	if errors.Is(err, model.ErrNotFound) {
		asked, leftOut, err = s.takeNew(c, &req, number)
	}
	if err != nil {
		return nil, err
	}
	order, err := s.orderOf(c, &asked)
	for _, farm := range leftOut {
		order.Warnings = append(order.Warnings, fmt.Sprintf("This leaves out the earlier snapshot's sensors on farm %d, since a snapshot by hand is of one farm.", farm))
	}
	if !req.DryRun {
		order.Alert = new(s.AlertOf(&asked))
	}
	return order, err
}

// numberOf tells a request from every other but its repeats. One at headquarters and one at a
// farm never share a number: with the link down, they could not agree on what "now" was.
func (s *Server) numberOf(c *serve.Call, req api.SnapshotRequest) uint64 {
	req.Key = cmp.Or(req.Key, rand.Text())
	sum := sha256.Sum256(serve.MustJSON([]any{s.Farm, c.Who.Name, req}))
	return binary.BigEndian.Uint64(sum[:])
}

// takeNew works out a request that this machine has not had before, and stores it unless it is a dry run.
// It also returns the other farms of the snapshot that the request adds to.
func (s *Server) takeNew(c *serve.Call, req *api.SnapshotRequest, number uint64) (asked model.Alert, leftOut []int, err error) {
	err = s.Compute(c, func() error {
		now := sample.Now()
		from, err := s.originOf(c, req.MoreOf, now)
		if err != nil {
			return err
		}
		asked.Alert, err = s.resolve(c, req, number, from, now)
		leftOut = from.farmsBesides(asked.Farm)
		return err
	})
	if err == nil {
		asked, err = s.store(c, asked, req.DryRun)
	}
	return asked, leftOut, err
}

// store keeps a request if its farm has room for one more, unless it is a dry run.
func (s *Server) store(c *serve.Call, asked model.Alert, dryRun bool) (model.Alert, error) {
	leave, err := s.Asking.Enter(c)
	if err != nil {
		return asked, err
	}
	defer leave()
	if err = model.RoomByHand(c.Context(), s.Backend, asked.Farm); err == nil && !dryRun {
		err = s.Backend.TakeSnapshot(c.Context(), asked.Alert) // Another machine may have taken the last place.
	}
	if errors.Is(err, model.ErrTooManyUnsaved) {
		err = serve.Throttled("farm %d already has %d snapshots by hand that are not yet saved: wait for one of them", asked.Farm, records.MostUnsavedByHand)
	}
	if err != nil || dryRun {
		return asked, err
	}
	s.Audit(c, "asked for the snapshot %s by hand", asked.Snapshot)
	return s.Backend.Alert(c.Context(), asked.ID()) // A repeat on another machine may have come first.
}

// origin is what a request's defaults come from.
type origin struct {
	farm, turbine int
	at            sample.Time
	window        sample.Span
	parts         []plan.Part      // Of the snapshot that it adds to.
	catalog       *catalog.Catalog // Likewise, or nil.
}

// losesGroupsIn reports whether a later catalogue lacks some of the snapshot's streams on a farm.
func (o *origin) losesGroupsIn(cat *catalog.Catalog, farm int) bool {
	return slices.ContainsFunc(o.parts, func(p plan.Part) bool {
		return p.Farm == farm && slices.ContainsFunc(p.Groups(o.catalog), func(g sample.Group) bool { return !cat.Has(cat.Farm(p.Farm).Turbine(g.Turbine), g.Kind) })
	})
}

// farmsBesides lists the other farms that the snapshot has streams of.
func (o *origin) farmsBesides(farm int) (others []int) {
	for _, part := range o.parts {
		if part.Farm != farm && len(part.Turbines) > 0 {
			others = append(others, part.Farm)
		}
	}
	slices.Sort(others)
	return slices.Compact(others)
}

// resolve fixes a request's window and streams.
func (s *Server) resolve(c *serve.Call, req *api.SnapshotRequest, number uint64, from origin, now sample.Time) (records.Alert, error) {
	config, err := s.Config()
	if err != nil {
		return records.Alert{}, err
	}
	cat := config.Catalog
	farm, err := s.FindFarm(config, cmp.Or(req.Farm, from.farm, s.FarmOfNames(cat, req.TurbineNames...)))
	if err != nil {
		return records.Alert{}, err
	}
	at, window, err := windowOf(req, from, now)
	if err != nil {
		return records.Alert{}, err
	}
	parts, err := s.streamsOf(req, from, cat, farm)
	if existsNow := err == nil; from.losesGroupsIn(cat, farm) {
		cat = from.catalog
		if parts, err = s.streamsOf(req, from, cat, farm); err != nil && existsNow {
			err = serve.Conflict("that names a turbine or sensor which is newer than the earlier snapshot, whose own sensors have changed since: ask for it without more_of")
		}
	}
	if err != nil {
		return records.Alert{}, err
	}
	asked := &records.ByHand{Number: number, By: c.Who.Name, Note: strings.TrimSpace(req.Note), MoreOf: req.MoreOf, Catalog: cat.Version, Window: window}
	asked.Parts, _ = plan.ReachBack(cat, tidyParts(cat, farm, parts, window), window, plan.Lead)
	switch cost := costOf(cat, asked.Parts); {
	case cost.Sensors == 0:
		return records.Alert{}, serve.BadRequest("none of those turbines has any of those sensors")
	case cost.Samples > mostSamples:
		return records.Alert{}, serve.BadRequest("that is about %s, and a snapshot by hand has %s at most: ask for fewer sensors or turbines, or a shorter time",
			millions(cost.Samples), millions(mostSamples))
	}
	return asked.Alert(farm, focusOf(asked, from, farm), now, at), nil
}

// originOf reads the alert or snapshot that a request adds to. With none, a request is like an alert now.
func (s *Server) originOf(c *serve.Call, id string, now sample.Time) (origin, error) {
	if id == "" {
		return origin{at: now, window: plan.Window(now)}, nil
	}
	var alerts []model.Alert
	var err error
	if _, isAlert := parseAlertID(id); isAlert {
		alerts, err = s.findAlerts(c, []string{id})
	} else {
		alerts, err = s.Members(c, id)
	}
	if err != nil {
		return origin{}, err
	}
	scopes := make([]*assemble.Scope, len(alerts))
	for i := range alerts {
		if scopes[i], err = s.Scope(&alerts[i]); err != nil {
			return origin{}, err
		}
	}
	union, first := assemble.Union(scopes), &alerts[0]
	return origin{farm: first.Farm, turbine: first.Key.Turbine, at: first.Time, window: union.Window, parts: union.Parts, catalog: scopes[0].Catalog}, nil
}

// windowOf returns a request's time of interest, and the window around it with both its ends.
func windowOf(req *api.SnapshotRequest, from origin, now sample.Time) (at sample.Time, window sample.Span, err error) {
	at = cmp.Or(sample.Time(req.At), from.at)
	if req.AgoSeconds != 0 {
		at = now - lengthOf(&req.AgoSeconds, 0)
	}
	before, after := lengthOf(req.BeforeSeconds, from.at-from.window.From-1), lengthOf(req.AfterSeconds, from.window.To-from.at)
	switch {
	case req.At != 0 && req.AgoSeconds != 0:
		err = serve.BadRequest("give at or ago_s, and not both")
	case before < 0 || after < 0 || req.AgoSeconds < 0:
		err = serve.BadRequest("a length of time can't be negative")
	case before+after < sample.Second || before+after > records.LongestByHand:
		err = serve.BadRequest("a snapshot by hand lasts a second at least, and an hour at most")
	case at > now+furthestAhead-after:
		err = serve.BadRequest("a snapshot by hand ends 5 minutes from now at the latest, and it is now %s", serve.UTC(now))
	case at < now-furthestBack+before:
		err = serve.BadRequest("a snapshot by hand begins 30 days ago at the earliest, and it is now %s", serve.UTC(now))
	}
	return at, sample.Span{From: at - before - 1, To: at + after}, err
}

// lengthOf converts some seconds, if they are given. Too many stay too many, and don't overflow.
func lengthOf(seconds *float64, otherwise sample.Time) sample.Time {
	if seconds == nil {
		return otherwise
	}
	return sample.Time(math.Round(min(max(*seconds, -1), 2*furthestBack.Seconds()) * float64(sample.Second)))
}

// streamsOf lists the streams that a request asks for. Its parts have no spans, and may overlap.
func (s *Server) streamsOf(req *api.SnapshotRequest, from origin, cat *catalog.Catalog, farm int) ([]plan.Part, error) {
	parts := slices.DeleteFunc(slices.Clone(from.parts), func(p plan.Part) bool { return p.Farm != farm || len(p.Turbines) == 0 })
	turbines, err := namedTurbines(req, cat, farm)
	if err != nil {
		return nil, err
	}
	named := plan.Part{Turbines: turbines}
	if strings.TrimSpace(req.Sensors) != "" {
		if named.Kinds, err = s.Names.Of(cat).Kinds(req.Sensors); err != nil {
			return nil, serve.BadRequest("%s", err)
		}
	}
	ofFarm := plan.Part{Turbines: cat.StationsWith(farm, named.Kinds), Kinds: slices.Clone(named.Kinds)}
	if len(parts) > 0 {
		return append(added(parts, named, from, farm), ofFarm), nil
	}
	switch {
	case len(named.Kinds) > 0:
	case len(named.Turbines) > 0:
		named.Kinds = cat.InUse()
	default:
		named.Kinds = cat.Related()
	}
	if len(named.Turbines) == 0 {
		for _, turbine := range cat.Farm(farm).Turbines {
			named.Turbines = append(named.Turbines, turbine.ID)
		}
	}
	return []plan.Part{named, ofFarm}, nil
}

// added gives a snapshot's own turbine the kinds that are named, and the turbines that are named both those and
// the snapshot's kinds. If it is about no one turbine, all of its turbines get the kinds that are named.
func added(parts []plan.Part, named plan.Part, from origin, farm int) []plan.Part {
	own := plan.Part{Kinds: slices.Clone(named.Kinds), Turbines: turbinesOf(parts)}
	if from.turbine != 0 && from.farm == farm {
		own.Turbines = []int{from.turbine}
	}
	for _, part := range parts {
		named.Kinds = append(named.Kinds, part.Kinds...)
	}
	return append(parts, own, named)
}

// namedTurbines returns the turbines that a request gives by number or by name.
func namedTurbines(req *api.SnapshotRequest, cat *catalog.Catalog, farm int) (ids []int, err error) {
	for _, id := range req.Turbines {
		if cat.Farm(farm).Turbine(id) == nil {
			return nil, serve.NotFound("farm %d has no turbine %d", farm, id)
		}
		ids = append(ids, id)
	}
	names := cat.Names()
	for _, name := range req.TurbineNames {
		if run := typedRun(cat, names, farm, name); run != nil {
			ids = append(ids, run...)
			continue
		}
		turbine, err := serve.TypedTurbine(names, farm, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, turbine.ID)
	}
	return ids, nil
}

var runOfNumbers = regexp.MustCompile(`^\s*(\d+) ?(?:-|–|to) ?(\d+)\s*$`)

// typedRun reads "1-3", as turbines are printed, if the farm has both ends and no turbine of that name.
func typedRun(cat *catalog.Catalog, names *catalog.Names, farm int, text string) (ids []int) {
	ends := runOfNumbers.FindStringSubmatch(text)
	if ends == nil || names.Typed(farm, strings.TrimSpace(text)) != nil {
		return nil
	}
	first, last := names.Typed(farm, ends[1]), names.Typed(farm, ends[2])
	if first == nil || last == nil {
		return nil
	}
	for _, t := range cat.Farm(farm).Turbines {
		if first.ID <= t.ID && t.ID <= last.ID {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// tidyParts makes a scope that has each group of some parts once, after the empty part for causes. Turbines with the same kinds share a part.
func tidyParts(cat *catalog.Catalog, farm int, parts []plan.Part, window sample.Span) []plan.Part {
	kindsOn := map[int]sample.Kinds{}
	for _, part := range parts {
		kinds := sample.KindsOf(part.Kinds...)
		for _, id := range part.Turbines {
			if turbine := cat.Farm(farm).Turbine(id); turbine != nil {
				kindsOn[id] = kindsOn[id].Or(kinds.And(sample.KindsOf(cat.Models[turbine.Model].Kinds...)))
			}
		}
	}
	tidy := []plan.Part{{Farm: farm, Span: window}}
	for _, id := range slices.Sorted(maps.Keys(kindsOn)) {
		kinds := slices.Collect(kindsOn[id].All())
		switch i := slices.IndexFunc(tidy, func(p plan.Part) bool { return slices.Equal(p.Kinds, kinds) }); {
		case len(kinds) == 0:
		case i < 0:
			tidy = append(tidy, plan.Part{Farm: farm, Turbines: []int{id}, Kinds: kinds, Span: window})
		default:
			tidy[i].Turbines = append(tidy[i].Turbines, id)
		}
	}
	return tidy
}

// turbinesOf lists the turbines of some parts, rising.
func turbinesOf(parts []plan.Part) (ids []int) {
	for _, part := range parts {
		ids = append(ids, part.Turbines...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// focusOf returns the turbine that a request is about, or zero if it is about several alike.
func focusOf(asked *records.ByHand, from origin, farm int) int {
	switch turbines := turbinesOf(asked.Parts); {
	case len(turbines) == 1:
		return turbines[0]
	case from.farm == farm && slices.Contains(turbines, from.turbine):
		return from.turbine
	}
	return 0
}

func millions(samples int64) string {
	return fmt.Sprintf("%s million samples", api.Count((samples+999_999)/1e6, ""))
}
