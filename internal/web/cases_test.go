package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

type caseSite struct {
	*testing.T
	*webtest.Site
	backend *webtest.Backend
	fleet   *trust.Authority
	rule    api.Rule
	now     sample.Time
}

func newCaseSite(t *testing.T) *caseSite {
	s := &caseSite{T: t, backend: webtest.NewBackend(catalog.Reference(2, 3)), fleet: must.Get(trust.NewAuthority()), now: sample.Now()}
	s.Site = webtest.Serve(t, s.backend, web.Options{})
	s.rule = must.Get(s.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox bearing temp | alert if above 95 | snapshot only power", Confirm: true}))
	return s
}

// raise returns the id of an alert of some minutes ago.
func (s *caseSite) raise(farm, turbine, minutes int, change ...func(*model.Alert)) string {
	a := webtest.Storm(s.rule, fmt.Sprint("s", farm, turbine, minutes), 1)[0]
	a.Farm, a.Key.Turbine, a.Time = farm, turbine, s.now-sample.Time(minutes)*sample.Minute
	for _, f := range change {
		f(&a)
	}
	s.backend.Put(a)
	return a.ID().String()
}

func (s *caseSite) open(req api.CaseRequest) string {
	req.Title = new("Hot <b>bearing</b>")
	return must.Get(s.OpenCase(s.Context(), req)).ID
}

func (s *caseSite) has(id string, want ...string) {
	s.Helper()
	c := must.Get(s.Case(s.Context(), id))
	var got []string
	for _, a := range slices.Concat(c.Alerts, c.Snapshots) {
		got = append(got, a.ID)
	}
	equal(s.T, "the case's alerts", fmt.Sprint(got, c.Count), fmt.Sprint(want, len(want)-len(c.Snapshots)))
}

func (s *caseSite) export(id string, o client.CaseExport) (*zip.Reader, *export.Report) {
	must.Do(s.fleet.Save(s.Server.Node.Data))
	body := must.Get(s.ExportCase(s.Context(), id, o))
	defer body.Close()
	data, path := must.Get(io.ReadAll(body)), filepath.Join(s.TempDir(), "case.zip")
	must.Do(os.WriteFile(path, data, 0o600))
	return must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data)))), must.Get(export.Check(s.Context(), path, s.fleet.Certificate()))
}

func TestACaseTakesInLaterAlertsOfItsTurbineAndRule(t *testing.T) {
	s, ctx := newCaseSite(t), t.Context()
	s.raise(1, 1, 60)
	first, second, third := s.raise(1, 1, 50), s.raise(1, 1, 40), s.raise(1, 1, 30)
	s.raise(1, 2, 40)
	s.raise(2, 1, 40)
	s.raise(1, 1, 35, func(a *model.Alert) { a.Rule++ })
	id := s.open(api.CaseRequest{Add: []string{first}, Key: "k"})
	equal(t, "a repeat's case", s.open(api.CaseRequest{Add: []string{first}, Key: "k"}), id)
	s.has(id, first)
	must.Get(s.ChangeCase(ctx, id, api.CaseRequest{Follow: new(true)}))
	s.has(id, first, second, third)
	if a := must.Get(s.Alert(ctx, third)); !a.Active || a.Shelved || a.Ack != nil {
		t.Errorf("an alert that was taken in does not ring: %+v", a)
	}
	must.Get(s.ChangeCase(ctx, id, api.CaseRequest{Remove: []string{second}}))
	equal(t, "matches", fmt.Sprint(must.Get(s.Cases(ctx, client.CaseSearch{Alerts: []string{second, third}})).Cases[0].Matches), fmt.Sprint([]string{third}))
	equal(t, "following once closed", must.Get(s.ChangeCase(ctx, id, api.CaseRequest{Closed: new(true)})).Follow, false)
	late := s.raise(1, 1, 20) // It has been waiting for the link.
	s.raise(1, 1, -60)
	s.has(id, first, third, late)
	refused(t, errOf(s.ChangeCase(ctx, id, api.CaseRequest{Add: []string{second}})), api.CodeConflict, "is closed")
	must.Get(s.ChangeCase(ctx, id, api.CaseRequest{Closed: new(false), Add: []string{second}}))
	s.has(id, first, second, third, late)

	must.Get(s.ChangeCase(ctx, id, api.CaseRequest{Cause: new("Oil pump"), Version: 1}))
	refused(t, errOf(s.ChangeCase(ctx, id, api.CaseRequest{Cause: new("Sensor"), Version: 1})), api.CodeConflict, "meanwhile")
	other := s.open(api.CaseRequest{Farm: 2})
	page := must.Get(s.Cases(ctx, client.CaseSearch{Limit: 1}))
	equal(t, "two pages", page.Cases[0].ID+must.Get(s.Cases(ctx, client.CaseSearch{Page: page.Next})).Cases[0].ID, other+id)
	equal(t, "by words", len(must.Get(s.Cases(ctx, client.CaseSearch{Words: "PUMP hot"})).Cases), 1)
	refused(t, s.DeleteCase(ctx, id), api.CodeConflict, "on hold")
}

