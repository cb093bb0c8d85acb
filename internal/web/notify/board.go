package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Every machine that may show a webhook's states is the same client to its broker. So the broker has only one at a time, and
// publishes that one's will before it admits the next. Each connection begins by publishing every state, and only then says
// "online". So nothing is stored, and nothing that an earlier machine or a broker's restart has left can stay wrong.
// A broker that loses its power forgets the will, so all that it retains also expires, and is renewed meanwhile.

const (
	// lookEvery is how often the states are worked out while no alert changes, and leastGap how often at most.
	lookEvery, leastGap = 2 * time.Second, 100 * time.Millisecond
	// longestRedial is short, since people go by the states.
	longestRedial = 10 * time.Second
	inFlight      = 64
	// usualLife is how long a broker retains a message. It is sent again after a third of that.
	usualLife = time.Minute
	// renewedIn is the number of looks that renewals are spread over, so that no change waits behind them all.
	renewedIn = 8
)

// States gives a webhook's as they are now, and a channel that is closed when an alert changes.
type States func(context.Context, *model.Webhook) ([]api.TurbineState, <-chan struct{}, error)

// Board is what a machine needs to keep the turbines' states at one broker.
type Board struct {
	// Hook returns false once the webhook has been removed.
	Hook   func() (model.Webhook, bool)
	States States
	// MayConnect is asked before each connection, and MayStay, if set, every few seconds during one.
	MayConnect, MayStay func(context.Context) bool
	// Outcome is told of each failure, and with nil of each connection that has published every state.
	Outcome func(context.Context, error)

	life time.Duration // Zero means usualLife.
}

var errNotOurs = errors.New("this machine is not to show the states now")

// Show keeps a board's states at its broker, until ctx ends or the webhook is removed.
func (s *Sender) Show(ctx context.Context, b Board) {
	b.life = cmp.Or(b.life, usualLife)
	board := showing{Board: b, sender: s}
	for pause, failedBefore := time.Duration(0), false; chans.Sleep(ctx, pause); {
		hook, exists := b.Hook()
		if !exists {
			return
		}
		began, refused, err := time.Now(), board.refused, errNotOurs
		if b.MayConnect(ctx) {
			err = board.connected(ctx, hook)
		}
		switch {
		case err == nil, board.refused != refused: // Shorter states may do.
			pause, failedBefore = 0, false
		case errors.Is(err, errNotOurs):
			pause = FirstRetry / 2
		case ctx.Err() == nil:
			if b.Outcome(ctx, err); !failedBefore || time.Since(began) > 2*longestRedial {
				pause = FirstRetry / 2
			}
			pause, failedBefore = min(2*pause, longestRedial), true
		}
	}
}

type showing struct {
	Board
	sender   *Sender
	place    string
	retained map[string]retained // By topic.
	refused  int64               // The broker's, from one connection to the next.
}

// retained is a state that the broker may have from this machine.
type retained struct {
	payload []byte
	sent    time.Time
}

// BrokerPlace tells apart the sets of states that a broker could have.
func BrokerPlace(hook *model.Webhook) string {
	u, err := url.Parse(hook.URL)
	if err != nil {
		return hook.Topic
	}
	return u.Host + "/" + hook.Topic
}

