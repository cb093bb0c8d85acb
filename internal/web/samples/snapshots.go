package samples

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func streamOf(id assemble.StreamID) api.Stream {
	return api.Stream{Step: id.Step, Farm: id.Farm, Key: serve.KeyOf(id.Key)}
}

// survey is the Backend's, but gives no picture and no error where only headquarters has it.
func (s *Server) survey(c *serve.Call, scope *assemble.Scope) (*assemble.Picture, error) {
	pic, err := s.Backend.Survey(c.Context(), scope)
	if errors.Is(err, model.ErrAtHQ) {
		return nil, nil
	}
	return pic, err
}

// sentence ends a farm's plain words with a full stop. It starts them with a capital
// unless the first word could be a machine's name.
func sentence(words string) string {
	first, _, _ := strings.Cut(words, " ")
	if first != "" && !strings.ContainsFunc(first, func(r rune) bool { return r < 'a' || r > 'z' }) {
		words = strings.ToUpper(words[:1]) + words[1:]
	}
	return strings.TrimSuffix(words, ".") + "."
}

// contentsOf describes a scope and its picture, which may be nil.
func contentsOf(scope *assemble.Scope, pic *assemble.Picture) api.Contents {
	out := api.Contents{Window: serve.SpanOf(scope.Window), Catalog: scope.Catalog.Version, AtHQ: pic == nil}
	used := map[sample.KindID]bool{}
	for _, p := range scope.Parts {
		part := api.Part{Farm: p.Farm, Turbines: append([]int{}, p.Turbines...), Kinds: []int{}, Span: serve.SpanOf(p.Span)}
		for _, kind := range p.Kinds {
			part.Kinds, used[kind] = append(part.Kinds, int(kind)), true
		}
		out.Raw = append(out.Raw, part)
	}
	out.Kinds = slices.DeleteFunc(slices.Clone(scope.Catalog.Kinds), func(k catalog.Kind) bool { return !used[k.ID] })
	if pic == nil {
		return out
	}
	out.Progress, out.Missing = new(api.Progress(pic.Progress())), make([]api.Missing, len(pic.Missing))
	for i, m := range pic.Missing {
		out.Missing[i] = api.Missing{
			Stream: streamOf(m.StreamID), Count: m.Streams, Span: serve.SpanOf(m.Span),
			Reason: string(m.Reason), Detail: sentence(cmp.Or(m.Detail, assemble.Words(m.Reason))), Open: m.Open,
		}
		if m.Step > 0 {
			out.Missing[i].Name = scope.Rule.Plan.Steps[m.Step-1].Text
		} else {
			out.Missing[i].Name = scope.Catalog.Kinds[m.Key.Kind].Name
		}
	}
	for _, clock := range pic.Clocks {
		out.Clocks = append(out.Clocks, clockOf(clock))
	}
	out.Timing, out.Timings = string(pic.Timing), timingsOf(pic)
	out.Unsure, out.StatusCodes = unsureOf(pic), statusCodesOf(pic)
	for _, kinds := range pic.CheckedByTiming() {
		out.CheckedByTiming = append(out.CheckedByTiming, numberedOf(kinds))
	}
	for _, kinds := range pic.Unnumbered {
		out.Numbered = append(out.Numbered, numberedOf(kinds))
	}
	return out
}

// openPicture returns the status of the alert in the path, and the picture that it
// describes. The picture is nil at a farm that no longer holds the samples.
func (s *Server) openPicture(c *serve.Call, revision int) (*api.Picture, *assemble.Picture, error) {
	return s.tracePicture(c, revision, false)
}

// describe is openPicture without the markers. With quick, a farm checks only the causes of a large
// snapshot: it has to decode what it checks, and needs its cores for alerting.
func (s *Server) describe(c *serve.Call, revision int, quick bool) (*api.Picture, *assemble.Picture, error) {
	a, err := s.alerts.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return nil, nil, err
	}
	scope, err := s.Scope(&a)
	if err != nil {
		return nil, nil, err
	}
	out := &api.Picture{Derived: []api.Derived{}, Revisions: []api.Revision{}}
	var pic *assemble.Picture
	switch {
	case s.HQ != nil:
		pic, err = s.savedPicture(c, &a, revision, out)
	case revision != 0:
		return nil, nil, s.NotHQ()
	case quick:
		var little *assemble.Scope
		little, out.Unchecked = quickScope(scope)
		pic, err = s.survey(c, little)
	default:
		pic, err = s.survey(c, scope)
	}
	if err != nil {
		return nil, nil, err
	}
	if pic != nil {
		if s.HQ != nil {
			scope, a.Value = pic.Scope, pic.Alert.Value
		}
		for _, stream := range pic.DerivedStreams() {
			step := &scope.Rule.Plan.Steps[stream.Step-1]
			out.Derived = append(out.Derived, api.Derived{Stream: streamOf(stream.StreamID), Text: step.Text, Unit: step.Unit, Span: serve.SpanOf(stream.Span)})
		}
	}
	out.Alert, out.Contents, out.Provenance = s.alerts.AlertOf(&a), contentsOf(scope, pic), provenanceOf(scope, pic)
	out.Headline, out.Trigger, out.Models = alerts.Headline(&out.Alert, scope), triggerOf(scope, out.Derived), modelsOf(scope)
	out.Review = out.Alert.Review
	return out, pic, nil
}

