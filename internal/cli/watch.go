package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
)

// lateAfter is how old an alert may be on arrival before it is marked as late.
const lateAfter = api.Time(10 * time.Second)

// watcher prints the live feed.
type watcher struct {
	*Session
	problem string
	links   links
	heard   api.Time // The server's time at the last good batch.
	now     api.Time // And at the last of any.
	// said has the alerts that it has told of, and the status of each then.
	said map[string]string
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
	w.links.tell(w.Session)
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
		w.hold(e)
	}
	w.now = batch.Now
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

// hold queues an event for printing. A restated alert is news only if it changed about when we lost touch, or we last said otherwise.
func (w *watcher) hold(e api.Event) {
	const remembered = 100_000
	a, lostTouch := &e.Alert, w.heard-lateAfter
	was, told := w.said[a.ID]
	isNews := max(a.Raised, a.Received, a.Cleared, a.Saved) > lostTouch || told && was != status(a)
	if e.Type == api.EventCurrent && !isNews {
		return
	}
	if w.said == nil || len(w.said) == remembered {
		w.said = map[string]string{}
	}
	w.said[a.ID] = status(a)
	if e.Type == api.EventCurrent && !told && max(a.Raised, a.Received) > lostTouch {
		w.held = append(w.held, api.Event{Type: api.EventRaised, Alert: *a})
		if a.Active {
			return
		}
	}
	w.held = append(w.held, e)
}

func (w *watcher) flush() {
	for len(w.held) > 0 {
		w.printSome()
	}
}

// printSome prints held events by their word, up to one that would then come before an earlier event of its alert.
func (w *watcher) printSome() {
	byWord, lastPlace := map[string][]api.Alert{}, map[string]int{}
	var words []string
	for ; len(w.held) > 0; w.held = w.held[1:] {
		e := &w.held[0]
		word := eventWord(e)
		if !slices.Contains(words, word) {
			words = append(words, word)
		}
		place := slices.Index(words, word)
		if place < lastPlace[e.Alert.ID] {
			break
		}
		byWord[word], lastPlace[e.Alert.ID] = append(byWord[word], e.Alert), place
	}
	for _, word := range words {
		for _, r := range fold(byWord[word]) {
			at, id := w.now, r.ID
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
				if w.now-r.Time > lateAfter {
					line += fmt.Sprintf(" [late by %s]", between(r.Time, w.now))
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
