package opcua

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
)

// A small server samples nothing while it opens or closes a session. So after an import, a device's new connection goes on with the
// subscription of its old one. That is given its sensors' readings for as long as it lasts.

// tenure is one connection's hold on a subscription.
type tenure struct {
	device *direct.Device
	// asks has the request of the next connection, which then owns the session.
	asks chan chan<- *subscription
	// relayed has the messages that the next connection passes on. ended is closed when this one takes no more of either.
	relayed chan direct.Message
	ended   chan struct{}
}

// hold makes a connection its device's latest. It also returns the one before, if that has the same server.
func (c *Client) hold(d *direct.Device) (own, before *tenure) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tenures == nil {
		c.tenures = map[direct.ID]*tenure{}
	}
	own = &tenure{device: d, asks: make(chan chan<- *subscription), relayed: make(chan direct.Message), ended: make(chan struct{})}
	before, c.tenures[d.ID] = c.tenures[d.ID], own
	if before == nil || before.device.Address != d.Address || !slices.Equal(before.device.Certificates, d.Certificates) {
		return own, nil
	}
	return own, before
}

// yield returns the subscription after its next notification, or nil if its connection ends first.
func (t *tenure) yield(ctx context.Context) *subscription {
	if t == nil {
		return nil
	}
	given := make(chan *subscription, 1)
	select {
	case t.asks <- given:
		return <-given
	case <-t.ended:
	case <-ctx.Done():
	}
	return nil
}

// isYielded gives the subscription away, if the next connection has asked for it and no backlog is half read or item half made.
func (sub *subscription) isYielded() bool {
	if !sub.message.Span.Empty() || sub.retry != nil {
		return false
	}
	select {
	case given := <-sub.asks:
		given <- sub
		return true
	default:
		return false
	}
}

// follow is for a connection that has yielded.
func (t *tenure) follow(ctx context.Context, line direct.Line) error {
	for {
		select {
		case m := <-t.relayed:
			line.Deliver(m)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// adopt has a yielded subscription read other sensors, for another line. The items that both need go on as they are.
func (sub *subscription) adopt(ctx context.Context, sensors []direct.Sensor, line direct.Line, before *tenure) error {
	items, places := itemsOf(sensors), placesAmong(before.device.Sensors, sensors)
	var first []direct.Reading
	var gone []*item
	for i, it := range sub.items {
		if places[i] < 0 {
			gone = append(gone, &it)
			continue
		}
		it.Sensor, it.last.Sensor, it.suspicion = &sensors[places[i]], places[i], suspicion{}
		if items[places[i]] = it; it.OnChange && it.last.Time != 0 && !it.isLost {
			it.last.Initial = true
			first = append(first, it.last)
		}
	}
	for handle, was := range sub.former {
		if was >= 0 {
			sub.former[handle] = places[was]
		}
	}
	sub.leaveSecond(ctx)
	sub.line = newRelay(line, before, places, len(sensors), sub.message.Unread)
	sub.items, sub.former, sub.message.Readings, sub.reads = items, append(sub.former, places...), first, nil
	sub.remove(ctx, gone)
	return sub.askForAll(ctx)
}

// placesAmong returns, for each of some sensors, the place of another that needs the same item, or -1.
func placesAmong(sensors, others []direct.Sensor) []int32 {
	type need struct {
		node     string
		interval float64
		onChange bool
	}
	needOf := func(s *direct.Sensor) need { return need{s.Node, millis(s.Interval()), s.OnChange} }
	free := map[need][]int32{}
	for i := range others {
		free[needOf(&others[i])] = append(free[needOf(&others[i])], int32(i))
	}
	places := slices.Repeat([]int32{-1}, len(sensors))
	for i := range sensors {
		if n := needOf(&sensors[i]); len(free[n]) > 0 {
			places[i], free[n] = free[n][0], free[n][1:]
		}
	}
	return places
}

// relay is a line that also gives its messages to the connection before.
type relay struct {
	direct.Line
	before *tenure
	// places has each sensor's among that connection's, or -1. unread has all of its own that it has since been without.
	places []int32
	own    []int32 // The reverse.
	unread direct.Set
}

func newRelay(line direct.Line, before *tenure, places []int32, sensors int, unread direct.Set) *relay {
	r := &relay{Line: line, before: before, places: slices.Repeat([]int32{-1}, sensors), own: places, unread: unread}
	for was, is := range places {
		if is >= 0 {
			r.places[is] = int32(was)
		}
	}
	return r
}

func (r *relay) Deliver(m direct.Message) {
	if r.before != nil {
		r.unread = direct.SetOf(len(r.own), func(i int) bool { return r.unread.Has(i) || r.own[i] < 0 || m.Unread.Has(int(r.own[i])) })
		passed := m
		passed.Readings, passed.Unread, passed.Logged = nil, r.unread, nil
		for _, reading := range m.Readings {
			if reading.Sensor = r.places[reading.Sensor]; reading.Sensor >= 0 && !reading.Initial {
				passed.Readings = append(passed.Readings, reading)
			}
		}
		select {
		case r.before.relayed <- passed:
		case <-r.before.ended:
			r.before = nil
		}
	}
	r.Line.Deliver(m)
}
