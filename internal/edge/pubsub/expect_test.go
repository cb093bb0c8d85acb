package pubsub

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

type lastPush struct{ behind atomic.Int64 }

func (l *lastPush) Push(p Push) { l.behind.Store(int64(p.Behind)) }
func (*lastPush) Marker(Marker) {}

// Other edges have held a shard, whose source was last heard half a minute ago.
func TestANewHolderTakesOverTheWaitForASource(t *testing.T) {
	shard, source := history.Shard{Turbine: 1}, ingest.Source{Turbine: 1}
	for name, c := range map[string]struct {
		declared, greets, rests bool
		wait                    time.Duration
		excused                 bool // The half minute is not called silent.
	}{
		"they had declared it silent":     {declared: true, wait: leastPatience},
		"they were too unsettled to":      {wait: firstPatience, excused: true},
		"but its gateway has no more":     {rests: true, wait: firstPatience},
		"its gateway had greeted an edge": {declared: true, greets: true, wait: firstPatience, excused: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startAlone(t, shard)
				holding, away := *n.Routing(), *n.Routing()
				away.Member, away.routes = state.Member{Role: state.Down}, map[history.Shard]*route{shard: {holders: []string{"other"}, live: 1}}
				n.SetRouting(&away)
				var notices lastPush
				n.Subscribe(&notices)
				holding.routes = map[history.Shard]*route{shard: {holders: []string{n.Self}, live: 1, subs: []subscription{{edge: n.Self}}}}
				unheard := sample.Span{From: sample.Now()}
				time.Sleep(30 * time.Second)
				if c.greets {
					n.Expect(source, sample.Now())
				}
				unheard.To = sample.Now()
				facts := history.Facts{Heard: unheard.From, Watched: sample.Spans{unheard}}
				if c.declared {
					facts.Skipped = sample.Spans{unheard}
				}
				n.Store.Learn(shard, facts)
				holding.View.At = sample.Now()
				n.SetRouting(&holding)
				if c.rests {
					n.Expect(source, unheard.From)
				}

				declared := func() bool {
					return n.Store.Facts(shard).Skipped.Meets(sample.Span{From: unheard.To, To: sample.Forever})
				}
				if time.Sleep(c.wait - noticeEvery); declared() {
					t.Errorf("it waited less than %v", c.wait)
				}
				if time.Sleep(time.Second + noticeEvery); !declared() {
					t.Errorf("it waited more than %v", c.wait)
				}
				if behind := sample.Time(notices.behind.Load()); c.excused != (behind > unheard.To-sample.Second) {
					t.Errorf("tasks are to count its silence from %d, and the edge took over at %d", behind, unheard.To)
				}
			})
		})
	}
}
