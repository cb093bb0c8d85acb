package alerts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	heartbeat = time.Second
	// batchSize lets a client decode the start of a storm while the rest is being encoded.
	batchSize = 256
	// fewEvents go out without waiting for a turn on a processor.
	fewEvents = 16
	// askStarterEvery is for a machine that gives up waiting, which makes no event.
	askStarterEvery = 25 * time.Millisecond
)

// listener is one connection to the feed.
type listener struct {
	*Server
	*serve.Call
	query   model.Query
	next    model.Place
	buffer  []byte
	trouble string // The machine's problem, if it had one just before the feed was last read.
}

// Feed serves server-sent events. Each is an api.Batch, and its id is the cursor.
func (s *Server) Feed(c *serve.Call) error {
	p := c.Params()
	l := listener{Server: s, Call: c, query: filterOf(p), trouble: s.Problem()}
	cursor := cmp.Or(c.Header.Get("Last-Event-ID"), p.Text("cursor"))
	if err := p.Done(); err != nil {
		return err
	}
	leave, err := s.Listening.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	c.W.Header().Set("Content-Type", "text/event-stream")
	c.W.Header().Set("X-Accel-Buffering", "no")

	feed := s.Backend.Feed()
	next, exact := feed.Seek(cursor)
	l.next = next
	if cursor != "" && !exact {
		if err := l.restate(); err != nil {
			return err
		}
	}
	l.follow()
	return nil
}

// follow sends the feed until the listener goes or must start again.
func (l *listener) follow() {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for beatDue := true; ; {
		events, wake, err := l.read()
		if err != nil {
			return
		}
		caughtUp := wake != nil
		if len(events) > 0 || caughtUp && beatDue {
			if l.send(l.Backend.Feed().Cursor(l.next), events) != nil {
				return
			}
		}
		if caughtUp {
			beatDue = false
		} else {
			wake = closed()
		}
		select {
		case <-wake:
		case <-l.Context().Done():
			return
		case <-ticker.C:
			beatDue = true
		}
	}
}

func closed() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}

// errTooSlow ends a listener that the feed has left behind. When it comes back, it has the alerts restated.
var errTooSlow = errors.New("the listener is too slow for the feed")

// read returns those of the next few events that the listener asked for or, once it has
// caught up, a channel that closes when there are more.
func (l *listener) read() ([]*model.Event, <-chan struct{}, error) {
	// The problem is taken first, so that a heartbeat without one comes after all that it vouches for.
	l.trouble = l.Problem()
	events, wake, ok := l.Backend.Feed().Read(&l.next, batchSize)
	if !ok {
		return nil, nil, errTooSlow
	}
	return slices.DeleteFunc(events, func(e *model.Event) bool { return !l.query.Match(&e.Alert) || !l.Visible.Has(e.Alert.Farm) }), wake, nil
}

// restate sends the latest alerts as they stand, a slice at a time and the newest slice first. What
// happens meanwhile goes between the slices. No batch has a cursor, so a listener that is cut off
// half way has them all again.
func (l *listener) restate() error {
	defer func() { l.buffer = nil }()
	if starter, ok := l.Backend.(model.Starter); ok && starter.IsStarting() {
		if err := l.sendWhileStarting(starter); err != nil {
			return err
		}
	}
	q := l.query
	q.Limit = maxPage
	// A slice may be older than what the listener has had of these.
	told := map[records.AlertID]*model.Event{}
	rest := model.Position{Time: sample.Forever}
	for found, err := range l.slices(l.Call, q) {
		if err != nil {
			return err
		}
		// What came while the slice was read may be older than the slice, so it can't follow that.
		if err := l.sendNews(rest, told); err != nil {
			return err
		}
		if err := l.sendSlice(found, told); err != nil {
			return err
		}
		rest = found.next
		if err := l.sendNews(rest, told); err != nil {
			return err
		}
	}
	return nil
}

// sendWhileStarting sends new alerts' events until the others can be restated. The restatement has what it passes over.
func (l *listener) sendWhileStarting(starter model.Starter) error {
	for starter.IsStarting() {
		events, wake, err := l.read()
		if err != nil {
			break
		}
		if events = slices.DeleteFunc(events, func(e *model.Event) bool { return !starter.IsNew(&e.Alert) }); len(events) > 0 {
			if err := l.send("", events); err != nil {
				return err
			}
		}
		if wake == nil {
			continue
		}
		select {
		case <-l.Context().Done():
			return l.Context().Err()
		case <-wake:
		case <-time.After(askStarterEvery):
		}
	}
	l.next, _ = l.Backend.Feed().Seek("") // Catching up breaks the feed.
	return nil
}

// sendNews sends the events that have come, while a restatement has yet to go on from rest.
func (l *listener) sendNews(rest model.Position, told map[records.AlertID]*model.Event) error {
	for rest.Time != 0 {
		events, wake, err := l.read()
		if err != nil || wake != nil {
			return err
		}
		for _, e := range events {
			if e.Alert.Time <= rest.Time {
				told[e.Alert.ID()] = e
			}
		}
		if len(events) == 0 {
			continue
		}
		if err := l.send("", events); err != nil {
			return err
		}
	}
	return nil
}

// sendSlice sends a slice's alerts, oldest first. One that has been told of goes as its last event had it.
func (l *listener) sendSlice(found *slice, told map[records.AlertID]*model.Event) error {
	const opening = `{"type":"` + api.EventCurrent + `","alert":`
	if len(found.ids) == 0 {
		return nil
	}
	l.open("")
	for i, id := range slices.Backward(found.ids) {
		alert := found.alert(i)
		if e := told[id]; e != nil {
			alert = serve.MustJSON(l.AlertOf(&e.Alert))
		}
		l.buffer = append(append(append(l.buffer, opening...), alert...), "},"...)
	}
	return l.flush()
}

// send writes one api.Batch, joining the JSON of its events.
func (l *listener) send(cursor string, events []*model.Event) error {
	feed, encode := l.Backend.Feed(), l.eventJSON
	join := func() error {
		l.open(cursor)
		for _, e := range events {
			l.buffer = append(append(l.buffer, feed.Text(e, encode)...), ',')
		}
		return nil
	}
	var err error
	if len(events) > fewEvents {
		err = l.PromptShare(l.Call).Do(l.Context(), join)
	} else {
		err = join()
	}
	if err != nil {
		return err
	}
	return l.flush()
}

// open begins a batch, up to its first event. Each event is to have a comma after it.
func (l *listener) open(cursor string) {
	head := api.Batch{Cursor: cursor, Now: api.Time(sample.Now()), Problem: l.trouble, Events: []api.Event{}}
	b := l.buffer[:0]
	if cursor != "" {
		b = fmt.Appendf(b, "id: %s\n", cursor)
	}
	b = append(append(b, "data: "...), serve.MustJSON(head)...)
	l.buffer = b[:len(b)-len("]}")]
}

// flush ends a batch, and sends it.
func (l *listener) flush() error {
	l.buffer = append(bytes.TrimSuffix(l.buffer, []byte(",")), "]}\n\n"...)
	if _, err := l.Write(l.buffer); err != nil {
		return err
	}
	return http.NewResponseController(l.W).Flush()
}

func (s *Server) eventJSON(e *model.Event) []byte {
	return serve.MustJSON(api.Event{Type: e.Kind, Alert: s.AlertOf(&e.Alert)})
}
