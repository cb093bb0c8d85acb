package hq

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// liveFor is how long one answer serves, so that typing a rule costs the links little. The editor asks every 5 s.
	liveFor = 4 * time.Second
	// livePatience is how long after the question anyone waits for its answers.
	livePatience = 1500 * time.Millisecond
)

// liveCache holds the farms' latest readings of the kinds that people have lately asked about.
type liveCache struct {
	mu    sync.Mutex
	polls map[sample.KindID]*poll
}

// poll is one question to all farms.
type poll struct {
	asked  time.Time
	done   chan struct{} // Closed when every farm has answered or failed to.
	values map[assemble.Place][]float64
}

// Readings implements model.Gauges.
func (h *HQ) Readings(ctx context.Context, kinds []sample.KindID) map[assemble.Place][]float64 {
	polls := h.polls(kinds)
	for _, p := range polls {
		select {
		case <-p.done:
		case <-time.After(livePatience - time.Since(p.asked)):
		case <-ctx.Done():
		}
	}
	h.live.mu.Lock()
	defer h.live.mu.Unlock()
	all := map[assemble.Place][]float64{}
	for _, p := range polls {
		maps.Copy(all, p.values)
	}
	return all
}

// polls returns a recent poll for each kind, and starts those that are lacking.
func (h *HQ) polls(kinds []sample.KindID) []*poll {
	c := &h.live
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.polls == nil {
		c.polls = map[sample.KindID]*poll{}
	}
	maps.DeleteFunc(c.polls, func(_ sample.KindID, p *poll) bool { return time.Since(p.asked) > liveFor })
	fresh := &poll{asked: time.Now(), done: make(chan struct{}), values: map[assemble.Place][]float64{}}
	var lacking []sample.KindID
	var out []*poll
	for _, kind := range kinds {
		if c.polls[kind] == nil {
			c.polls[kind], lacking = fresh, append(lacking, kind)
		}
		out = append(out, c.polls[kind])
	}
	if lacking != nil {
		h.work.Go(func() { h.runPoll(fresh, lacking) })
	}
	return out
}

func (h *HQ) runPoll(p *poll, kinds []sample.KindID) {
	defer close(p.done)
	v := h.view()
	if v == nil {
		return
	}
	var asks sync.WaitGroup
	for farm, record := range v.farms {
		if !record.LinkUp(sample.Now()) {
			continue
		}
		asks.Go(func() {
			answer, err := h.ask(h.ctx, farm, records.Ask{Kinds: kinds})
			if err != nil {
				return
			}
			h.live.mu.Lock()
			defer h.live.mu.Unlock()
			for _, r := range answer.Readings {
				p.values[assemble.Place{Farm: farm, Group: r.Group}] = r.Values
			}
		})
	}
	asks.Wait()
}
