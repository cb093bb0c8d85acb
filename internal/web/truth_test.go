package web_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestACutOffEdgeMarksItsAnswersAndClientsPreferAnother(t *testing.T) {
	whole, hq := headquarters(t)
	storm := stormAt(t, hq, 2)
	whole.Put(storm...)
	alone, _ := headquarters(t)
	alone.Put(storm[0])
	alone.With(func(s *webtest.State) { s.CutOff = errors.New("out of touch") })
	cutOff, sound := webtest.Serve(t, alone, web.Options{Farm: 1}), webtest.Serve(t, whole, web.Options{Farm: 1})
	equal(t, "the page's problem", decode[api.AlertPage](asAdmin(t, cutOff, "GET", "/alerts", "").body).Problem, "out of touch")

	list := func(addresses ...string) string {
		told := "nothing"
		c := must.Get(client.NewAPI(client.APIOptions{Addresses: addresses, Token: webtest.Token, OnProblem: func(_, problem string) { told = problem }}))
		defer c.Close()
		alerts := must.Get(c.Alerts(t.Context(), client.AlertSearch{}))
		return fmt.Sprint(len(alerts), " ", told)
	}
	equal(t, "with a sound edge too", list(cutOff.URL, sound.URL), "2 nothing")
	equal(t, "with no other", list(cutOff.URL, cutOff.URL), "1 out of touch")
}

func TestAResumedFeedGivesNoAllClearBeforeWhatWasMissed(t *testing.T) {
	backend, site := headquarters(t)
	firstBatch := func(cursor string) (batch api.Batch) {
		body := must.Get(site.Get(t.Context(), "/feed", url.Values{"cursor": {cursor}}))
		defer body.Close()
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				must.Do(json.Unmarshal([]byte(data), &batch))
				break
			}
		}
		return batch
	}
	missed := stormAt(t, site, 1)
	cursor := firstBatch("").Cursor
	backend.Put(missed...)
	equal(t, "events in the first batch", len(firstBatch(cursor).Events), 1)
}

func TestEachAlertHasItsOwnReview(t *testing.T) {
	backend, site := headquarters(t)
	ctx, storm := t.Context(), stormAt(t, site, 3)
	storm[2].Snapshot = "s2"
	backend.Put(storm...)
	ids := []string{storm[0].ID().String(), storm[1].ID().String(), storm[2].ID().String()}
	review := func(req api.ReviewRequest, ids ...string) error {
		return errOf(site.ReviewAlerts(ctx, api.AlertsReview{Alerts: ids, ReviewRequest: req}))
	}
	shown := func() (words string) {
		for _, id := range ids {
			if r := must.Get(site.Alert(ctx, id)).Review; r != nil {
				words += fmt.Sprint(r.Verdict, " ", r.Hold)
			}
			words += ";"
		}
		return words
	}
	equal(t, "first", review(api.ReviewRequest{Verdict: new("real fault"), Hold: new(true)}, ids[0]), nil)
	equal(t, "second", review(api.ReviewRequest{Verdict: new("bad sensor"), Hold: new(false), Check: true}, ids[1]), nil)
	equal(t, "apart", shown(), "real fault true;bad sensor false;;")
	equal(t, "their snapshot's", must.Get(site.Snapshot(ctx, "s1")).Review, nil)

	flood := api.ReviewRequest{Verdict: new("bad rule"), Check: true, Seen: must.Get(site.Alert(ctx, ids[0])).Review.At}
	refused(t, review(flood, ids...), api.CodeConflict, "meanwhile")
	equal(t, "after the refusal", shown(), "real fault true;bad sensor false;;")
	flood.Seen = must.Get(site.Alert(ctx, ids[1])).Review.At
	equal(t, "across snapshots", review(flood, ids...), nil)
	equal(t, "the same again", review(flood, ids...), nil)
	equal(t, "together", shown(), "bad rule true;bad rule false;bad rule false;")
}

func TestUndoAndRemoveCheckTheVersion(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: "read nacelle temp | alert if above 70"}))
	refused(t, errOf(site.UndoRuleAt(ctx, rule.ID, 1, false)), api.CodeConflict, "would remove")
	must.Get(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Name: "someone else's"}))
	refused(t, errOf(site.UndoRuleAt(ctx, rule.ID, 1, true)), api.CodeConflict, "now at version 2")
	equal(t, "remove an older version", asAdmin(t, site, "DELETE", fmt.Sprint("/rules/", rule.ID, "?version=1"), "").status, 409)
	equal(t, "undo", must.Get(site.UndoRuleAt(ctx, rule.ID, 2, false)).Name, rule.Name)
}

func TestWhatAFarmHasNotHeardDoesNotLookDelivered(t *testing.T) {
	backend, site := headquarters(t)
	ctx := t.Context()
	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: "read nacelle temp | alert if above 70"}))
	shelf := must.Get(site.Shelve(ctx, api.Shelf{Rule: rule.ID, Reason: "chatters", Until: api.At(time.Now().Add(time.Hour))}))
	equal(t, "a new shelf", fmt.Sprint(shelf.WaitingFarms), "[1 2]")
	report := func(farms ...model.Farm) { backend.With(func(s *webtest.State) { s.Fleet.Farms = farms }) }
	running := func(id, version int) model.Farm {
		has := backend.Shelves()[0]
		return model.Farm{
			ID: id, Rules: []records.RuleStatus{{Rule: rule.ID, Version: version}},
			Shelves: map[string]model.ShelfCopy{has.ID: {Changed: has.Changed, Until: has.Until}},
		}
	}
	unheard := running(2, 1)
	report(running(1, 1), unheard)
	equal(t, "a delivered shelf", len(must.Get(site.Shelves(ctx))[0].WaitingFarms), 0)

	must.Get(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Name: "edited"}))
	equal(t, "unshelve", site.Unshelve(ctx, shelf.ID), nil)
	report(running(1, 2), unheard)
	edited, ended := must.Get(site.Rule(ctx, rule.ID)), must.Get(site.Shelves(ctx))[0]
	equal(t, "an edit", fmt.Sprint(edited.WaitingFarms, strings.Contains(edited.Coverage.Summary, "not yet reported by farm 2")), "[2] true")
	equal(t, "a shelf's end", fmt.Sprint(ended.WaitingFarms, ended.Ended), "[2] true")

	equal(t, "remove", site.RemoveRule(ctx, rule.ID), nil)
	report(model.Farm{ID: 1}, unheard)
	removed := must.Get(site.AllRules(ctx))[0]
	equal(t, "a removal", fmt.Sprint(removed.WaitingFarms, removed.Removed), "[2] true")
}

