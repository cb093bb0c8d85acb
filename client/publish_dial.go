package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// dialStagger is the head start of each candidate over the next. It is all that a
	// paused edge costs.
	dialStagger = 100 * time.Millisecond
	dialTimeout = 3 * time.Second
	// settleFor is how long an unhealthy edge's answer waits for a healthy one's.
	settleFor = 300 * time.Millisecond
)

// spread orders the edges for a turbine. Unless one is named, first choices go round robin.
// The rest are hashed, so that a dead edge's turbines scatter.
func spread(edges []string, first string, turbine int) []string {
	order := slices.Compact(slices.Sorted(slices.Values(edges)))
	home := max(0, turbine) % len(order)
	if i := slices.Index(order, first); i >= 0 {
		home = i
	}
	order[0], order[home] = order[home], order[0]
	rank := func(addr string) uint64 { return xxhash.Sum64String(fmt.Sprint(addr, " ", turbine)) }
	slices.SortFunc(order[1:], func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return order
}

// edgeConn is a connection on which an edge has said welcome.
type edgeConn struct {
	addr    string
	raw     *gatheringConn // Closing it never blocks.
	conn    net.Conn
	reader  batchproto.Reader
	welcome batchproto.Welcome
	clock   clockReading
}

// clockReading is one round trip's measure of farm time minus uptime.
type clockReading struct{ ahead, roundTrip sample.Time }

func (r clockReading) usable() bool { return r.roundTrip < batchproto.ClockTolerance/4 }

// gatheringConn joins the TLS records of one send, so that they wake the edge once.
type gatheringConn struct {
	net.Conn
	mu        sync.Mutex
	gathering bool
	buf       []byte
}

func (c *gatheringConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.gathering {
		defer c.mu.Unlock()
		c.buf = append(c.buf, p...)
		return len(p), nil
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *gatheringConn) gather(on bool) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	gathered := c.buf
	c.gathering, c.buf = on, c.buf[:0]
	return gathered
}

func (e *edgeConn) send(messages []byte) error {
	e.raw.gather(true)
	_, err := e.conn.Write(messages)
	if records := e.raw.gather(false); err == nil {
		_, err = e.raw.Conn.Write(records)
	}
	return err
}

func (l *edgeLink) dial(ctx context.Context, addr string) (*edgeConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := l.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	e := &edgeConn{addr: addr, raw: &gatheringConn{Conn: raw}}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = l.greet(ctx, e)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, fmt.Errorf("%s: %w", addr, err)
	}
	return e, nil
}

func (l *edgeLink) greet(ctx context.Context, e *edgeConn) error {
	e.conn = e.raw
	if l.TLS != nil {
		config := l.TLS.Clone()
		config.DynamicRecordSizingDisabled = true
		conn := tls.Client(e.raw, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			return err
		}
		e.conn = conn
	}
	e.reader.From = e.conn
	sent := l.clock.uptime()
	hello := batchproto.Hello{Version: batchproto.Version, Turbine: l.Turbine, Components: l.Components, Recalls: true}
	if err := e.send(batchproto.AppendJSON(nil, batchproto.TypeHello, hello)); err != nil {
		return err
	}
	typ, body, err := e.reader.Next()
	roundTrip := l.clock.uptime() - sent
	switch {
	case err != nil:
		return err
	case typ == batchproto.TypeError:
		return parseRefusal(body)
	case typ != batchproto.TypeWelcome || json.Unmarshal(body, &e.welcome) != nil:
		return errors.New("it does not speak the batch protocol")
	}
	e.clock = clockReading{ahead: e.welcome.Clock - sent - roundTrip/2, roundTrip: roundTrip}
	return nil
}

func parseRefusal(body []byte) *batchproto.Error {
	refusal := batchproto.Errorf("", "the edge machine's error could not be read")
	_ = json.Unmarshal(body, refusal)
	return refusal
}

// search dials candidates in order, without waiting long for any, and returns the first
// that is healthy. Unless choosy, it settles for one that isn't.
func (l *edgeLink) search(ctx context.Context, candidates []string, choosy bool) (best *edgeConn, err error) {
	type result struct {
		conn *edgeConn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	results, started, waiting := make(chan result), 0, 0
	defer func() {
		cancel()
		for range waiting {
			if r := <-results; r.conn != nil {
				r.conn.raw.Close()
			}
		}
	}()
	var settle <-chan time.Time
	for {
		var next <-chan time.Time
		if started < len(candidates) && ctx.Err() == nil {
			go func(addr string) {
				conn, err := l.dial(ctx, addr)
				results <- result{conn, err}
			}(candidates[started])
			started, waiting, next = started+1, waiting+1, time.After(dialStagger)
		} else if waiting == 0 {
			return best, err
		}
		select {
		case <-next:
		case <-settle:
			return best, nil
		case r := <-results:
			waiting, err = waiting-1, errors.Join(err, r.err)
			switch {
			case r.conn == nil:
			case r.conn.welcome.Healthy:
				if best != nil {
					best.raw.Close()
				}
				return r.conn, nil
			case choosy || best != nil:
				r.conn.raw.Close()
			default:
				best, settle = r.conn, time.After(settleFor)
			}
		}
	}
}

// survey returns the median of every edge's clock, so that one wrong edge misleads
// nobody. Of two middle readings it takes the one nearer to what was believed. A few edges that are out
// of touch with their farm change none that an edge has given.
func (l *edgeLink) survey(ctx context.Context, first clockReading) sample.Time {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	readings := make(chan sample.Time, len(l.order))
	var dials sync.WaitGroup
	var isAnyHealthy atomic.Bool
	for _, addr := range l.order {
		dials.Go(func() {
			if e, err := l.dial(ctx, addr); err == nil {
				e.raw.Close()
				readings <- e.clock.ahead
				isAnyHealthy.CompareAndSwap(false, e.welcome.Healthy)
			}
		})
	}
	dials.Wait()
	var all []sample.Time
	for len(readings) > 0 {
		all = append(all, <-readings)
	}
	believed := sample.Time(l.clock.ahead.Load())
	if l.knowsFarmTime && len(all) <= max(1, len(l.order)/2) && !isAnyHealthy.Load() {
		return believed
	} else if len(all) == 0 {
		return first.ahead
	}
	slices.Sort(all)
	return min(max(believed, all[(len(all)-1)/2]), all[len(all)/2])
}
