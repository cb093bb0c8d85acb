package receivers

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// triesPerLook bounds the messages that a receiver gets if it refuses every one of a storm's.
const triesPerLook = 16

// tellAll sends the new alerts, and then those that were set aside. A message that is refused
// for what it says is tried again in halves, so that one alert holds back no other.
func (r *receiver) tellAll(ctx context.Context, due news) (refused error) {
	fresh := maps.Clone(due)
	for _, id := range slices.Concat(r.aside...) {
		delete(fresh, id)
	}
	happened := func(id records.AlertID) sample.Time {
		if isWithdrawn(due[id]) {
			return due[id].Cleared
		}
		return due[id].Raised
	}
	groups, tries := append(notify.Loads(slices.Collect(maps.Keys(fresh)), happened), r.aside...), 0
	r.aside = nil
	for i, group := range groups {
		if tries >= triesPerLook {
			r.aside = slices.Concat(groups[i:], r.aside)
			break
		}
		for _, event := range []string{api.HookAlertRaised, api.HookAlertWithdrawn} {
			ids := slices.DeleteFunc(slices.Clone(group), func(id records.AlertID) bool {
				return due[id] == nil || isWithdrawn(due[id]) != (event == api.HookAlertWithdrawn)
			})
			if len(ids) == 0 {
				continue
			}
			tries++
			err := r.tell(ctx, event, ids, due)
			if r.failed = isFailure(err); r.failed {
				return err
			}
			refused = cmp.Or(err, refused)
		}
	}
	return refused
}

func (r *receiver) tell(ctx context.Context, event string, ids []records.AlertID, due news) error {
	slices.SortFunc(ids, func(a, b records.AlertID) int {
		return cmp.Or(cmp.Compare(due[b].Severity, due[a].Severity), cmp.Compare(due[a].Time, due[b].Time), cmp.Compare(a, b))
	})
	m := api.Delivery{Event: event, Count: len(ids)}
	for _, id := range ids[:min(len(ids), notify.Listed)] {
		m.Alerts = append(m.Alerts, r.farm.Describe(due[id]))
	}
	m.Link = r.farm.Site() + "/alerts/" + m.Alerts[0].ID
	m.Text = r.sender.AlertsText(&m) + " This comes from the farm itself, so headquarters may not know of it. " + m.Link
	m.ID = digest(r.hook.ID, ids, string(must.Get(json.Marshal(m)))) // One id stands for one body, whichever edge sends it.
	sent := message{ids, event == api.HookAlertWithdrawn}
	err := r.courier.Send(ctx, sent, func(ctx context.Context) error { return r.sender.Send(ctx, r.hook, must.Get(json.Marshal(m))) })
	r.note(sent, err)
	return err
}

// message is what one tells.
type message struct {
	alerts       []records.AlertID
	areWithdrawn bool
}

func (r *receiver) note(sent message, outcome error) {
	if errors.Is(outcome, notify.ErrContent) {
		r.aside = slices.AppendSeq(r.aside, slices.Chunk(sent.alerts, (len(sent.alerts)+1)/2))
	}
	if outcome == nil {
		for _, id := range sent.alerts {
			r.heard[id] = sent.areWithdrawn
		}
	}
}

// collect notes the outcomes of the attempts that were left to go on, and returns the last.
func (r *receiver) collect() (last error) {
	for {
		sent, found, outcome := r.courier.Collect()
		if !found {
			return last
		}
		r.note(sent, outcome)
		last, r.failed = outcome, isFailure(outcome)
	}
}

// isFailure reports whether an attempt's outcome says that the receiver is out of reach.
func isFailure(err error) bool {
	return err != nil && !errors.Is(err, notify.ErrContent) && !errors.Is(err, notify.ErrUnanswered)
}