// tracePicture is describe, with the way that a saved revision's markers took.
func (s *Server) tracePicture(c *serve.Call, revision int, quick bool) (*api.Picture, *assemble.Picture, error) {
	out, pic, err := s.describe(c, revision, quick)
	if err != nil || s.HQ == nil || out.Alert.Revision == 0 {
		return out, pic, err
	}
	return out, pic, s.addChannels(&out.Provenance, pic)
}

// savedPicture opens a revision by its number, and sets the alert's state to that
// revision's. So a revision that is saved meanwhile can't mix with it.
func (s *Server) savedPicture(c *serve.Call, a *model.Alert, number int, out *api.Picture) (*assemble.Picture, error) {
	revisions, err := s.HQ.Revisions(c.Context(), a.ID())
	if err != nil {
		return nil, err
	}
	if number == 0 && len(revisions) > 0 {
		number = revisions[len(revisions)-1].Number
	}
	found := number == 0
	for _, r := range revisions {
		out.Revisions = append(out.Revisions, api.Revision{Revision: r.Number, State: string(r.State), Saved: api.Time(r.Saved)})
		if r.Number == number {
			a.State, a.Revision, a.Saved, found = r.State, r.Number, r.Saved, true
		}
	}
	if !found {
		return nil, serve.NotFound("the alert's record has no revision %d", number)
	}
	return s.HQ.Picture(c.Context(), a.ID(), number)
}

// openSnapshot is openPicture for all the alerts of the snapshot in the path.
func (s *Server) openSnapshot(c *serve.Call) (*api.Snapshot, *assemble.Picture, error) {
	id := c.PathValue("snapshot")
	members, err := s.alerts.Members(c, id)
	if err != nil {
		return nil, nil, err
	}
	out := &api.Snapshot{ID: id, Farm: members[0].Farm, State: api.Complete, States: map[string]int{}, Members: s.alerts.AlertsOf(members), Rules: []api.Rule{}}
	scopes := make([]*assemble.Scope, len(members))
	for i, member := range out.Members {
		if scopes[i], err = s.Scope(&members[i]); err != nil {
			return nil, nil, err
		}
		rule := serve.RuleOf(scopes[i].Rule)
		listed := slices.ContainsFunc(out.Rules, func(r api.Rule) bool { return r.ID == rule.ID && r.Version == rule.Version })
		if !listed && member.ByHand == nil {
			out.Rules = append(out.Rules, rule)
		}
		out.States[member.State]++
		out.Saved = max(out.Saved, member.Saved)
	}
	if out.States[api.Collecting] > 0 {
		out.State, out.Saved = api.Collecting, 0
	} else if out.States[api.Partial] > 0 {
		out.State = api.Partial
	}
	union := assemble.Union(scopes)
	var pic *assemble.Picture
	// A farm lets go of what headquarters has saved, and would list that as missing.
	if s.HQ != nil || out.States[api.Collecting] == len(members) {
		if pic, err = s.survey(c, union); err != nil {
			return nil, nil, err
		}
	}
	out.Contents = contentsOf(union, pic)
	out.Review = alerts.SharedReview(members)
	return out, pic, nil
}

func (s *Server) ShowPicture(c *serve.Call) (any, error) {
	p := c.Params()
	revision, quick := p.Number("revision", math.MaxInt32), p.Flag("quick")
	if err := p.Done(); err != nil {
		return nil, err
	}
	out, pic, err := s.tracePicture(c, revision, quick != nil && *quick)
	if err == nil && pic != nil {
		isGridVoltage := func(id sample.KindID) bool { return pic.Catalog.Kinds[id].IsGridVoltage() }
		out.GridVoltage = slices.ContainsFunc(pic.Parts, func(part plan.Part) bool { return slices.ContainsFunc(part.Kinds, isGridVoltage) })
	}
	return out, err
}

func (s *Server) ShowSnapshot(c *serve.Call) (any, error) {
	out, _, err := s.openSnapshot(c)
	return out, err
}
