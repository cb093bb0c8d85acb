package web_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func says(t *testing.T, text, words string) {
	t.Helper()
	if !strings.Contains(text, words) {
		t.Errorf("got %q, want %q in it", text, words)
	}
}

func TestADryRunsMomentGivesItsWindow(t *testing.T) {
	_, site := headquarters(t)
	req := api.SnapshotRequest{Farm: 1, Turbines: []int{4}, DryRun: true}
	shown := must.Get(site.TakeSnapshot(t.Context(), req))
	req.At, req.DryRun = shown.At, false
	equal(t, "window", must.Get(site.TakeSnapshot(t.Context(), req)).Alert.ByHand.Window, shown.Window)
}

func TestMoreOfASnapshotSavesWhatItSays(t *testing.T) {
	b, site := headquarters(t)
	ctx := t.Context()
	take := func(req api.SnapshotRequest) api.SnapshotOrder { return must.Get(site.TakeSnapshot(ctx, req)) }
	two := take(api.SnapshotRequest{Farm: 1, Turbines: []int{1, 4}, Sensors: "power"})
	three := take(api.SnapshotRequest{MoreOf: two.Alert.ID, Turbines: []int{5}, Sensors: "nacelle temp"})
	equal(t, "two sensors on each of three turbines", three.Cost.Sensors, 6)
	equal(t, "it makes an exception", strings.Contains(three.ReadBack, "only on"), false)

	one := take(api.SnapshotRequest{Farm: 1, Turbines: []int{4}, Sensors: "power"})
	wider := take(api.SnapshotRequest{MoreOf: one.Alert.ID, Turbines: []int{5}})
	says(t, take(api.SnapshotRequest{MoreOf: wider.Alert.ID, Sensors: "nacelle temp"}).ReadBack, "all of those kinds only on turbine 4.")

	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: hot + " | snapshot only power from all farms", Confirm: true}))
	a := webtest.Storm(rule, "s1", 1)[0]
	b.Put(a)
	more := take(api.SnapshotRequest{MoreOf: a.ID().String(), At: api.Time(sample.Now()), DryRun: true})
	says(t, strings.Join(more.Warnings, " "), "leaves out the earlier snapshot's sensors on farm 2")
}

func TestASensorThatHasJustStoppedHasAProblem(t *testing.T) {
	b, site := headquarters(t)
	at := webtest.Epoch
	b.With(func(s *webtest.State) {
		s.Reception = records.Reception{At: at, Sensors: []records.Heard{
			{Sensor: 0, Time: at - sample.Second, Value: 60, Arrived: at - sample.Second},
			{Sensor: 1, Time: at - 5*sample.Second, Value: 60, Arrived: at - 5*sample.Second},
		}}
	})
	sensors := must.Get(site.Reception(t.Context(), 1, "1")).Sensors
	equal(t, "problems", fmt.Sprint(sensors[0].Problems, sensors[1].Problems), "[] [nothing for 5 s]")
}

func TestARuleWhoseNameIsTakenComesBackUnderAnother(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	old := must.Get(site.AddRule(ctx, api.RuleRequest{Name: "hot", Text: hot}))
	equal(t, "remove", site.RemoveRule(ctx, old.ID), nil)
	must.Get(site.AddRule(ctx, api.RuleRequest{Name: "hot", Text: hot + " for 5s"}))
	refused(t, errOf(site.UndoRule(ctx, old.ID)), api.CodeConflict, "choose another name")
	asAdmin(t, site, "POST", fmt.Sprintf("/rules/%d/undo?name=hot+at+once", old.ID), "")
	equal(t, "it is back", slices.ContainsFunc(must.Get(site.Rules(ctx)), func(r api.Rule) bool { return r.ID == old.ID && r.Name == "hot at once" }), true)
}

func TestAVerdictAndANoteKeepTheirAuthors(t *testing.T) {
	b, site := headquarters(t)
	ctx, a := t.Context(), stormAt(t, site, 1)[0]
	b.Put(a)
	authors := func(who string, req api.ReviewRequest) string {
		c := webtest.Client(t, must.Get(site.AddToken(ctx, api.Token{Name: who, Role: api.Operator})).Secret, site.URL)
		r := must.Get(c.Review(ctx, a.Snapshot, req))
		return fmt.Sprint(r.VerdictBy, " ", r.NoteBy, " ", r.By)
	}
	equal(t, "at first", authors("ann", api.ReviewRequest{Verdict: new("test"), Note: new("a bearing")}), "ann ann ann")
	equal(t, "with a new verdict", authors("bob", api.ReviewRequest{Verdict: new("real fault")}), "bob ann bob")
	equal(t, "with a hold", authors("cy", api.ReviewRequest{Hold: new(true)}), "bob ann cy")
	equal(t, "with a new note", authors("di", api.ReviewRequest{Note: new("the fan")}), "bob di di")
}
