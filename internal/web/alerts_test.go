package web_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func stormAt(t testing.TB, site *webtest.Site, count int) []model.Alert {
	return webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: hot})), "s1", count)
}

// watch follows the feed, and returns once it has begun.
func watch(t testing.TB, c *client.API, filter client.AlertFilter) (next func(count int) []api.Event) {
	batches := make(chan api.Batch)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(stop)
	go func() {
		defer close(batches)
		_ = c.Watch(ctx, filter, func(b api.Batch) error {
			select {
			case batches <- b:
			case <-ctx.Done():
			}
			return nil
		})
	}()
	<-batches
	var held []api.Event
	return func(count int) (events []api.Event) {
		for len(held) < count {
			b, ok := <-batches
			if !ok {
				t.Fatalf("the feed ended after %d of %d events", len(held), count)
			}
			held = append(held, b.Events...)
		}
		events, held = held[:count], held[count:]
		return events
	}
}

func TestFeedTellsAnAlertsStory(t *testing.T) {
	backend, site := headquarters(t)
	storm := stormAt(t, site, 2)
	next := watch(t, site.API, client.AlertFilter{Turbine: 1})
	a := storm[0]
	a.Snapshot, a.Value = "", math.Inf(1)
	backend.Put(storm[1], a)
	for _, change := range []func(){
		func() { a.Snapshot = "s1" },
		func() { a.Seals = []records.Seal{{}} },
		func() { a.Ack = &records.Ack{By: "ann"} },
		func() { a.State, a.Revision = records.Partial, 1 },
		func() { a.State, a.Revision, a.Cleared = records.Complete, 2, a.Time+1 },
	} {
		change()
		backend.Put(a)
	}
	var story []string
	for _, e := range next(6) {
		story = append(story, e.Type+" "+e.Alert.State)
		equal(t, "time", int64(e.Alert.Time), int64(webtest.Epoch))
		equal(t, "value", float64(e.Alert.Value), math.Inf(1))
	}
	equal(t, "story", strings.Join(story, ", "),
		"raised pending, assigned collecting, updated collecting, snapshot partial, cleared complete, snapshot complete")
}

// closedDoor is a listener whose connections wait until it is opened.
type closedDoor struct {
	net.Listener
	opened <-chan struct{}
}

func (d closedDoor) Accept() (net.Conn, error) {
	<-d.opened
	return d.Listener.Accept()
}

func TestFeedMissesNothingAcrossAFailover(t *testing.T) {
	for _, sameFeed := range []bool{true, false} {
		first, hq1 := headquarters(t)
		second, _ := headquarters(t)
		want := api.EventCurrent
		if sameFeed {
			second, want = first, api.EventRaised
		}
		shut, open := context.WithCancel(t.Context())
		door := closedDoor{must.Get(net.Listen("tcp", "127.0.0.1:0")), shut.Done()}
		hq2 := webtest.Serve(t, second, web.Options{Listener: door})
		storm := stormAt(t, hq1, 1000)
		next := watch(t, webtest.Client(t, webtest.Token, hq1.URL, hq2.URL), client.AlertFilter{})
		first.Put(storm[:10]...)
		seen := map[string]int{}
		for _, e := range next(10) {
			seen[e.Alert.ID]++
		}
		hq1.Server.Close()
		second.Put(storm[10:]...)
		open() // The client arrives after all of them.
		for _, e := range next(990) {
			seen[e.Alert.ID]++
			equal(t, "type", e.Type, want)
		}
		equal(t, "alerts seen", len(seen), 1000)
	}
}

func TestFeedEndsWithItsToken(t *testing.T) {
	_, site := headquarters(t)
	c := webtest.Client(t, must.Get(site.AddToken(t.Context(), api.Token{Name: "wall"})).Secret, site.URL)
	revoked := false
	refused(t, c.Watch(t.Context(), client.AlertFilter{}, func(api.Batch) error {
		if revoked = !revoked; revoked {
			_ = site.RevokeToken(t.Context(), "wall") // Only the first call finds it.
		}
		return nil
	}), api.CodeSignIn, "revoked")
}

