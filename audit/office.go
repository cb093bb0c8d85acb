package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	random "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/watch"
)

// office is headquarters' other clients: receivers, somebody who keeps a case, and a page of the fleet.
type office struct {
	machines  []*cluster.Machine
	listeners []net.Listener
	webhooks  watch.Webhooks
	broker    watch.Broker
	caseID    string

	mu      sync.Mutex
	filed   record.Case
	reports []record.Report
}

func (r *run) openOffice(ctx context.Context) (*office, error) {
	o := &office{machines: r.cluster.HQ, filed: record.Case{Attached: map[string]string{}}}
	o.webhooks.Secret = rand.Text()
	for range 2 {
		listener, err := net.Listen("tcp", r.cluster.FreeAddress())
		if err != nil {
			return nil, err
		}
		o.listeners = append(o.listeners, listener)
	}
	go func() { _ = http.Serve(o.listeners[0], &o.webhooks) }() // It ends with the listener.
	go o.broker.Serve(o.listeners[1])

	hooks := []api.Webhook{{URL: fmt.Sprint("mqtt://", o.listeners[1].Addr()), Format: api.FormatMQTT}}
	for _, rule := range r.record.Rules {
		hooks = append(hooks, api.Webhook{
			URL: fmt.Sprintf("http://%s/%d", o.listeners[0].Addr(), rule.ID), Secret: o.webhooks.Secret, HookFilter: api.HookFilter{Rules: []int{rule.ID}},
			Events: []string{api.HookAlertRaised, api.HookAlertWithdrawn, api.HookAlertCleared, api.HookSnapshotSaved},
		})
	}
	for _, hook := range hooks {
		if _, err := r.hq.AddWebhook(ctx, hook); err != nil {
			return nil, fmt.Errorf("add the receiver %s: %w", hook.URL, err)
		}
	}
	opened, err := r.hq.OpenCase(ctx, api.CaseRequest{Farm: 1, Title: new("Audit")})
	o.caseID = opened.ID
	return o, err
}

func (o *office) close() {
	for _, listener := range o.listeners {
		listener.Close()
	}
}

// work asks any machine about the fleet each second, and adds to the case until a time.
func (o *office) work(ctx context.Context, feeds *watch.Feeds, until record.Time) {
	for round := 0; record.Sleep(ctx, record.Second); round++ {
		m := o.machines[random.IntN(len(o.machines))]
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		if fleet, err := m.API.Fleet(limited); err == nil {
			o.note(func() { o.reports = append(o.reports, record.Report{At: record.Now(), Farm: fleet.Farms[0]}) })
		}
		if round%3 == 0 && record.Now() < until {
			o.file(limited, m, feeds, fmt.Sprint("relay-", round, ".dat"))
		}
		cancel()
	}
}

// file adds headquarters' latest alert to the case, and a file.
func (o *office) file(ctx context.Context, m *cluster.Machine, feeds *watch.Feeds, name string) {
	sightings, _ := feeds.Seen()
	for _, s := range slices.Backward(sightings) {
		if !record.IsHQ(s.Machine) {
			continue
		}
		if _, err := m.API.ChangeCase(ctx, o.caseID, api.CaseRequest{Add: []string{s.Alert.ID}}); err == nil {
			o.note(func() { o.filed.Added = append(o.filed.Added, s.Alert.ID) })
		}
		break
	}
	data := []byte(rand.Text())
	if _, err := m.API.Attach(ctx, o.caseID, api.Attachment{Name: name, Data: data}); err == nil {
		o.note(func() { o.filed.Attached[name] = fmt.Sprintf("%x", sha256.Sum256(data)) })
	}
}

func (o *office) note(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}
