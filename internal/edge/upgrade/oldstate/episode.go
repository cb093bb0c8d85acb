package oldstate

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Progress is what one edge's tasks have found since its last committed Progress.
// Its waivers come after its events, so a waiver can't overtake an alert.
type Progress struct {
	Edge    string
	As      level3.Member  // The edge's standing when its tasks started. Any change fences them.
	Events  []Event        `cbor:",omitempty"`
	Seals   []level3.Seals `cbor:",omitempty"`
	Waivers []Waiver       `cbor:",omitempty"`
	// Clears is the ledger's count when the waivers were made. A task that hasn't heard of a
	// clear by hand would waive the time in which its successor must raise the alert again.
	Clears int `cbor:",omitempty"`
}

// Event is a change of one key's episode.
type Event struct {
	Watch     int            `cbor:"1,keyasint,omitempty"`
	Key       plan.Key       `cbor:"2,keyasint,omitempty"`
	Time      sample.Time    `cbor:"3,keyasint,omitempty"`
	Raise     plan.Severity  `cbor:"4,keyasint,omitempty"` // If not zero, an alert.
	Clear     bool           `cbor:"5,keyasint,omitempty"`
	Unchecked bool           `cbor:"6,keyasint,omitempty"` // With neither Raise nor Clear: whether the episode can't be checked now.
	Missing   []byte         `cbor:"7,keyasint,omitempty"` // With Raise: the members that its merge lacked.
	Value     float64        `cbor:"8,keyasint,omitempty"`
	Found     sample.Time    `cbor:"9,keyasint,omitempty"`  // When the detector found it.
	Shown     bool           `cbor:"10,keyasint,omitempty"` // It has been announced with its snapshot id pending.
	Skips     []records.Skip `cbor:"11,keyasint,omitempty"` // With Raise: what its task had gone without.
	Again     bool           `cbor:"12,keyasint,omitempty"` // With Raise: it is a new fault, in an episode that a missing member keeps open.
}

// alertOf returns the alert that an event raises, as yet with no snapshot.
func alertOf(farm int, rule *records.Rule, dataFrom sample.Time, e *Event) records.Alert {
	return records.Alert{
		Farm: farm, Rule: rule.ID, Version: rule.Version, Key: e.Key, Severity: e.Raise,
		Time: e.Time, Value: e.Value, Raised: e.Found, DataFrom: dataFrom,
	}
}

func (a *applier) progress(p *Progress) {
	// A fenced edge may have run on partial data. Only what it has shown to people counts.
	live := a.View.Works(p.Edge, p.As)
	for i := range p.Events {
		if e := &p.Events[i]; live || e.Shown {
			a.event(e)
		}
	}
	if live {
		for _, seals := range p.Seals {
			a.seal(seals)
		}
		if p.Clears == a.Clears {
			a.waive(p.Waivers)
		}
	}
	a.prune()
}

// event applies a compare-and-set on the key's episode: an event counts only if it
// is later than all that the ledger knows of the key, and follows from its state.
func (a *applier) event(e *Event) {
	if e.Shown && e.Raise != 0 {
		e = a.underItsVersion(*e)
		a.revive(e)
	}
	w := a.Watches[e.Watch]
	if w == nil {
		return
	}
	line := a.Lines[w.Line]
	episode := line.Episodes[e.Key]
	if episode.Ends != 0 && e.Time > episode.Ends {
		episode = Episode{Time: episode.Time}
	}
	waiver, _ := w.WaiverOf(e.Key)
	fresh := w.Span.Has(e.Time) && e.Time > max(waiver.Through, episode.Time)
	switch {
	case fresh && (e.Raise > episode.Severity || e.Again && episode.Unchecked):
		a.setUnchecked(&episode, false)
		episode.Severity, episode.Missing, episode.Ends = e.Raise, e.Missing, 0
		if a.Rules[w.ID].Trial {
			line.WouldFire++
		} else {
			id, _ := a.raise(w, e)
			episode.Alerts = append(episode.Alerts, id)
		}
	case e.Raise != 0:
		if e.Shown {
			// An alert that anyone has seen must not disappear, even where another edge,
			// with other data, opened the episode at another time.
			if id, isNew := a.raise(w, e); isNew {
				if a.inForce(w.ID, e.Key, sample.Forever) == nil {
					a.clearAlerts([]records.AlertID{id}, max(e.Time, w.Span.To), level3.RuleGone)
				} else {
					a.clearAlerts([]records.AlertID{id}, e.Time, "another machine had judged that time already")
				}
			}
		}
		return
	case !fresh || episode.Severity == 0:
		return
	case e.Clear:
		a.clearAlerts(episode.Alerts, e.Time, "")
		episode = Episode{}
	default:
		a.setUnchecked(&episode, e.Unchecked)
	}
	episode.Time = e.Time
	line.Episodes[e.Key] = episode
}

func (a *applier) setUnchecked(episode *Episode, unchecked bool) {
	if episode.Unchecked == unchecked {
		return
	}
	episode.Unchecked = unchecked
	for _, id := range episode.Alerts {
		a.revise(id, func(alert *Alert) { alert.Unchecked = unchecked })
	}
}

// underItsVersion moves an alert to the version of its rule that judges its time. An edge
// that is cut off goes on with the last version that it heard of.
func (a *applier) underItsVersion(e Event) *Event {
	if w := a.inForce(e.Watch, e.Key, e.Time); w != nil {
		e.Watch = w.ID
	}
	return &e
}

// raise commits an alert, unless it is known, gives it a snapshot and widens that one's cut.
func (a *applier) raise(w *Watch, e *Event) (id records.AlertID, isNew bool) {
	rule, cat := a.RuleOf(w.ID)
	alert := &Alert{Alert: alertOf(a.Farm, rule, w.DataFrom, e), Watch: w.ID, Skips: e.Skips}
	id = alert.ID()
	if a.Alerts[id] != nil {
		return id, false
	}
	alert.Snapshot = a.Open.Join(a.now, e.Time, a.Cuts, func() string {
		a.LastSnapshot++
		return fmt.Sprintf("f%d-%s-%d", a.Farm, a.Incarnation, a.LastSnapshot)
	})
	a.Alerts[id], a.Order, a.Unsent[id] = alert, append(a.Order, id), true
	if len(rule.Plan.Steps) > 0 {
		a.Unsealed[id] = true
	}
	window := plan.Window(e.Time)
	parts, onChange := plan.ReachBack(cat, rule.Plan.Scope(cat, a.Farm, e.Key, window, w.DataFrom), window, plan.Lead)
	if onChange {
		alert.Lead = plan.Lead
	}
	a.want(alert.Snapshot, rule.ID, slices.DeleteFunc(parts, func(p plan.Part) bool { return p.Farm != a.Farm }))
	return id, true
}

func (a *applier) clearAlerts(ids []records.AlertID, at sample.Time, by string) {
	for _, id := range ids {
		a.revise(id, func(alert *Alert) { alert.Cleared, alert.ClearedBy, alert.Unchecked = at, by, false })
	}
}