func TestAFarmIsHealthyOnlyOnEvidence(t *testing.T) {
	backend, site := headquarters(t)
	hearing, deaf, down := records.EdgeHealth{State: "live", SensorsSeen: 5}, records.EdgeHealth{State: "live"}, records.EdgeHealth{State: "down"}
	for want, c := range map[string]struct {
		linkUp bool
		edges  []records.EdgeHealth
	}{
		"yes []":                           {true, []records.EdgeHealth{hearing, deaf, down}},
		"no [The farm hears no sensor":     {true, []records.EdgeHealth{deaf, deaf, deaf}},
		"unknown [The farm has lost its q": {true, []records.EdgeHealth{hearing, down, down}},
		"unknown [There is no link":        {false, []records.EdgeHealth{hearing}},
	} {
		backend.With(func(s *webtest.State) {
			s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: c.linkUp, Health: records.Health{Edges: c.edges}}}
		})
		farm := must.Get(site.Fleet(t.Context())).Farms[0]
		if got := fmt.Sprint(farm.Alerting, " ", farm.Problems); !strings.HasPrefix(got, want) || farm.SensorsDue < 1000 {
			t.Errorf("got %q with %d sensors due, want %q", got, farm.SensorsDue, want)
		}
	}
}

func TestAFarmWhoseAlertsAreStillCrossingGetsNoAllClear(t *testing.T) {
	backend, site := headquarters(t)
	backend.With(func(s *webtest.State) {
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Behind: true, Health: records.Health{Edges: []records.EdgeHealth{{State: "live", SensorsSeen: 5}}}}}
	})
	if farm := must.Get(site.Fleet(t.Context())).Farms[0]; farm.Alerting != api.AlertingUnknown || len(farm.Problems) != 1 {
		t.Errorf("got %s, with %q", farm.Alerting, farm.Problems)
	}
}

func TestALostQuorumIsNotBlamedOnTheLink(t *testing.T) {
	backend, site := headquarters(t)
	alert := stormAt(t, site, 1)[0]
	alert.Snapshot, alert.Received = "", sample.Now()
	backend.Put(alert)
	for want, lastContact := range map[string]sample.Time{
		"Half or more of the farm's edge machines seem to be down": alert.Received - 1,
		"There is no link to the farm: either":                     alert.Received + 1,
	} {
		backend.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{{ID: alert.Farm, LastContact: lastContact}} })
		if got := must.Get(site.Fleet(t.Context())).Farms[alert.Farm-1].Problems; len(got) != 1 || !strings.HasPrefix(got[0], want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestADayWithoutATimeIsTheWholeDay(t *testing.T) {
	backend, site := headquarters(t)
	storm, midnight := stormAt(t, site, 4), sample.Time(api.At(time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)))
	for i, after := range []sample.Time{-1, 0, 24*sample.Hour - 1, 24 * sample.Hour} {
		storm[i].Time = midnight + after
	}
	backend.Put(storm...)
	equal(t, "alerts", len(decode[api.AlertPage](asAdmin(t, site, "GET", "/alerts?since=2027-01-05&until=2027-01-05", "").body).Alerts), 2)
	equal(t, "no such day", asAdmin(t, site, "GET", "/alerts?since=2027-02-30", "").status, 400)
}

func TestAComparisonsValueIsNotNamedAsTheReading(t *testing.T) {
	backend, site := headquarters(t)
	a := stormAt(t, site, 1)[0]
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read nacelle temp | compare with farm | alert if above 10", Confirm: true}))
	a.Rule, a.Value, a.Key.Sensor = rule.ID, 14.3, 0
	backend.Put(a)
	shown := must.Get(site.Alert(t.Context(), a.ID().String()))
	equal(t, "words", shown.NamedReading(), "nacelle temp, difference from farm: 14.3 °C")
}

func TestWebhooksThatCouldNeverWorkAreRefused(t *testing.T) {
	_, site := headquarters(t)
	const address = "http://127.0.0.1:1/"
	for words, hook := range map[string]api.Webhook{
		"not a format":         {URL: address, Format: "discord"},
		"in Base64":            {URL: address, Secret: "whsec_!"},
		"mail server's":        {URL: address, To: []string{"a@example.com"}},
		"needs a sender":       {URL: "smtp://127.0.0.1:1"},
		"not one mail address": {URL: "smtp://127.0.0.1:1", From: "a@example.com", To: []string{"b@example.com\nBcc: c@example.com"}},
		"severity must":        {URL: address, HookFilter: api.HookFilter{Severity: "high"}},
	} {
		refused(t, errOf(site.AddWebhook(t.Context(), hook)), api.CodeBadRequest, words)
	}
}
