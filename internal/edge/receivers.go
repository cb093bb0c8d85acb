package edge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/receivers"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// conferPatience is how long an edge waits to hear what another has told a receiver. Without that, it may be told twice.
const conferPatience = 2 * time.Second

// tellerFarm is the edge as a receivers.Farm.
type tellerFarm struct {
	*Edge
	told *mesh.Method[string, *receivers.Answer]
}

func (e *Edge) newTeller() *receivers.Teller {
	told := mesh.NewMethod(e.mesh, mesh.Told, func(_ context.Context, receiver string) (*receivers.Answer, error) {
		return e.teller.Answer(receiver), nil
	})
	farmName := func(id int) string {
		if config := e.replica.config.Load(); config != nil && config.Catalog.Farm(id) != nil {
			return config.Catalog.Farm(id).Name
		}
		return ""
	}
	return receivers.New(e.name, tellerFarm{e, told}, notify.NewSender(farmName, nil))
}

// startTelling serves each recipient of mail apart, since a server may refuse any of them.
func (e *Edge) startTelling(ctx context.Context) error {
	for i, setting := range e.opts.Settings.Receivers {
		hook, err := web.Receiver(setting)
		if err != nil {
			return fmt.Errorf("receiver %d: %w", i+1, err)
		}
		if hook.Format == api.FormatMQTT {
			hook.Topic = cmp.Or(hook.Topic, fmt.Sprint("windsnap/farm-", e.opts.Settings.Farm))
			e.work.Go(func() {
				e.teller.Show(ctx, i+1, hook, e.web.States(), func() bool { return backend{e}.Ready() == nil })
			})
		}
		serve := func(one model.Webhook) { e.work.Go(func() { e.teller.Serve(ctx, i+1, one) }) }
		if len(setting.To) == 0 {
			serve(hook)
		}
		for hook.To = range slices.Chunk(setting.To, 1) {
			serve(hook)
		}
	}
	return nil
}

func (f tellerFarm) Stranded(others receivers.Told) (alerts []model.Alert) {
	if f.retired.Load() {
		return nil
	}
	r := f.replica
	r.mu.RLock()
	defer r.mu.RUnlock()
	for id := range r.State.Unsent {
		if _, isOther := others[id]; !isOther && r.State.Alerts[id] != nil && !r.State.Alerts[id].AtHQ {
			alerts = append(alerts, shown(r.State.Alerts[id], nil))
		}
	}
	for id := range others {
		if committed := r.State.Alerts[id]; committed != nil {
			alerts = append(alerts, shown(committed, nil))
		}
	}
	for id, p := range r.pending {
		if r.State.Alerts[id] == nil {
			alerts = append(alerts, shown(nil, p))
		}
	}
	return alerts
}

func (f tellerFarm) Ask(ctx context.Context, receiver string) map[string]*receivers.Answer {
	ctx, cancel := context.WithTimeout(ctx, conferPatience)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	answers := map[string]*receivers.Answer{}
	for edge := range f.mesh.Statuses() {
		if edge == f.name {
			continue
		}
		calls.Go(func() {
			if answer, err := f.told.Call(ctx, edge, receiver); err == nil && answer != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[edge] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

func (f tellerFarm) Describe(a *model.Alert) api.Alert { return f.web.Describe(a) }

func (f tellerFarm) Site() string { return f.web.Site() }
