package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	heartbeat = time.Second
	// batchSize lets a client decode the start of a storm while the rest is being encoded.
	batchSize = 256
)

// listener is one connection to the feed.
type listener struct {
	*Server
	*call
	query   Query
	buffer  []byte
	trouble string // The machine's problem, if it had one just before the feed was last read.
}

// feed serves server-sent events. Each is an api.Batch, and its id is the cursor.
func (s *Server) feed(c *call) error {
	p := c.params()
	l := listener{Server: s, call: c, query: p.filter(), trouble: s.problem()}
	cursor := cmp.Or(c.Header.Get("Last-Event-ID"), p.text("cursor"))
	if err := p.done(); err != nil {
		return err
	}
	if err := s.listening.enter(c.Context()); err != nil {
		return err
	}
	defer s.listening.leave()
	c.w.Header().Set("Content-Type", "text/event-stream")
	c.w.Header().Set("X-Accel-Buffering", "no")

	feed := s.Backend.Feed()
	next, exact := feed.seek(cursor)
	if cursor != "" && !exact {
		if err := l.restate(); err != nil {
			return err
		}
	}
	l.follow(next)
	return nil
}

// follow sends the feed from event number next on, until the listener goes or must start again.
func (l *listener) follow(next uint64) {
	feed, ticker := l.Backend.Feed(), time.NewTicker(heartbeat)
	defer ticker.Stop()
	for beatDue := true; ; {
		// The problem is taken first, so that a heartbeat without one comes after all that it vouches for.
		l.trouble = l.problem()
		events, wake, ok := feed.read(next, batchSize)
		if !ok {
			return // The listener is too slow. When it comes back, it has the alerts restated.
		}
		next += uint64(len(events))
		caughtUp := len(events) == 0
		events = slices.DeleteFunc(events, func(e *event) bool { return !l.query.Match(&e.alert) })
		if len(events) > 0 || caughtUp && beatDue {
			if l.send(feed.cursor(next), events) != nil {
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
			// A revoked token or ended session must not go on listening, nor anyone at a machine that is behind.
			if _, err := l.admit(l.Request); err != nil {
				return
			}
		}
	}
}

func closed() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}

// restate sends the latest alerts as they stand, oldest first. The batches have no
// cursor, so a listener that is cut off half way has them all again.
func (l *listener) restate() error {
	q := l.query
	q.Limit = maxPage
	alerts, err := l.Backend.Alerts(l.Context(), q)
	if err != nil {
		return err
	}
	events := make([]*event, 0, len(alerts))
	for _, a := range slices.Backward(alerts) {
		events = append(events, &event{kind: api.EventCurrent, alert: a})
	}
	for batch := range slices.Chunk(events, batchSize) {
		if err := l.send("", batch); err != nil {
			return err
		}
	}
	return nil
}

// send writes one api.Batch, joining the JSON of its events.
func (l *listener) send(cursor string, events []*event) error {
	head := api.Batch{Cursor: cursor, Now: api.Time(sample.Now()), Problem: l.trouble, Events: []api.Event{}}
	b := l.buffer[:0]
	if cursor != "" {
		b = fmt.Appendf(b, "id: %s\n", cursor)
	}
	b = append(append(b, "data: "...), mustJSON(head)...)
	b = b[:len(b)-len("]}")]
	feed, encode := l.Backend.Feed(), l.eventJSON
	for i, e := range events {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(b, feed.text(e, encode)...)
	}
	l.buffer = append(b, "]}\n\n"...)
	if _, err := l.Write(l.buffer); err != nil {
		return err
	}
	return http.NewResponseController(l.w).Flush()
}

func (s *Server) eventJSON(e *event) []byte {
	return mustJSON(api.Event{Type: e.kind, Alert: s.alertOf(&e.alert)})
}

// mustJSON encodes a type of package api, which can't fail.
func mustJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}