func TestACaseHasLinkedSnapshotsAndMoreOfThem(t *testing.T) {
	s := newCaseSite(t)
	byHand := func(number uint64, of string, reason records.LinkReason) (string, records.AlertID) {
		a := model.Alert{Alert: records.Alert{Farm: 1, Time: s.now + sample.Time(number), Snapshot: fmt.Sprint("h", number), ByHand: &records.ByHand{Number: number, MoreOf: of, Reason: reason, Parts: []plan.Part{{Farm: 1}}}}}
		s.backend.Put(a)
		return a.ID().String(), a.ID()
	}
	onset, link := byHand(1, "a0000000000000001", records.OfOddest)
	alert := s.raise(1, 1, 10, func(a *model.Alert) {
		a.Course = &records.Course{Links: []records.Link{{Reason: records.OfOddest, To: link}}}
	})
	more, _ := byHand(2, alert, "")
	moreOfOnset, _ := byHand(3, "h1", "")
	yetMore, _ := byHand(4, more, "")
	byHand(5, "", "")
	s.has(s.open(api.CaseRequest{Add: []string{alert}}), alert, onset, more, moreOfOnset, yetMore)
}

func TestCasesGoByFarmAndRole(t *testing.T) {
	s, ctx := newCaseSite(t), t.Context()
	own, other := s.raise(1, 1, 10), s.raise(2, 1, 10)
	ours, theirs := s.open(api.CaseRequest{Add: []string{own}}), s.open(api.CaseRequest{Add: []string{other}, Hold: new(false)})
	must.Get(s.Attach(ctx, theirs, api.Attachment{Name: "f"}))
	refused(t, errOf(s.ChangeCase(ctx, ours, api.CaseRequest{Add: []string{other}})), api.CodeConflict, "open a case for that farm")
	as := func(role api.Role) *client.API {
		return webtest.Client(t, must.Get(s.AddToken(ctx, api.Token{Name: string(role), Role: role, Farms: []int{1}})).Secret, s.URL)
	}
	responder, viewer := as(api.Responder), as(api.Viewer)
	if page := must.Get(viewer.Cases(ctx, client.CaseSearch{})); len(page.Cases) != 1 || page.Cases[0].ID != ours {
		t.Errorf("farm 1's viewer lists %+v", page)
	}
	for _, err := range []error{
		errOf(responder.Case(ctx, theirs)), errOf(responder.ChangeCase(ctx, theirs, api.CaseRequest{Hold: new(true)})), errOf(responder.ExportCase(ctx, theirs, client.CaseExport{})),
		errOf(responder.CaseFile(ctx, theirs, "f")), errOf(responder.Attach(ctx, theirs, api.Attachment{Name: "g"})), responder.Detach(ctx, theirs, "f"),
		errOf(responder.ChangeCase(ctx, ours, api.CaseRequest{Add: []string{other}})), errOf(responder.OpenCase(ctx, api.CaseRequest{Title: new("x"), Farm: 2})),
		errOf(responder.OpenCase(ctx, api.CaseRequest{Title: new("x"), Farm: 2, Add: []string{own}})),
	} {
		if err == nil {
			t.Error("farm 1's responder has reached farm 2")
		}
	}
	refused(t, errOf(responder.Case(ctx, theirs)), api.CodeNotFound, "there is no case")
	refused(t, errOf(viewer.ChangeCase(ctx, ours, api.CaseRequest{Hold: new(false)})), api.CodeForbidden, "")
	must.Get(responder.Attach(ctx, ours, api.Attachment{Name: "g"}))
	s.API = viewer
	_, report := s.export(ours, client.CaseExport{})
	equal(t, "problems of a viewer's export", fmt.Sprint(report.Problems), "[]")
}

