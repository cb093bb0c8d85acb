package web_test

import (
	"archive/zip"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// pastCase is of turbine 2, whose bearings sent all, half and all of their samples in three periods, three hours ago.
type pastCase struct {
	*caseSite
	id    string
	start trend.Period
}

func newPastCase(t *testing.T) *pastCase {
	s := &pastCase{caseSite: newCaseSite(t)}
	s.start = trend.PeriodOf(s.now) - 20
	for period, share := range []float64{1, 0.5, 1} {
		s.send(0, period, share)
	}
	s.backend.With(func(state *webtest.State) { state.History[0].At = s.start.Start() })
	s.raise(1, 2, 190)
	s.id = s.open(api.CaseRequest{Add: []string{s.raise(1, 2, 185)}})
	return s
}

func (s *pastCase) send(id sample.KindID, period int, share float64) {
	kind := &s.backend.Config().Catalog.Kinds[id]
	stats := slices.Repeat([]trend.Stat{{Mean: 60, Min: 59, Max: 61, Count: uint32(600 * kind.Hz * share)}}, kind.Count)
	row := trend.Row{Group: sample.Group{Turbine: 2, Kind: id}, Period: s.start + trend.Period(period), Version: 1 << 60, Stats: stats}
	must.Do(s.backend.Trends.Put(s.Context(), 1, trend.Chunks([]trend.Row{row})))
}

// reimport changes the catalogue in the middle of a period.
func (s *pastCase) reimport(period int, change func(*catalog.Catalog)) {
	var next catalog.Catalog
	must.Do(json.Unmarshal(must.Get(json.Marshal(s.backend.Config().Catalog)), &next))
	change(&next)
	must.Get(s.SetCatalog(s.Context(), &next))
	s.backend.With(func(state *webtest.State) {
		state.History[len(state.History)-1].At = (s.start + trend.Period(period)).Start() + 5*sample.Minute
	})
}

// evidence gives the state of watching at the start of each of some periods, and then what the export has of trends and other alerts.
func (s *pastCase) evidence(periods int) (watching []string, trends, others string) {
	files, _ := s.export(s.id, client.CaseExport{Days: 1})
	for _, row := range must.Get(csv.NewReader(must.Get(files.Open("watching.csv"))).ReadAll())[1:] {
		for period := range trend.Period(periods) {
			if at := api.Time((s.start + period).Start()).String(); row[4] <= at && at < row[5] {
				watching = append(watching, row[6])
			}
		}
	}
	return watching, textOf(files, "trends/turbine2.csv"), textOf(files, "other-alerts.csv")
}

func textOf(files *zip.Reader, name string) string {
	data, _ := fs.ReadFile(files, name) // One that is not there is empty.
	return string(data)
}

func giveBearingsANewID(c *catalog.Catalog) {
	kind := c.Kinds[0]
	kind.ID = sample.KindID(len(c.Kinds))
	c.Kinds, c.Models[0].Kinds = append(c.Kinds, kind), append(c.Models[0].Kinds[1:], kind.ID)
}

func TestAnImportChangesNothingThatACaseSaysOfThePast(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over a second")
	}
	for name, change := range map[string]func(*catalog.Catalog){
		"a lower rate":     func(c *catalog.Catalog) { c.Kinds[0].Hz /= 10 },
		"a higher rate":    func(c *catalog.Catalog) { c.Kinds[0].Hz *= 2 },
		"a turbine's rate": func(c *catalog.Catalog) { c.Farms[0].Turbines[1].Hz = 0.1 },
		"a larger count":   func(c *catalog.Catalog) { c.Kinds[0].Count++ },
		"a smaller count":  func(c *catalog.Catalog) { c.Kinds[0].Count = 1 },
		"a new id":         giveBearingsANewID,
		"no farm":          func(c *catalog.Catalog) { c.Farms = c.Farms[1:] },
		"no turbine": func(c *catalog.Catalog) {
			c.Farms[0].Turbines = []catalog.Turbine{{ID: 1, Feeder: 1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPastCase(t)
			_, trends, others := s.evidence(3)
			equal(t, "rows before", fmt.Sprint(strings.Count(trends, "\n"), strings.Count(others, "\n")), "19 2")
			s.reimport(10, change)
			watching, trendsAfter, othersAfter := s.evidence(3)
			equal(t, "the watching", fmt.Sprintf("%q", watching), `["watching" "partly watching" "watching"]`)
			equal(t, "the trends", trendsAfter, trends)
			equal(t, "the other alerts", othersAfter, others)
		})
	}
}

func TestACaseFollowsItsSensorsIntoANewID(t *testing.T) {
	s := newPastCase(t)
	s.send(0, 3, 0.5)
	s.reimport(3, giveBearingsANewID)
	id := sample.KindID(len(s.backend.Config().Catalog.Kinds) - 1)
	s.send(id, 3, 0.49)
	s.send(id, 4, 1)
	s.rule = must.Get(s.Rule(t.Context(), s.rule.ID))
	must.Get(s.ChangeCase(t.Context(), s.id, api.CaseRequest{Add: []string{s.raise(1, 2, 100)}}))
	watching, trends, _ := s.evidence(5)
	equal(t, "the watching", fmt.Sprintf("%q", watching), `["watching" "partly watching" "watching" "not known" "watching"]`)
	equal(t, "rows of trends", strings.Count(trends, "\n"), 1+5*6)
}

func TestACaseGivesNoTwoSensorsOneName(t *testing.T) {
	s := newCaseSite(t)
	p := &pastCase{caseSite: s, start: trend.PeriodOf(s.now) - 20}
	tag := func(tags ...string) func(*catalog.Catalog) {
		return func(c *catalog.Catalog) { c.Kinds[0].Count, c.Kinds[0].Tags = len(tags), tags }
	}
	p.reimport(0, tag("B1", "B2", "B3", "B4", "B5", "B6"))
	p.rule = must.Get(p.Rule(t.Context(), p.rule.ID))
	p.send(0, 1, 1)
	p.id = p.open(api.CaseRequest{Add: []string{p.raise(1, 2, 185)}})
	p.reimport(3, func(c *catalog.Catalog) {
		giveBearingsANewID(c)
		c.Kinds[len(c.Kinds)-1].Tags = []string{"B2", "B3", "B4", "B5", "B6", "B7"}
	})
	id := sample.KindID(len(p.backend.Config().Catalog.Kinds) - 1)
	p.send(id, 4, 1)
	p.rule = must.Get(p.Rule(t.Context(), p.rule.ID))
	must.Get(p.ChangeCase(t.Context(), p.id, api.CaseRequest{Add: []string{p.raise(1, 2, 100, func(a *model.Alert) { a.Key.Kind = id })}}))
	if _, trends, _ := p.evidence(5); strings.Count(trends, " 6,") != 2 || strings.Count(trends, " 6 (B7),") != 1 {
		t.Errorf("the trends are\n%s", trends)
	}
}

func TestACaseOfOneFeederTakesInNoOthers(t *testing.T) {
	s := newCaseSite(t)
	raise := func(feeder, minutes int) string {
		return s.raise(1, 0, minutes, func(a *model.Alert) { a.Key.Feeder = feeder })
	}
	first, _, later := raise(1, 30), raise(2, 20), raise(1, 10)
	s.has(s.open(api.CaseRequest{Add: []string{first}, Follow: new(true)}), first, later)
}

// Debian's unzip takes the names of other entries to be in a code page of MS-DOS, whatever their flags say.
func TestACasesFilesAreMarkedSoThatUnzipKeepsTheirNames(t *testing.T) {
	const madeOnUnix = 3
	s := newCaseSite(t)
	id := s.open(api.CaseRequest{Farm: 1})
	must.Get(s.Attach(t.Context(), id, api.Attachment{Name: "Ölprobe.pdf"}))
	files, _ := s.export(id, client.CaseExport{})
	for _, file := range files.File {
		if file.CreatorVersion>>8 != madeOnUnix || file.Mode() != 0o644 {
			t.Errorf("%s was made by %#x, with the mode %v", file.Name, file.CreatorVersion, file.Mode())
		}
	}
}

func TestACaseDoesNotSayThatARuleWatchedThroughWhatARestoreHasLost(t *testing.T) {
	s := newPastCase(t)
	s.backend.With(func(state *webtest.State) {
		restored := state.History[0]
		restored.What, restored.LostAfter, restored.At = model.RuleRechecked, (s.start + 1).Start(), (s.start + 2).Start()
		state.History = append(state.History, restored)
	})
	if got, _, _ := s.evidence(3); !slices.Equal(got, []string{"watching", "not known", "watching"}) {
		t.Errorf("it says %q", got)
	}
}
