package sim

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// timedEdge takes 10 ms over each message, and notes when it had each. It answers none while it is frozen.
type timedEdge struct {
	fakeEdge
	gateway *gateway
	frozen  sample.Span
	taking  sync.Mutex
	had     []timedMessage
}

type timedMessage struct {
	message
	at sample.Time
}

func (e *timedEdge) send(ctx context.Context, m message) (int, error) {
	if e.gateway.cutOff() {
		return 0, errOutage
	}
	if e.frozen.Has(sample.Now()) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	time.Sleep(10 * time.Millisecond)
	e.taking.Lock()
	defer e.taking.Unlock()
	e.had, e.got = append(e.had, timedMessage{m, sample.Now()}), e.got.Add(m.Span)
	return int(m.Len() / sample.Millisecond), nil
}

// playField runs a gateway for 30 s, with the edges a, b and c, and calls each with its status after every batch.
func playField(t *testing.T, g *gateway, edges map[string]*timedEdge, each func(status)) (whole sample.Span) {
	for _, name := range []string{"a", "b", "c"} {
		if edges[name] == nil {
			edges[name] = &timedEdge{}
		}
		edges[name].gateway = g
	}
	connect := func(_ context.Context, _ *gateway, addr, _ string) (connection, error) { return edges[addr], nil }
	outlet := openField(t.Context(), g, []string{"b", "c", "a"}, connect) // Its first choice is the third.
	whole = sample.Span{From: sample.Now(), To: sample.Now() + 30*sample.Second}
	for at := whole.From; at < whole.To; at += BatchEvery {
		time.Sleep(time.Duration(BatchEvery))
		must.Do(outlet.send(sample.Span{From: at, To: at + BatchEvery}))
		each(outlet.status())
	}
	outlet.close(t.Context())
	return whole
}

func TestLiveDataGoesBeforeABacklog(t *testing.T) {
	for _, grace := range []time.Duration{0, takenAfter} {
		synctest.Test(t, func(t *testing.T) {
			start := sample.Now()
			outage := Event{Type: Outage, Farm: 1, At: start + 2050*sample.Millisecond, For: 20 * sample.Second, LiveFirst: true}
			g := newGateway(&Gateways{}, siteTurbine(start, outage), 1)
			edge := &timedEdge{fakeEdge: fakeEdge{grace: grace}}
			var last status
			whole := playField(t, g, map[string]*timedEdge{"a": edge, "b": edge, "c": edge}, func(s status) {
				edge.taking.Lock()
				defer edge.taking.Unlock()
				if last = s; !s.acknowledged.IsZero() && !edge.got.Covers(sample.Span{From: start, To: sample.At(s.acknowledged)}) {
					t.Fatalf("all up to %v counts as taken, and the edge has %v", s.acknowledged, edge.got)
				}
			})
			back := outage.At + outage.For
			after := edge.had[slices.IndexFunc(edge.had, func(m timedMessage) bool { return m.at > back }):]
			for i, m := range after {
				if m.isFromAside != (m.To <= back) || m.isFromAside && i == 0 || !m.isFromAside && m.at-m.To > 20*sample.Millisecond {
					t.Fatalf("message %d after the return, at %d, is %+v", i, back, m)
				}
			}
			behind := whole.To - sample.At(last.acknowledged)
			if !edge.got.Covers(whole) || behind > sample.Time(grace)+BatchEvery || g.samples.Load() != 30_000 {
				t.Errorf("the edge got %v of %v. The gateway ends %d ns behind, and counts %d samples", edge.got, whole, behind, g.samples.Load())
			}
		})
	}
}

func TestATwinWaitsForNoFrozenEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := sample.Now()
		g := newGateway(&Gateways{Options: Options{Twin: true}}, siteTurbine(start), 1)
		edges := map[string]*timedEdge{"a": {frozen: sample.Span{From: start + 3*sample.Second, To: sample.Forever}}}
		whole := playField(t, g, edges, func(s status) {
			if behind := sample.Now() - max(start, sample.At(s.acknowledged)); !s.acknowledged.IsZero() && behind > BatchEvery {
				t.Fatalf("it is %d ns behind", behind)
			}
		})
		// The connection that left a has passed over b, which has the other.
		if len(edges["b"].had) != 300 || !edges["a"].got.Union(edges["c"].got).Covers(whole) || g.samples.Load() != 30_000 {
			t.Errorf("a got %v, b %d messages and c %v. It counts %d samples", edges["a"].got, len(edges["b"].had), edges["c"].got, g.samples.Load())
		}
	})
}

func TestAGatewayLogsWhenItLeavesAFrozenEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := sample.Now()
		freeze := start + 3*sample.Second
		var log []Record
		g := newGateway(&Gateways{Options: Options{Record: func(r Record) { log = append(log, r) }}}, siteTurbine(start), 1)
		playField(t, g, map[string]*timedEdge{"a": {frozen: sample.Span{From: freeze, To: sample.Forever}}}, func(status) {})
		if len(log) != 1 || log[0].Type != Left || log[0].Edge != "a" || sample.At(log[0].From) != freeze || sample.At(log[0].At) != freeze+BatchEvery+sample.Time(answerWithin) {
			t.Errorf("its edge froze at %v, and it logged %+v", freeze.UTC(), log)
		}
	})
}