func TestAttachedFilesAreBoundedAndOnlyDownloaded(t *testing.T) {
	s, ctx := newCaseSite(t), t.Context()
	id, page := s.open(api.CaseRequest{Farm: 1}), api.Attachment{Name: "Størm 100%.html", Data: []byte("<script>alert(1)</script>")}
	equal(t, "a repeat", must.Get(s.Attach(ctx, id, page)), must.Get(s.Attach(ctx, id, page)))
	got := asAdmin(t, s.Site, "GET", "/cases/"+id+"/files/St%C3%B8rm%20100%25.html", "")
	equal(t, "its bytes", got.body, string(page.Data))
	for name, want := range map[string]string{
		"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff", "Content-Security-Policy": "default-src 'none'; sandbox",
		"Content-Disposition": "attachment; filename*=utf-8''St%C3%B8rm%20100%25.html",
	} {
		equal(t, name, got.header.Get(name), want)
	}
	refused(t, errOf(s.Attach(ctx, id, api.Attachment{Name: "STØRM 100%.html"})), api.CodeConflict, "another file called")
	for _, name := range []string{"", "../manifest.json", `a\b`, "..", "c:x", "a\r\nb", "fdp.\u202eexe", "NUL.txt", "x.", strings.Repeat("x", 201)} {
		refused(t, errOf(s.Attach(ctx, id, api.Attachment{Name: name})), api.CodeBadRequest, "name")
	}
	for i := 1; i < api.MaxCaseFiles; i++ {
		must.Get(s.Attach(ctx, id, api.Attachment{Name: fmt.Sprint(i)}))
	}
	refused(t, errOf(s.Attach(ctx, id, api.Attachment{Name: "more"})), api.CodeTooLarge, "at most 50 files")
	if !testing.Short() {
		refused(t, errOf(s.Attach(ctx, id, api.Attachment{Name: "big", Data: make([]byte, api.MaxFileBytes+1)})), api.CodeTooLarge, "at most 25 MB")
	}
}

func TestACaseExportsAsSignedEvidenceWithoutItsNotes(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over a second")
	}
	s, ctx := newCaseSite(t), t.Context()
	fill(s.backend, nil)
	alert := sealed(t, s.backend, s.Site, "read gearbox bearing temp | rolling mean 2s | alert if above 95 | snapshot only power")
	alert.State, alert.Revision, alert.Saved, alert.Review.Note = records.Complete, 1, alert.Time+sample.Minute, "SECRET review"
	alert.Ack = &records.Ack{By: "ann", Note: "SECRET ack"}
	s.backend.Put(*alert)
	recent := s.raise(1, 1, 10)
	earlier := s.raise(1, 1, 600, func(a *model.Alert) { a.Review.Note = "SECRET too" })
	elsewhere := s.raise(1, 2, 600)
	id := s.open(api.CaseRequest{Add: []string{alert.ID().String(), recent}, Note: new("SECRET note"), Cause: new("=1+1")})
	s.backend.With(func(state *webtest.State) { delete(state.Alerts, records.AlertID(must.Get(parseID(recent)))) })
	must.Get(s.Attach(ctx, id, api.Attachment{Name: "relay.cfg", Data: []byte("trip")}))

	files, report := s.export(id, client.CaseExport{Days: 366})
	for _, want := range []string{"signed by headquarters (hq1)", "600 derived samples recomputed bit for bit; 1 seal matched", "no longer had alert " + recent, "Verified. The case is PARTIAL: of 2 records, 1 complete."} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("want %q in:\n%s", want, report)
		}
	}
	read := func(name string) string { return string(must.Get(fs.ReadFile(files, name))) }
	for _, file := range files.File {
		if strings.Contains(read(file.Name), "SECRET") {
			t.Errorf("%s has a private note", file.Name)
		}
	}
	equal(t, "the attached file", read("files/relay.cfg"), "trip")
	if page := read("case.html"); strings.Contains(page, "<b>bearing") || strings.Contains(page, "ZgotmplZ") || strings.Count(page, "<svg") != 4 {
		t.Errorf("the page has markup of a person's, or not four plots:\n%.300q", strings.Split(page, "<figure>")[1:])
	}

	files, _ = s.export(s.open(api.CaseRequest{Add: []string{s.raise(1, 1, 5)}, Note: new("SECRET note")}), client.CaseExport{ExportOptions: client.ExportOptions{Full: true}})
	if others := read("other-alerts.csv"); !strings.Contains(others, earlier) || strings.Contains(others, elsewhere) || !strings.Contains(others, "SECRET too") || !strings.Contains(read("case.html"), "SECRET note") {
		t.Errorf("a full export lacks a note, or has these other alerts:\n%s", others)
	}
	must.Do(os.Remove(trust.SignerFile(s.Server.Node.Data)))
	refused(t, errOf(s.ExportCase(ctx, id, client.CaseExport{})), api.CodeConflict, "can't sign")
}

func parseID(text string) (id uint64, err error) {
	_, err = fmt.Sscanf(text, "a%x", &id)
	return id, err
}

