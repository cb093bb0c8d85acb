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
	// After floodSize lines in one second, events wait for the next and are folded.
	second api.Time
	lines  int
	held   []api.Event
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
	if batch.Now-w.second >= api.Time(time.Second) || len(batch.Events) == 0 {
		w.second, w.lines = batch.Now, 0
	}
	if w.lines < floodSize {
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
			at, id := w.heard, r.ID
			switch word {
			case "RAISED", "shelved":
				at = r.Time
			case api.EventCleared:
				at = r.Cleared
			case api.Partial, api.Complete:
				at = r.Saved
			}
			if r.flood != nil && r.Snapshot != "" {
				id = r.Snapshot
			}
			line := fmt.Sprintf("%s  %-8s  %-17s  %-8s  %s: %s", exactly(at), word, id, r.Severity, r.Place(), r.what())
			if word == "RAISED" {
				if w.heard-r.Time > lateAfter {
					line += fmt.Sprintf(" [late by %s]", between(r.Time, w.heard))
				}
				if r.Standing == api.Provisional {
					line += " [provisional]"
				}
				if r.Message != "" {
					line += " — " + r.Message
				}
			}
			w.say("%s", line)
			w.lines++
		}
	}
}

func eventWord(e *api.Event) string {
	switch a := &e.Alert; {
	case e.Type == api.EventRaised && a.Shelved:
		return "shelved"
	case e.Type == api.EventRaised:
		return "RAISED"
	case e.Type == api.EventCleared && a.Standing == api.Withdrawn:
		return api.Withdrawn
	case e.Type == api.EventSnapshot:
		return a.State
	case e.Type == api.EventUpdated || e.Type == api.EventCurrent:
		return status(a)
	}
	return e.Type
}
