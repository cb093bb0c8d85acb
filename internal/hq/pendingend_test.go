package hq_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// word is what some edge says of an alert.
type word func(*records.Alert)

func uncommitted(a *records.Alert) { a.Snapshot, a.Standing = "", records.Provisional }
func hasEnded(a *records.Alert)    { a.Cleared = a.Time + sample.Second }
func endsAhead(a *records.Alert)   { hasEnded(a); a.EndPending = true }
func isReopened(a *records.Alert)  { a.Reopened = sample.Now() }
func atRev(rev int) word           { return func(a *records.Alert) { a.Rev, a.DatesReversals = rev, true } }
func notNoted(a *records.Alert)    { a.DatesReversals = false }

// One edge has told of an end that the ledger lacks. Then another leads, and sends what the ledger has.
func TestOnlyALedgerThatHasHadAnEndTakesItBack(t *testing.T) {
	const raised, cleared = api.HookAlertRaised, api.HookAlertCleared
	for name, c := range map[string]struct {
		words [][]word
		want  []string
	}{
		"its start is committed":       {[][]word{{uncommitted}, {uncommitted, hasEnded}, {}, {atRev(1), hasEnded}}, []string{raised, cleared}},
		"and its end is pending again": {[][]word{{uncommitted, hasEnded}, {}, {hasEnded}}, []string{raised, cleared}},
		"it is revised":                {[][]word{{}, {hasEnded}, {atRev(1), notNoted}, {atRev(3)}, {atRev(4), hasEnded}}, []string{raised, cleared}},
		"the end came with a revision": {[][]word{{}, {atRev(1), endsAhead}, {atRev(2)}, {atRev(3), hasEnded}}, []string{raised, cleared}},
		"the end came with the id":     {[][]word{{uncommitted}, {endsAhead}, {atRev(1)}, {atRev(2), hasEnded}}, []string{raised, cleared}},
		"late input takes it back":     {[][]word{{}, {hasEnded}, {atRev(2), isReopened}}, []string{raised, cleared, raised}},
		"before its id has come":       {[][]word{{uncommitted, hasEnded}, {atRev(1), isReopened}}, []string{raised, cleared, raised}},
		"its farm doesn't say":         {[][]word{{}, {hasEnded}, {atRev(2), notNoted}}, []string{raised, cleared, raised}},
		"a committed end":              {[][]word{{}, {hasEnded}, {atRev(1), hasEnded}, {atRev(2)}}, []string{raised, cleared, raised}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				hook, f := r.listen(raised, cleared), r.connected(1)
				scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
				for _, words := range c.words {
					f.says(*scope.Alert, words...)
				}
				if got := eventsOf(hook.about(scope)); !slices.Equal(got, c.want) {
					r.Errorf("it hears %v, want %v", got, c.want)
				}
			})
		})
	}
}

func (f *farm) says(a records.Alert, words ...word) {
	for _, change := range words {
		change(&a)
	}
	f.send(records.Up{Alerts: []records.Alert{a}})
	f.wait(3 * time.Second)
}

func TestAnEndThatTheLedgerLacksIsHandedBackAndKeepsItsShelf(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		f.says(*scope.Alert, uncommitted, hasEnded)
		f.send(records.Up{Shelves: []records.Shelf{{ID: "crew", Farm: 1, Turbine: 1, From: sample.Now(), Until: sample.Now() + sample.Hour}}})
		f.says(*scope.Alert)
		if got, err := r.any().Alert(r.Context(), scope.Alert.ID()); err != nil || got.Cleared == 0 || got.Shelved || got.Snapshot == "" {
			r.Errorf("it is %+v: %v", got, err)
		}
		f.forget()
		f.wait(15 * time.Second)
		f.awaitDown("the end", func(d *records.Down) bool { return len(d.Pending) == 1 && d.Pending[0].Cleared != 0 })
	})
}

func TestNoTwoMessagesShareAnId(t *testing.T) {
	for name, story := range map[string]func(*rig, *farm, records.Alert){
		"its farm loses it twice": func(_ *rig, f *farm, a records.Alert) {
			for range 3 {
				f.says(a)
				f.send(records.Up{Forgotten: []records.AlertID{a.ID()}})
				f.wait(3 * time.Second)
			}
		},
		"two ends share a message": func(_ *rig, f *farm, a records.Alert) {
			f.says(a)
			ended, reopened, endedAgain := a, a, a
			hasEnded(&ended)
			hasEnded(&endedAgain)
			reopened.Rev, reopened.Reopened, endedAgain.Rev = 1, sample.Now(), 2
			for _, a := range []records.Alert{ended, reopened, endedAgain} {
				f.send(records.Up{Alerts: []records.Alert{a}})
				f.wait(100 * time.Millisecond)
			}
			f.wait(3 * time.Second)
			f.says(a, atRev(3), isReopened)
			f.says(a, atRev(3), hasEnded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				hook, f := r.listen(api.HookAlertCleared), r.connected(1)
				scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
				story(r, f, *scope.Alert)
				heard, ids := hook.about(scope), map[string]bool{}
				for _, d := range heard {
					ids[d.ID] = true
				}
				if len(heard) < 2 || len(ids) != len(heard) {
					r.Errorf("%d messages have %d ids", len(heard), len(ids))
				}
			})
		})
	}
}

// Only a page that has been tried may have arrived, and so needs its end.
func TestAPagerHearsNoMoreOfAPageThatWasNeverTried(t *testing.T) {
	withdrawal := func(a *records.Alert) { a.Standing = records.Withdrawn; recovery(a) }
	for name, answer := range map[string]word{"acknowledged": acknowledge, "withdrawn": withdrawal} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "key"})
				down := c.breakDown()
				tried := c.raise(1)
				c.gets(5 * time.Second)
				untried := c.raise(1)
				c.gets(5 * time.Second)
				c.change(untried, answer)
				c.gets(2 * time.Second)
				down.isOver.Store(true)
				c.gets(time.Minute, tried[0].Alert.ID().String())
				c.change(untried, recovery)
				c.gets(15 * time.Minute)
			})
		})
	}
}