// connected serves one connection. It returns nil if the webhook has changed.
func (s *showing) connected(ctx context.Context, hook model.Webhook) error {
	if _, _, err := s.States(ctx, &hook); err != nil { // The will, or a fellow, says more than this machine could.
		return errNotOurs
	}
	status := hook.Topic + "/status"
	b, err := connectBroker(ctx, hook.URL, clientID(hook.Topic), &paho.WillMessage{Topic: status, Payload: []byte("offline"), QoS: 1, Retain: true})
	if err != nil {
		return err
	}
	defer b.leave()
	if place := BrokerPlace(&hook); place != s.place {
		s.place, s.retained, s.refused = place, map[string]retained{}, 0
	}
	b.refused.Store(s.refused)
	defer func() { s.refused = b.refused.Load() }()
	for topic := range s.retained {
		s.retained[topic] = retained{}
	}
	s.sender.brokers.Store(brokerKey(hook), b)
	defer s.sender.brokers.CompareAndDelete(brokerKey(hook), b)
	tick := time.NewTicker(lookEvery)
	defer tick.Stop()
	for saidOnline := (time.Time{}); ; {
		now, exists := s.Hook()
		if !exists || BrokerPlace(&now) != s.place {
			_ = s.publish(ctx, b, hook.Topic, nil) // Any that stay are marked by the will.
			return nil
		} else if now.URL != hook.URL {
			return nil
		}
		began := time.Now()
		states, changed, err := s.States(ctx, &now)
		if err != nil {
			return errNotOurs
		}
		gap := max(leastGap, min(3*time.Since(began), lookEvery/2))
		if err = s.publish(ctx, b, hook.Topic, states); err == nil && time.Since(saidOnline) >= s.life/3 {
			if err = b.publish(ctx, status, []byte("online"), s.life); err == nil && saidOnline.IsZero() {
				s.Outcome(ctx, nil)
			}
			saidOnline = time.Now()
		}
		if err != nil || !chans.Sleep(ctx, gap) {
			return err
		}
		select {
		case <-changed:
		case <-tick.C:
			if s.MayStay != nil && !s.MayStay(ctx) {
				return errNotOurs
			}
		case <-b.Done():
			return errors.New("the broker closed the connection: it may have restarted, or another receiver may have the same topic")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// publish sends the states that differ from the broker's, renews some, and removes those that are no longer among them.
func (s *showing) publish(ctx context.Context, b *broker, prefix string, states []api.TurbineState) error {
	work, failing := errgroup.WithContext(ctx)
	work.SetLimit(inFlight)
	send := func(topic string, payload []byte) {
		if failing.Err() == nil {
			work.Go(func() error { return b.publish(ctx, topic, payload, s.life) })
		}
	}
	now, isDue := make(map[string]retained, len(states)), s.dueForRenewal()
	for _, state := range states {
		topic := fmt.Sprintf("%s/farms/%d", prefix, state.Farm)
		if state.Turbine != 0 {
			topic += fmt.Sprint("/turbines/", state.Turbine)
		}
		was, payload := s.retained[topic], b.fitted(topic, state)
		if bytes.Equal(payload, was.payload) && !isDue[topic] {
			now[topic] = was
			continue
		}
		now[topic] = retained{payload, time.Now()}
		s.retained[topic] = now[topic]
		send(topic, payload)
	}
	for topic := range s.retained {
		if _, stays := now[topic]; !stays {
			send(topic, nil)
		}
	}
	err := work.Wait()
	if err == nil {
		s.retained = now
	}
	return err
}

// dueForRenewal returns one look's share of the topics. The oldest go first, or those of a far broker would never all get a turn.
func (s *showing) dueForRenewal() map[string]bool {
	topics := slices.SortedFunc(maps.Keys(s.retained), func(a, b string) int { return s.retained[a].sent.Compare(s.retained[b].sent) })
	isDue := map[string]bool{}
	for _, topic := range topics[:min(len(topics), max(inFlight, len(topics)/renewedIn+1))] {
		isDue[topic] = time.Since(s.retained[topic].sent) >= s.life/3
	}
	return isDue
}

// fitted lists as many of a state's alerts as the broker takes. To keep under half of what it has refused finds its limit in a few tries.
func (b *broker) fitted(topic string, state api.TurbineState) []byte {
	payload := must.Get(json.Marshal(state))
	for (!b.isWithin(topic, payload) || b.mayRefuse(2*len(payload))) && len(state.Alerts) > 0 {
		state.Alerts = state.Alerts[:len(state.Alerts)/2]
		payload = must.Get(json.Marshal(state))
	}
	return payload
}
