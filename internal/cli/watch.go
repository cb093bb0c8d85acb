package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/api"
)

// lateAfter is how old an alert may be on arrival before it is marked as late.
const lateAfter = api.Time(10 * time.Second)

// watcher prints the live feed.
type watcher struct {
	*Session
	problem string
	heard   api.Time // The server's time at the last good batch.
	// In a flood, lines are held back for up to a second, so that it takes a few rows.
	flooded api.Time
	held    []api.Event
}

func (w *watcher) take(batch api.Batch) error {
	if batch.Problem != w.problem && batch.Problem != "" {
		w.note("NOT WATCHING RELIABLY: %s", batch.Problem)
	} else if batch.Problem != w.problem {
		w.note("Watching %s. Ctrl-C stops.", w.Address())
	}
	w.problem = batch.Problem
	if w.asJSON {
		out := json.NewEncoder(w.cmd.OutOrStdout())
		for _, e := range batch.Events {
			if err := out.Encode(e); err != nil {
				return err
			}
		}
		return nil
	}
	for _, e := range batch.Events {
		// Of the restated alerts, only those that changed about when we lost touch are news.
		if a := &e.Alert; e.Type != api.EventCurrent || max(a.Raised, a.Received, a.Cleared, a.Saved) > w.heard-lateAfter {
			w.held = append(w.held, e)
		}
	}
	if batch.Cursor != "" && batch.Problem == "" {
		w.heard = batch.Now
	}
	if len(batch.Events) <= floodSize || batch.Now-w.flooded > api.Time(time.Second) {
		if len(batch.Events) > floodSize {
			w.flooded = batch.Now
		}
		w.flush()
	}
	return nil
}

func (w *watcher) flush() {
	byWord := map[string][]api.Alert{}
	var words []string
	for _, e := range w.held {
		word := eventWord(&e)
		if byWord[word] = append(byWord[word], e.Alert); len(byWord[word]) == 1 {
			words = append(words, word)
		}
	}
	w.held = nil
	for _, word := range words {
		for _, r := range fold(byWord[word]) {
			line := fmt.Sprintf("%s  %-8s  %s  %-8s  %s: %s", exactly(r.Time), word, r.ID, r.Severity, r.Place(), r.what())
			if word == "RAISED" {
				if w.heard-r.Time > lateAfter {
					line += fmt.Sprintf(" [late by %s]", between(r.Time, w.heard))
				}
				if r.Message != "" {
					line += " — " + r.Message
				}
			}
			w.say("%s", line)
		}
	}
}

func eventWord(e *api.Event) string {
	switch a := &e.Alert; {
	case e.Type == api.EventRaised && a.Shelved:
		return "shelved"
	case e.Type == api.EventRaised:
		return "RAISED"
	case e.Type == api.EventSnapshot:
		return a.State
	case e.Type == api.EventUpdated || e.Type == api.EventCurrent:
		return status(a)
	}
	return e.Type
}
