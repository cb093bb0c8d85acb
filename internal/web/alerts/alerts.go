package alerts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxPage = 20_000
	// maxMembers is beyond any snapshot: a farm has some 90,000 sensors.
	maxMembers = 1 << 20
	maxNote    = 2000
	maxNotes   = 50
)

// namePlace adds what the catalogue in force calls an alert's farm and turbine.
func (s *Server) namePlace(a *api.Alert) {
	config := s.Backend.Config()
	if config == nil || config.Catalog.Farm(a.Farm) == nil {
		return
	}
	farm := config.Catalog.Farm(a.Farm)
	a.FarmName = farm.Name
	if turbine := farm.Turbine(a.Turbine); turbine != nil {
		a.TurbineName, a.Station = turbine.Name, turbine.Station
	}
}

func (s *Server) AlertOf(a *model.Alert) api.Alert {
	out := api.Alert{
		ID: a.ID().String(), Farm: a.Farm, Key: serve.KeyOf(a.Key), Rule: a.Rule, RuleVersion: a.Version,
		Severity: a.Severity.String(), Value: api.Float(a.Value),
		Time: api.Time(a.Time), Raised: api.Time(a.Raised), Received: api.Time(a.Received), OnTrends: a.OnTrends,
		Active: a.Cleared == 0, Cleared: api.Time(a.Cleared), ClearedBy: a.ClearedBy, Unchecked: a.Unchecked, Shelved: s.IsShelved(a),
		Snapshot: a.Snapshot, State: a.ShownState(), WaitsForFarm: a.WaitsForFarm,
		Standing: string(a.Stands()), StandingReason: a.StandingReason, Without: SkipsOf(a.Without),
		Review: reviewOf(a.Review), SilentSince: api.Time(a.SilentSince), EndUnsure: a.EndUnsure,
	}
	if out.Timing = string(a.Timing.Timing); out.Timing != "" {
		out.TimingReason = "Some of its samples " + api.TimingWords(out.Timing, int64(a.Timing.Lag)) + "."
	}
	if model.HasRecord(a) {
		out.Revision, out.Saved = a.Revision, api.Time(a.Saved)
	}
	if a.Ack != nil {
		out.Ack = &api.Ack{By: a.Ack.By, Note: a.Ack.Note, At: api.Time(a.Ack.At)}
	}
	for _, action := range a.Notes() {
		out.Notes = append(out.Notes, noteOf(action))
	}
	s.namePlace(&out)
	if a.ByHand != nil {
		out.ByHand, out.Value, out.Cleared = byHandOf(a.ByHand), api.Float(math.NaN()), 0
		return out
	}
	addCourse(&out, a.Course)
	if a.Snapshot == "" && s.HQ == nil {
		out.StandingReason = strings.TrimSpace(out.StandingReason + " The farm has not recorded it yet, so it may be on one machine only.")
	}
	rule, cat := s.Backend.RuleOf(&a.Alert)
	if rule != nil {
		out.RuleName, out.Message, out.Unit = rule.Name, rule.Plan.Message, rule.Plan.UnitAt(a.Severity)
		out.Test, out.Silent = rule.Test, rule.Plan.SilentAt(a.Severity)
	} else if config := s.Backend.Config(); config != nil {
		cat = config.Catalog
	}
	out.SensorName = serve.SensorName(cat, a.Key)
	if rule != nil && cat != nil {
		out.ValueName, out.ValueWord = valueName(&out, &rule.Plan, cat), valueWord(&out, &rule.Plan, cat)
	}
	return out
}

func noteOf(action records.Action) api.Note {
	note := api.Note{Action: api.NoteAck, Ack: api.Ack{By: action.By, Note: action.Note, At: api.Time(action.At)}}
	if action.Clear {
		note.Action = api.NoteClear
	}
	return note
}

func (s *Server) AlertsOf(alerts []model.Alert) []api.Alert {
	out := make([]api.Alert, len(alerts))
	for i := range alerts {
		out[i] = s.AlertOf(&alerts[i])
	}
	return out
}

func parseAlertID(text string) (records.AlertID, bool) {
	digits, ok := strings.CutPrefix(text, "a")
	n, err := strconv.ParseUint(digits, 16, 64)
	return records.AlertID(n), ok && err == nil && len(digits) == 16
}

// absent says that something isn't here.
func (s *Server) absent(what, id string) error {
	if s.HQ == nil {
		return serve.NotFound("farm %d has no %s %s among its recent ones; headquarters keeps them all", s.Farm, what, id)
	}
	return serve.NotFound("there is no %s %s", what, id)
}

func (s *Server) FindAlert(c *serve.Call, text string) (model.Alert, error) {
	id, ok := parseAlertID(text)
	if !ok {
		return model.Alert{}, serve.NotFound("%q is not an alert's id, which is \"a\" and 16 hexadecimal digits", text)
	}
	a, err := s.Backend.Alert(c.Context(), id)
	if errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrDeleted) {
		err = s.absent("alert", text)
	}
	return a, err
}

// Members returns a snapshot's alerts, oldest first.
func (s *Server) Members(c *serve.Call, snapshot string) ([]model.Alert, error) {
	alerts, err := s.Backend.Alerts(c.Context(), model.Query{Snapshot: snapshot, Limit: maxMembers})
	if err == nil && len(alerts) == 0 {
		err = s.absent("snapshot", snapshot)
	}
	alerts = slices.Clone(alerts)
	slices.Reverse(alerts)
	return alerts, err
}

// membersInTurn is members for a request that holds no turn on a processor.
func (s *Server) membersInTurn(c *serve.Call, snapshot string) (alerts []model.Alert, err error) {
	err = s.PromptShare(c).Do(c.Context(), func() error {
		alerts, err = s.Members(c, snapshot)
		return err
	})
	return alerts, err
}

