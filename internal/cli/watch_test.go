package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func TestWatchTellsWhatHappenedDuringItsFailover(t *testing.T) {
	var out strings.Builder
	cmd := &cobra.Command{}
	cmd.SetOut(&out)
	w := watcher{Session: &Session{cmd: cmd}}
	at := func(seconds int) api.Time { return api.At(time.Date(2027, 1, 5, 12, 0, seconds, 0, time.UTC)) }
	hear := func(batch api.Batch) string {
		out.Reset()
		if err := w.take(batch); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	old := api.Alert{ID: "old", Time: at(0), Raised: at(0), Cleared: at(1)}
	hear(api.Batch{Cursor: "a-1", Now: at(1), Events: []api.Event{{Type: api.EventCleared, Alert: old}}})
	hear(api.Batch{Cursor: "a-1", Now: at(30)})

	old.Active, old.Cleared = true, 0
	fresh := api.Alert{ID: "fresh", Time: at(32), Raised: at(32), Active: true, Message: "Stop the turbine"}
	restated := []api.Event{{Type: api.EventCurrent, Alert: old}, {Type: api.EventCurrent, Alert: fresh}}
	lines := strings.Split(hear(api.Batch{Now: at(36), Events: restated}), "\n")
	if len(lines) != 3 || !strings.HasPrefix(lines[0], exactly(at(36))+"  active    old") ||
		!strings.HasPrefix(lines[1], exactly(at(32))+"  RAISED    fresh") || !strings.Contains(lines[1], fresh.Message) {
		t.Errorf("it printed %q", lines)
	}
	if again := hear(api.Batch{Now: at(37), Events: restated}); strings.Contains(again, "RAISED") {
		t.Errorf("a second failover printed %q", again)
	}
}

func TestWatchTellsOfAnyNewStatusAfterItsFailover(t *testing.T) {
	for word, change := range map[string]func(*api.Alert){
		"cleared, withdrawn": func(a *api.Alert) { a.Standing = api.Withdrawn },
		"cleared  ":          func(a *api.Alert) { a.Standing = api.Confirmed },
		"acked":              func(a *api.Alert) { a.Ack = &api.Ack{} },
	} {
		var out strings.Builder
		cmd := &cobra.Command{}
		cmd.SetOut(&out)
		w := watcher{Session: &Session{cmd: cmd}}
		alert, later := api.Alert{ID: "old", Standing: api.Provisional}, api.Time(time.Minute)
		told := api.Event{Type: api.EventCleared, Alert: alert}
		change(&alert)
		restated := api.Event{Type: api.EventCurrent, Alert: alert}
		for _, events := range [][]api.Event{{told}, nil, {restated}} {
			out.Reset()
			if err := w.take(api.Batch{Cursor: "a-1", Now: later, Events: events}); err != nil {
				t.Fatal(err)
			}
		}
		if !strings.Contains(out.String(), word) {
			t.Errorf("want %q, got %q", word, &out)
		}
	}
}
