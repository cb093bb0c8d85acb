package notify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/peers"
	"github.com/windsnap/windsnap/internal/web/model"
)

// plant is what a board shows, and what it has been told.
type plant struct {
	mu      sync.Mutex
	hook    model.Webhook
	states  []api.TurbineState
	outcome error
	sender  *Sender
	life    time.Duration
}

func newPlant(url string, turbines int) *plant {
	p := &plant{hook: model.Webhook{URL: url, Format: api.FormatMQTT, Topic: "windsnap/hq"}, sender: NewSender(nil, nil), life: time.Hour}
	for i := range turbines {
		p.states = append(p.states, api.TurbineState{Farm: 1, Turbine: i + 1, State: api.StateOK})
	}
	return p
}

func (p *plant) with(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *plant) show(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var work sync.WaitGroup
	work.Go(func() {
		p.sender.Show(ctx, Board{
			life: p.life,
			Hook: func() (hook model.Webhook, exists bool) {
				p.with(func() { hook = p.hook })
				return hook, hook.URL != ""
			},
			States: func(context.Context, *model.Webhook) (states []api.TurbineState, _ <-chan struct{}, _ error) {
				p.with(func() { states = slices.Clone(p.states) })
				changed := make(chan struct{})
				close(changed)
				return states, changed, nil
			},
			MayConnect: func(context.Context) bool { return true },
			Outcome:    func(_ context.Context, err error) { p.with(func() { p.outcome = err }) },
		})
	})
	stop = func() { cancel(); work.Wait() }
	t.Cleanup(stop)
	return stop
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("waited in vain for", what)
		}
	}
}

// awaitBoard waits for a status, and so many topics in all.
func awaitBoard(t *testing.T, s *peers.Subscriber, prefix, status string, topics int) {
	t.Helper()
	await(t, fmt.Sprint(prefix, " to be ", status, " with topics: ", topics), func() bool {
		last := s.Last()
		return last[prefix+"/status"] == status && len(last) == topics
	})
}

func TestMosquittoKeepsEachTurbinesStateThroughItsRestartAndAnEdit(t *testing.T) {
	broker := peers.Mosquitto(t)
	p := newPlant(broker.URL, 300)
	p.show(t)
	early := broker.Subscribe()
	awaitBoard(t, early, "windsnap/hq", "online", 301)
	p.with(func() { p.states[6].State, p.states = "critical", p.states[:299] })
	awaitBoard(t, early, "windsnap/hq", "online", 300)
	await(t, "the alert", func() bool { return strings.Contains(early.Last()["windsnap/hq/farms/1/turbines/7"], "critical") })
	if n := len(early.All()); n != 303 {
		t.Errorf("it got %d messages, want each state once and the two changes", n)
	}

	broker.Kill()
	await(t, "word of the failure", func() (hasFailed bool) { p.with(func() { hasFailed = p.outcome != nil }); return hasFailed })
	broker.Start()
	late := broker.Subscribe()
	awaitBoard(t, late, "windsnap/hq", "online", 300)
	if state := late.Last()["windsnap/hq/farms/1/turbines/7"]; !strings.Contains(state, `"state":"critical"`) {
		t.Errorf("after a restart, the state is %s", state)
	}

	p.with(func() { p.hook.Topic = "windsnap/new" })
	awaitBoard(t, late, "windsnap/new", "online", 301)
	p.with(func() { p.hook.URL = "" })
	awaitBoard(t, broker.Subscribe(), "windsnap/new", "offline", 2)
}

func TestMosquittoSaysOfflineUntilASuccessorHasPublishedAll(t *testing.T) {
	broker := peers.Mosquitto(t)
	first, second, s := newPlant(broker.URL, 50), newPlant(broker.URL, 50), broker.Subscribe()
	stop := first.show(t)
	awaitBoard(t, s, "windsnap/hq", "online", 51)
	stop()
	awaitBoard(t, s, "windsnap/hq", "offline", 51)
	before := len(s.All())
	second.show(t)
	awaitBoard(t, s, "windsnap/hq", "online", 51)
	if since := s.All()[before:]; len(since) != 51 || since[50] != "windsnap/hq/status online" {
		t.Errorf("the successor sent %q", since)
	}
}

func TestMosquittoPublishesAFrozenMachinesWillBeforeItsSuccessorsWord(t *testing.T) {
	broker := peers.Mosquitto(t)
	p, s := newPlant(broker.URL, 1), broker.Subscribe()
	frozen := must.Get(connectBroker(t.Context(), broker.URL, clientID(p.hook.Topic), &paho.WillMessage{Topic: "windsnap/hq/status", Payload: []byte("offline"), QoS: 1, Retain: true}))
	p.show(t)
	<-frozen.Done()
	awaitBoard(t, s, "windsnap/hq", "online", 2)
	frozen.leave()
	awaitBoard(t, broker.Subscribe(), "windsnap/hq", "online", 2)
}

func TestMosquittosRefusalIsNotCountedAsDelivered(t *testing.T) {
	broker := peers.Mosquitto(t, "max_packet_size 2000")
	small, large := []byte(`{"event":"test"}`), fmt.Appendf(nil, `{"event":"test","text":"%3000s"}`, "")
	for _, c := range []struct {
		url, topic string
		body       []byte
		why        string
	}{
		{broker.URL, "windsnap/hq", small, "<nil>"},
		{broker.URL, "elsewhere", small, "doesn't let this user publish to elsewhere/events/test"},
		{"mqtt://writer:wrong@" + broker.Host, "windsnap/hq", small, "refused the user or password"},
		{broker.URL, "windsnap/hq", large, "no more than 2000 bytes"},
		{"mqtts://" + broker.Host, "windsnap/hq", small, "it "},
	} {
		err := NewSender(nil, nil).Send(t.Context(), model.Webhook{URL: c.url, Format: api.FormatMQTT, Topic: c.topic}, c.body)
		if !strings.Contains(fmt.Sprint(err), c.why) || errors.Is(err, ErrContent) != (len(c.body) > 2000) {
			t.Errorf("%s, %s: %v, want %q", c.url, c.topic, err, c.why)
		}
	}

	p, s := newPlant(broker.URL, 1), broker.Subscribe()
	p.states[0].Active, p.states[0].Alerts = 20, slices.Repeat([]api.StateAlert{{Message: strings.Repeat("x", 200)}}, 20)
	p.show(t)
	await(t, "a state that is cut to fit", func() bool { return strings.Contains(s.Last()["windsnap/hq/farms/1/turbines/1"], `"active":20`) })
}