func (s *Server) ShowAlert(c *serve.Call) (any, error) {
	a, err := s.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return nil, err
	}
	return s.AlertOf(&a), nil
}

func SeverityNames() []string {
	return []string{plan.Warn.String(), plan.Alert.String(), plan.Critical.String()}
}

// SeverityNamed returns zero for a name that is not one.
func SeverityNamed(name string) plan.Severity {
	return plan.Severity(1 + slices.Index(SeverityNames(), name))
}

// filterOf reads the parameters that a search and the feed share.
func filterOf(p *serve.Params) model.Query {
	return model.Query{
		Farm: p.Number("farm", math.MaxInt32), Turbine: p.Number("turbine", math.MaxInt32), Rule: p.Number("rule", math.MaxInt32),
		Snapshot: p.Text("snapshot"),
		Severity: SeverityNamed(p.Choice("severity", SeverityNames()...)),
	}
}

// SearchOf reads the parameters of a search, apart from its paging.
func SearchOf(p *serve.Params) model.Query {
	q := filterOf(p)
	q.Since, _ = p.Period("since")
	_, q.Until = p.Period("until")
	q.Standing = records.Standing(p.Choice("standing", api.Provisional, api.Confirmed, api.Withdrawn, api.Unjudged))
	q.State = p.Choice("state", api.Pending, api.Collecting, api.Partial, api.Complete)
	if q.Verdict = p.Choice("verdict", append(api.Verdicts(), "none")...); q.Verdict == "none" {
		q.Verdict, q.NoVerdict = "", true
	}
	q.Subject = subjectAsked(p)
	q.Active, q.Acked, q.Shelved = p.Flag("active"), p.Flag("acked"), p.Flag("shelved")
	byHand, linked := *cmp.Or(p.Flag("by_hand"), new(bool)), *cmp.Or(p.Flag("linked"), new(bool))
	if q.ByHand = byHand || linked; byHand != linked {
		q.Linked = &linked
	}
	if q.Reason = records.LinkReason(p.Choice("reason", api.LinkOnset, api.LinkEnd, api.LinkOddest, api.LinkRecorded)); q.Reason != "" {
		q.ByHand = true
	}
	return q
}

func (s *Server) Acknowledge(c *serve.Call) (any, error) { return s.act(c, false) }
func (s *Server) Clear(c *serve.Call) (any, error)       { return s.act(c, true) }

// act acknowledges or clears alerts. One that is so already still takes the note.
func (s *Server) act(c *serve.Call, clear bool) (any, error) {
	var req api.Action
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	req.Key = cmp.Or(req.Key, c.Header.Get(api.KeyHeader))
	alerts, err := s.targets(c, &req)
	if err != nil {
		return nil, err
	}
	byFarm, count := map[int][]records.Action{}, 0
	ack := records.Ack{By: c.Who.Name, Note: strings.TrimSpace(req.Note), At: sample.Now()}
	if ack.Note != "" {
		ack.Key = req.Key
	}
	for _, a := range alerts {
		if a.ByHand != nil {
			return nil, serve.Conflict("%s is a %s, so there is no alert to acknowledge or clear", a.Snapshot, byHandOf(a.ByHand).What())
		}
		action := records.Action{Alert: a.ID(), Clear: clear, Ack: ack}
		if a.HasLike(action) {
			continue
		}
		if ack.Note != "" && len(a.Remarks) >= maxNotes {
			return nil, serve.Conflict("alert %s already has %d notes, and takes no more", a.ID(), maxNotes)
		}
		byFarm[a.Farm] = append(byFarm[a.Farm], action)
	}
	verb := "acknowledged"
	if clear {
		verb = "cleared"
	}
	for _, farm := range slices.Sorted(maps.Keys(byFarm)) {
		actions := byFarm[farm]
		if err := s.Backend.Act(c.Context(), farm, actions); err != nil {
			return nil, err
		}
		count += len(actions)
		what := fmt.Sprintf("%s alert %s", verb, actions[0].Alert)
		if len(actions) > 1 {
			what += fmt.Sprintf(" and %d more of farm %d", len(actions)-1, farm)
		}
		if ack.Note != "" {
			what += ": " + ack.Note
		}
		s.Audit(c, "%s", what)
	}
	return api.Done{Count: count}, nil
}

func (s *Server) targets(c *serve.Call, req *api.Action) ([]model.Alert, error) {
	if err := cmp.Or(serve.Short("note", req.Note, maxNote), serve.Short("key", req.Key, maxKey)); err != nil {
		return nil, err
	}
	if (req.Snapshot == "") == (len(req.Alerts) == 0) {
		return nil, serve.BadRequest("give either alerts or a snapshot")
	}
	if req.Snapshot != "" {
		return s.membersInTurn(c, req.Snapshot)
	}
	return s.findAlerts(c, req.Alerts)
}

// findAlerts returns each of the named alerts once.
func (s *Server) findAlerts(c *serve.Call, ids []string) ([]model.Alert, error) {
	slices.Sort(ids)
	var alerts []model.Alert
	for _, id := range slices.Compact(ids) {
		a, err := s.FindAlert(c, id)
		if err != nil {
			return nil, err
		}
		alerts = append(alerts, a)
	}
	return alerts, nil
}

func SkipsOf(skips []records.Skip) (out []api.Skip) {
	for _, skip := range skips {
		out = append(out, api.Skip{Turbine: skip.Group.Turbine, Kind: int(skip.Group.Kind), Span: serve.SpanOf(skip.Span), Lost: skip.Lost, Unsure: string(skip.Unsure)})
	}
	return out
}
