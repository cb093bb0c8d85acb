// Package cases serves cases: one problem's alerts, words and files, and their export as signed evidence.
package cases

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/samples"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const usualPage, maxPage = 100, 1000

var always = sample.Span{To: sample.Forever}

// Server answers this package's routes.
type Server struct {
	*serve.Core
	alerts  *alerts.Server
	samples *samples.Server
	// fleet is limited to no farms. Only that has the version of a rule that stopped watching the caller's.
	fleet  *serve.Core
	shares *shares
}

// New returns one machine's Server.
func New(core, fleet *serve.Core, alerts *alerts.Server, samples *samples.Server) *Server {
	return &Server{core, alerts, samples, fleet, &shares{held: map[string]int64{}}}
}

func isAbsent(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeNotFound || errors.Is(err, model.ErrNotFound)
}

func noCase(c *serve.Call, err error) error {
	if errors.Is(err, model.ErrNotFound) {
		return serve.NotFound("there is no case %s", c.PathValue("case"))
	}
	return err
}

// find returns the case in the path.
func (s *Server) find(c *serve.Call) (*model.Case, error) {
	if s.HQ == nil {
		return nil, s.NotHQ()
	}
	found, err := s.HQ.Case(c.PathValue("case"))
	return found, noCase(c, err)
}

func (s *Server) describe(c *serve.Call, k *model.Case) (api.Case, error) {
	out := api.Case{
		ID: k.ID, Farm: k.Farm, Title: k.Title, Cause: k.Cause, WorkOrder: k.WorkOrder, Note: k.Note, Version: k.Version,
		Hold: k.Hold, Follow: k.Follow, Closed: k.Closed, Turbines: []int{}, Files: []api.CaseFile{},
		OpenedBy: k.OpenedBy, Opened: api.Time(k.Opened), ChangedBy: k.ChangedBy, Changed: api.Time(k.Changed),
	}
	for _, file := range k.Files {
		out.Files = append(out.Files, file.Shown())
	}
	for _, a := range k.Added {
		if out.First, out.Last = cmp.Or(out.First, api.Time(a.Time)), api.Time(a.Time); a.Turbine != 0 {
			out.Turbines = append(out.Turbines, a.Turbine)
		}
	}
	slices.Sort(out.Turbines)
	out.Turbines = slices.Compact(out.Turbines)
	taken, err := k.TakenIn(c.Context(), s.Backend, always, api.MaxCaseAlerts+1)
	if len(taken) > 0 {
		out.Last = max(out.Last, api.Time(taken[0].Time))
	}
	out.Count, out.More = len(k.Added)+min(len(taken), api.MaxCaseAlerts), len(taken) > api.MaxCaseAlerts
	return out, err
}

// place is where a case is in a list, as text that falls down the list.
func place(k *model.Case) string { return fmt.Sprintf("%016x-%s", k.Changed, k.ID) }

func hasWords(k *model.Case, words []string) bool {
	if len(words) == 0 {
		return true
	}
	text := strings.ToLower(strings.Join([]string{k.ID, k.Title, k.Cause, k.WorkOrder, k.Note}, "\n"))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// List answers with an api.CasePage.
func (s *Server) List(c *serve.Call) (any, error) {
	p := c.Params()
	farm, turbine, closed := p.Number("farm", math.MaxInt32), p.Number("turbine", math.MaxInt32), p.Flag("closed")
	words, ids := strings.Fields(strings.ToLower(p.Text("words"))), p.List("alert")
	limit, from := cmp.Or(p.Number("limit", maxPage), usualPage), p.Text("page")
	if len(ids) > api.MaxCaseAlerts {
		p.Refuse("alert", fmt.Sprintf("given at most %d times", api.MaxCaseAlerts))
	}
	if err := p.Done(); err != nil {
		return nil, err
	}
	var wanted []model.Alert
	for _, id := range ids {
		a, err := s.alerts.FindAlert(c, id)
		if isAbsent(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		wanted = append(wanted, a)
	}
	all, err := s.HQ.Cases()
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(k *model.Case) bool {
		return farm != 0 && k.Farm != farm || closed != nil && k.Closed != *closed || from != "" && place(k) > from || !hasWords(k, words) ||
			turbine != 0 && !slices.ContainsFunc(k.Added, func(a model.CaseAlert) bool { return a.Turbine == turbine })
	})
	slices.SortFunc(all, func(a, b *model.Case) int { return cmp.Or(cmp.Compare(b.Changed, a.Changed), cmp.Compare(b.ID, a.ID)) })
	page := api.CasePage{Cases: []api.Case{}}
	for _, k := range all {
		var matches []string
		for i := range wanted {
			if k.Has(&wanted[i]) {
				matches = append(matches, wanted[i].ID().String())
			}
		}
		if len(ids) > 0 && matches == nil {
			continue
		} else if len(page.Cases) == limit {
			page.Next = place(k)
			break
		}
		one, err := s.describe(c, k)
		if err != nil {
			return nil, err
		}
		one.Matches = matches
		page.Cases = append(page.Cases, one)
	}
	return page, nil
}

// Show answers with an api.CaseDetail.
func (s *Server) Show(c *serve.Call) (any, error) {
	k, err := s.find(c)
	if err != nil {
		return nil, err
	}
	detail, _, err := s.detail(c, k, always, api.MaxCaseAlerts)
	return detail, err
}

// detail also returns its alerts as they are stored.
func (s *Server) detail(c *serve.Call, k *model.Case, within sample.Span, limit int) (out api.CaseDetail, members []model.Alert, err error) {
	if out.Case, err = s.describe(c, k); err != nil {
		return out, nil, err
	}
	members, gone, err := k.Alerts(c.Context(), s.Backend, within, limit)
	if err != nil {
		return out, nil, err
	}
	more, err := model.SnapshotsOf(c.Context(), s.Backend, k.Farm, members)
	out.Alerts, out.Snapshots, out.TakenIn, out.Gone = s.alerts.AlertsOf(members), s.alerts.AlertsOf(more), []string{}, []string{}
	for i := range members {
		if id := members[i].ID(); !k.IsAdded(id) {
			out.TakenIn = append(out.TakenIn, id.String())
		}
	}
	for _, id := range gone {
		out.Gone = append(out.Gone, id.String())
	}
	return out, members, err
}
