// Package receivers tells a farm's own webhooks of alerts that can't reach headquarters.
//
// It needs no quorum. Of the edges in reach that have a receiver, the first by name tells it,
// and the others copy what it has told. So a message is repeated only if all of those forget it.
package receivers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// patience is the time between looks. An alert is told at the second that finds it, so a failover's delay sends nothing.
const patience = 5 * time.Second

// Told has the alerts that a receiver has heard of, and whether it last heard that they were withdrawn.
type Told map[records.AlertID]bool

// Farm is what a Teller needs of its edge.
type Farm interface {
	// Stranded lists the alerts that headquarters is not known to have, and those of some others that the farm remembers.
	Stranded(others Told) []model.Alert
	// Ask has the other edges in reach answer with their Told. It leaves out those without that receiver.
	Ask(ctx context.Context, receiver string) map[string]Told
	Describe(*model.Alert) api.Alert
	Site() string
}

// Teller is one edge's part.
type Teller struct {
	self   string
	farm   Farm
	sender *notify.Sender

	mu       sync.Mutex
	told     map[string]Told // By receiver. Each is replaced, and never changed.
	problems map[string]string
}

// New returns the teller of the edge with some name.
func New(self string, farm Farm, sender *notify.Sender) *Teller {
	return &Teller{self: self, farm: farm, sender: sender, told: map[string]Told{}, problems: map[string]string{}}
}

// Told returns nil if the edge doesn't have the receiver.
func (t *Teller) Told(receiver string) Told {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.told[receiver]
}

// Problems says which receivers' messages are not being delivered.
func (t *Teller) Problems() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(t.problems)))
}

func digest(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return base32.StdEncoding.EncodeToString(sum[:])[:26]
}

// Serve tells one receiver, which has some place in the settings, until ctx ends.
func (t *Teller) Serve(ctx context.Context, number int, hook model.Webhook) {
	hook.ID = digest(hook.URL, hook.Format, hook.To, hook.Severity)
	r := receiver{Teller: t, hook: hook, heard: Told{}}
	var err error
	for pause := patience; ; {
		t.mu.Lock()
		t.told[hook.ID] = maps.Clone(r.heard)
		if delete(t.problems, hook.ID); err != nil {
			t.problems[hook.ID] = fmt.Sprintf("Receiver %d of its settings is not taking the farm's alerts: %.200s", number, err)
		}
		t.mu.Unlock()
		if !chans.Sleep(ctx, pause) {
			return
		}
		if err, pause = r.look(ctx), min(2*pause, time.Minute); err == nil {
			pause = patience
		} else if asked, ok := errors.AsType[notify.PauseError](err); ok {
			pause = time.Until(asked.Until)
		}
	}
}

type receiver struct {
	*Teller
	hook  model.Webhook
	heard Told
	seen  map[records.AlertID]bool // At the last look.
}

func isWithdrawn(a *model.Alert) bool { return a.Standing == records.Withdrawn }

func (r *receiver) isNews(a *model.Alert) bool {
	if withdrawn, told := r.heard[a.ID()]; told {
		return withdrawn != isWithdrawn(a)
	}
	return !isWithdrawn(a) && a.Ack == nil && a.ByHand == nil && a.Severity >= r.hook.Severity && !r.farm.Describe(a).Shelved
}

func (r *receiver) look(ctx context.Context) error {
	alerts, seen := r.farm.Stranded(r.heard), map[records.AlertID]bool{}
	var news []*model.Alert
	for i := range alerts {
		a := &alerts[i]
		if seen[a.ID()] = true; r.seen[a.ID()] && r.isNews(a) {
			news = append(news, a)
		}
	}
	maps.DeleteFunc(r.heard, func(id records.AlertID, _ bool) bool { return !seen[id] })
	if r.seen = seen; news == nil {
		return nil
	}
	byEvent := map[bool][]*model.Alert{}
	for _, a := range r.confer(ctx, news) {
		byEvent[isWithdrawn(a)] = append(byEvent[isWithdrawn(a)], a)
	}
	return errors.Join(r.tell(ctx, api.HookAlertRaised, byEvent[false]), r.tell(ctx, api.HookAlertWithdrawn, byEvent[true]))
}

// confer notes what other edges have told of some alerts, and returns those that fall to this one.
func (r *receiver) confer(ctx context.Context, news []*model.Alert) []*model.Alert {
	others := r.farm.Ask(ctx, r.hook.ID)
	return slices.DeleteFunc(news, func(a *model.Alert) (isAnothers bool) {
		id := a.ID()
		_, heard := r.heard[id]
		for edge, told := range others {
			withdrawn, knows := told[id]
			if knows && (!heard || withdrawn == isWithdrawn(a)) {
				r.heard[id] = withdrawn
			}
			isAnothers = isAnothers || edge < r.self && (knows || !heard)
		}
		return isAnothers || !r.isNews(a)
	})
}

func (r *receiver) tell(ctx context.Context, event string, alerts []*model.Alert) error {
	if alerts == nil {
		return nil
	}
	slices.SortFunc(alerts, func(a, b *model.Alert) int {
		return cmp.Or(cmp.Compare(b.Severity, a.Severity), cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID(), b.ID()))
	})
	m, ids := api.Delivery{Event: event, Count: len(alerts)}, make([]records.AlertID, len(alerts))
	for i, a := range alerts {
		if ids[i] = a.ID(); i < notify.Listed {
			m.Alerts = append(m.Alerts, r.farm.Describe(a))
		}
	}
	m.ID, m.Link = digest(r.hook.ID, event, ids), r.farm.Site()+"/alerts/"+m.Alerts[0].ID
	m.Text = r.sender.AlertsText(&m) + " This comes from the farm itself, so headquarters may not know of it. " + m.Link
	if err := r.sender.Send(ctx, r.hook, must.Get(json.Marshal(m))); err != nil {
		return err
	}
	for _, a := range alerts {
		r.heard[a.ID()] = isWithdrawn(a)
	}
	return nil
}