func TestClientLeavesDeadFrozenAndLaggingMachines(t *testing.T) {
	t.Parallel()
	backend, good := headquarters(t)
	a := stormAt(t, good, 1)[0]
	backend.Put(a)
	behind, lagging := headquarters(t)
	behind.With(func(s *webtest.State) { s.CutOff = errors.New("catching up") })
	_, dead := headquarters(t)
	dead.Server.Close()
	frozen := must.Get(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts, and nobody answers.
	defer frozen.Close()

	c := webtest.Client(t, webtest.Token, dead.URL, frozen.Addr().String(), lagging.URL, good.URL)
	equal(t, "alert", must.Get(c.Alert(t.Context(), a.ID().String())).Snapshot, "s1")
	equal(t, "stays with", c.Address(), good.URL)
	c = webtest.Client(t, webtest.Token, dead.URL, lagging.URL, good.URL)
	must.Get(c.AddToken(t.Context(), api.Token{Name: "once"}))
	equal(t, "a change that gets one try goes to", c.Address(), good.URL)
}

func TestPagesHoldEachAlertOnce(t *testing.T) {
	backend, site := headquarters(t)
	storm := stormAt(t, site, 250)
	for i := range storm {
		storm[i].Time = storm[i/100*100].Time // Pages must also end within one instant.
	}
	backend.Put(storm...)
	seen, last := map[string]bool{}, api.Time(math.MaxInt64)
	for page := ""; ; {
		got := decode[api.AlertPage](asAdmin(t, site, "GET", "/alerts?limit=70&page="+page, "").body)
		for _, a := range got.Alerts {
			equal(t, "new and no later", !seen[a.ID] && a.Time <= last, true)
			seen[a.ID], last = true, a.Time
		}
		if page = got.Next; page == "" {
			break
		}
	}
	equal(t, "alerts", len(seen), 250)
}

func TestAcknowledgeAndClear(t *testing.T) {
	backend, site := headquarters(t)
	ctx, storm := t.Context(), stormAt(t, site, 100)
	backend.Put(storm...)
	one := api.Action{Alerts: []string{storm[0].ID().String()}, Note: "crew sent"}
	equal(t, "one", must.Get(site.Acknowledge(ctx, one)).Count, 1)
	equal(t, "the rest", must.Get(site.Acknowledge(ctx, api.Action{Snapshot: "s1"})).Count, 99)
	a := must.Get(site.Alert(ctx, one.Alerts[0]))
	equal(t, "the first note stays, and the alert is active", fmt.Sprint(a.Ack.By, " ", a.Ack.Note, " ", a.Active), "setup crew sent true")
	one.Note, one.Key = "crew is late", "second"
	equal(t, "a second note", must.Get(site.Acknowledge(ctx, one)).Count, 1)
	equal(t, "the same request again", must.Get(site.Acknowledge(ctx, one)).Count, 0)
	one.Note = "fixed"
	must.Get(site.Clear(ctx, one))
	var notes string
	for _, note := range must.Get(site.Alert(ctx, one.Alerts[0])).Notes {
		notes += note.Action + ": " + note.Note + ". "
	}
	equal(t, "notes", notes, "ack: crew sent. ack: crew is late. clear: fixed. ")
	equal(t, "active", len(must.Get(site.Alerts(ctx, client.AlertSearch{Active: new(true)}))), 99)
	refused(t, errOf(site.Clear(ctx, api.Action{})), api.CodeBadRequest, "either alerts or a snapshot")
}

func TestShelves(t *testing.T) {
	backend, hq := headquarters(t)
	ctx, farm, until := t.Context(), webtest.Serve(t, backend, web.Options{Farm: 2}), api.At(time.Now().Add(time.Hour))
	for words, shelf := range map[string]api.Shelf{
		"which rule or turbine": {Farm: 1, Reason: "x", Until: until},
		"which farm":            {Turbine: 4, Reason: "x", Until: until},
		"needs a reason":        {Farm: 1, Turbine: 4, Until: until},
		"until when":            {Farm: 1, Turbine: 4, Reason: "x"},
		"that time has passed":  {Farm: 1, Turbine: 4, Reason: "x", Until: api.At(time.Now().Add(-time.Hour))},
		"at most 90 days":       {Farm: 1, Turbine: 4, Reason: "x", Until: api.At(time.Now().AddDate(1, 0, 0))},
	} {
		refused(t, errOf(hq.Shelve(ctx, shelf)), api.CodeBadRequest, words)
	}
	shelf := must.Get(farm.Shelve(ctx, api.Shelf{Turbine: 4, Reason: "crew", Until: until}))
	again := must.Get(farm.Shelve(ctx, api.Shelf{Turbine: 4, Reason: "crew", Until: until + 1}))
	equal(t, "pressed twice", again.ID, shelf.ID)
	equal(t, "subject", must.Get(hq.Shelves(ctx))[0].Subject(), "farm 2, turbine 4")
	equal(t, "unshelve", farm.Unshelve(ctx, shelf.ID), nil)
	equal(t, "shelves", len(must.Get(hq.Shelves(ctx))), 0)
}

func TestAFarmShowsAnAlertAsShelvedWhileItsShelfLasts(t *testing.T) {
	backend, hq := headquarters(t)
	a := stormAt(t, hq, 1)[0]
	backend.Put(a)
	ctx, farm := t.Context(), webtest.Serve(t, backend, web.Options{Farm: a.Farm})
	next := watch(t, farm.API, client.AlertFilter{})
	want := func(shelved bool) {
		t.Helper()
		equal(t, "in the feed", next(1)[0].Alert.Shelved, shelved)
		equal(t, "found", len(must.Get(farm.Alerts(ctx, client.AlertSearch{Shelved: &shelved}))), 1)
		equal(t, "not found", len(must.Get(farm.Alerts(ctx, client.AlertSearch{Shelved: new(!shelved)}))), 0)
	}
	shelf := must.Get(farm.Shelve(ctx, api.Shelf{Rule: a.Rule, Reason: "chatters", Until: api.At(time.Now().Add(time.Hour))}))
	want(true)
	equal(t, "unshelve", farm.Unshelve(ctx, shelf.ID), nil)
	want(false)
}

// BenchmarkStormFeed times 6,030 events from being published until a client has decoded them.
func BenchmarkStormFeed(b *testing.B) {
	backend, site := headquarters(b)
	storm := stormAt(b, site, 6030)
	next := watch(b, site.API, client.AlertFilter{})
	for b.Loop() {
		for _, a := range storm {
			backend.Feed().Publish(nil, a)
		}
		next(len(storm))
	}
}