func TestACaseSaysWhenItsRuleWasWatching(t *testing.T) {
	s := newCaseSite(t)
	start, cat := trend.PeriodOf(s.now)-20, s.backend.Config().Catalog
	at := func(period int) sample.Time { return (start + trend.Period(period)).Start() }
	var rows []trend.Row
	for period, share := range []float64{1, 1, 1, 0.5, 0, 1, 1, 1, 1, 1, 1, 1, 1, 0, 1} {
		row := trend.Row{Group: sample.Group{Turbine: 1}, Period: start + trend.Period(period), Version: 1 << 60, Stats: make([]trend.Stat, cat.Kinds[0].Count)}
		for i := range row.Stats {
			row.Stats[i] = trend.Stat{Mean: 60, Min: 59, Max: 61, Count: uint32(600 * cat.Kinds[0].Hz)}
		}
		if row.Stats[1].Count = uint32(share * float64(row.Stats[1].Count)); share > 0 {
			rows = append(rows, row)
		}
	}
	must.Do(s.backend.Trends.Put(t.Context(), 1, trend.Chunks(rows)))
	// Another turbine's rows show that those periods have arrived. None has of period 13, or of the gate's kind in 14.
	for _, cell := range []trend.Cell{{Period: start + 4}, {Period: start + 12, Kind: 1}} {
		peer := trend.Row{Group: sample.Group{Turbine: 2, Kind: cell.Kind}, Period: cell.Period, Version: 1 << 60, Stats: []trend.Stat{{Count: 1}}}
		must.Do(s.backend.Trends.Put(t.Context(), 1, trend.Chunks([]trend.Row{peer})))
	}
	for kind := range sample.KindID(2) { // Imported ones show nothing of the link.
		peer := trend.Row{Group: sample.Group{Turbine: 2, Kind: kind}, Period: start + 13, Version: 1, Stats: []trend.Stat{{Count: 1, Imported: true}}}
		must.Do(s.backend.Trends.Put(t.Context(), 1, trend.Chunks([]trend.Row{peer})))
	}
	s.backend.With(func(state *webtest.State) {
		change := state.History[0]
		state.History = nil
		for i, period := range []int{1, 6, 7, 8} {
			change.At, change.Rule.Version, change.Rule.Trial, change.Rule.Plan.Turbines = at(period), i+1, i == 1, nil
			if i == 2 {
				change.Rule.Plan.Turbines = map[int][]int{2: {1}}
			}
			state.History = append(state.History, change)
		}
		change.At, change.Rule.Version, change.Rule.Plan.While = at(11), 5, []plan.Gate{{Sensors: []plan.Sensors{{Kind: 1}}}}
		state.History = append(state.History, change)
		status := records.RuleStatus{Rule: s.rule.ID, Version: 5, Since: at(12), Unjudged: sample.Spans{{From: at(9), To: at(10)}}}
		state.Fleet.Farms = []model.Farm{{ID: 1, Rules: []records.RuleStatus{status}}}
	})
	id := s.open(api.CaseRequest{Add: []string{s.raise(1, 1, 1)}})
	s.API = webtest.Client(t, must.Get(s.AddToken(t.Context(), api.Token{Name: "v", Role: api.Viewer, Farms: []int{1}})).Secret, s.URL)
	files, _ := s.export(id, client.CaseExport{Days: 1})
	table := must.Get(csv.NewReader(must.Get(files.Open("watching.csv"))).ReadAll())[1:]
	want := []struct {
		from  int
		words string
	}{
		{0, "not watching: the rule had not"}, {1, "watching: "}, {3, "partly watching: some"}, {4, "not watching: the trends have no good sample"}, {5, "watching: "},
		{6, "not watching: the rule was on trial"}, {7, "not watching: the rule left this turbine out"}, {8, "watching: "}, {9, "not known: the farm lost"},
		{10, "watching: "}, {11, "not known: the farm does not report"}, {12, "not watching: the trends have no good sample of an input"},
		{13, "not known: headquarters has no turbine's trends"}, {15, "not known: headquarters has no measured trends"},
	}
	if len(table) != len(want) {
		t.Fatalf("got %q", table)
	}
	for i, row := range table {
		if !strings.HasPrefix(row[6]+": "+row[7], want[i].words) || i > 0 && (row[4] != api.Time(at(want[i].from)).String() || row[4] != table[i-1][5]) {
			t.Errorf("got %q, want %q from %s", row, want[i].words, api.Time(at(want[i].from)))
		}
	}
	equal(t, "rows of trends", bytes.Count(must.Get(fs.ReadFile(files, "trends/turbine1.csv")), []byte("\n")), 1+len(rows)*cat.Kinds[0].Count)
}
