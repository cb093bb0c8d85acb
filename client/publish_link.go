package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// The link counts ticks, not time. A ticker drops the ticks that a paused process
// misses, so the gateway never blames an edge for its own pause.
const (
	watchEvery = 100 * time.Millisecond
	// An edge speaks at least every 250 ms. Leaving one in vain costs only a handshake, and a few batches sent twice.
	silentTicks    = 4
	unhealthyTicks = 6 // Sound edges can say so for a moment, in an election.
	// An edge that answers late is short of processor time, and probably so are the others.
	// Moving only costs more late answers, so for a while the gateway allows twice that delay.
	slowFor, maxSilentTicks = 10 * sample.Second, 60
	// Acknowledgements stop for a second or two whenever any holder of the turbine
	// fails, and moving would not help. The wait doubles after each move in vain.
	stalledTicks, maxStalledTicks = 30, 300
	searchTicks                   = 10  // Between searches that found nothing.
	homesickTicks                 = 600 // Between tries to return to the first choice.
	pingTicks                     = 50

	maxRetry = time.Second
	// An edge that goes on disagreeing is put to the others ever more seldom.
	firstSurveyAfter, surveyEvery = sample.Second, sample.Minute
)

// edgeLink keeps one session going with some edge.
type edgeLink struct {
	PublishOptions
	order []string // By preference.
	clock farmClock
	// knowsFarmTime is set by the first connection. Until then, clock has only the source's own time.
	knowsFarmTime bool
	queue         batchQueue
	sensors       atomic.Pointer[knownSensors]
	edge          atomic.Pointer[string]

	// surprise is the last reading that was put to all edges, and surveyed when that was.
	surprise              atomic.Int64
	surveyed, surveyPause sample.Time

	patience  int // Ticks.
	slowest   int // Ticks.
	slowUntil sample.Time
}

func newEdgeLink(options PublishOptions) *edgeLink {
	return &edgeLink{
		PublishOptions: options, order: spread(options.Edges, options.First, options.Turbine), patience: stalledTicks,
		clock: farmClock{started: time.Now()}, queue: batchQueue{budget: options.BufferBytes, pushed: make(chan struct{}, 1)},
	}
}

// first makes the first connection, and learns the catalogue and the farm's time.
func (l *edgeLink) first(ctx context.Context) (*edgeConn, error) {
	for wait, warned := watchEvery, false; ; wait = min(2*wait, maxRetry) {
		e, err := l.search(ctx, l.order, false)
		if e != nil {
			l.learn(&e.welcome)
			l.setClock(ctx, e.clock)
			l.knowsFarmTime = true
			return e, nil
		}
		if refusal, ok := errors.AsType[*batchproto.Error](err); ok && refusal.Code != batchproto.CodeNotReady {
			return nil, refusal
		}
		if !warned && l.clock.uptime() > 10*sample.Second {
			warned = true
			l.Log.Warn("no edge machine takes data yet", "error", err)
		}
		if !chans.Sleep(ctx, wait) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// knownSensors is the source's part of one version of the catalogue.
type knownSensors struct {
	version int
	kinds   []catalog.Kind // By id.
	names   *catalog.Names
}

func (l *edgeLink) learn(w *batchproto.Welcome) {
	if known := l.sensors.Load(); known != nil && known.version == w.Catalogue {
		return
	}
	cat := catalog.Catalog{Models: make([]catalog.Model, 1)}
	for _, k := range w.Kinds {
		cat.Kinds = append(cat.Kinds, make([]catalog.Kind, max(0, int(k.ID)+1-len(cat.Kinds)))...)
		cat.Kinds[k.ID], cat.Models[0].Kinds = k, append(cat.Models[0].Kinds, k.ID)
	}
	l.sensors.Store(&knownSensors{w.Catalogue, cat.Kinds, cat.Names()})
}

// setClock takes in one edge's clock. A surprise is put to all of them.
func (l *edgeLink) setClock(ctx context.Context, r clockReading) {
	if within(r.ahead-sample.Time(l.clock.ahead.Load()), batchproto.ClockTolerance) {
		if r.usable() {
			l.clock.ahead.Store(int64(r.ahead))
		}
		return
	}
	now, pause := l.clock.uptime(), firstSurveyAfter
	if l.isExpected(r.ahead) {
		if now < l.surveyed+l.surveyPause {
			return
		}
		pause = min(2*l.surveyPause, surveyEvery)
	}
	if ahead := l.survey(ctx, r); ctx.Err() == nil || !l.knowsFarmTime {
		l.clock.ahead.Store(int64(ahead))
		l.surprise.Store(int64(r.ahead))
		l.surveyed, l.surveyPause = now, pause
	}
}

// isExpected reports whether a reading is the farm's, or that of an edge which is known to disagree.
func (l *edgeLink) isExpected(ahead sample.Time) bool {
	isNear := func(known *atomic.Int64) bool {
		return within(ahead-sample.Time(known.Load()), batchproto.ClockTolerance)
	}
	return isNear(&l.clock.ahead) || isNear(&l.surprise)
}

// others returns the edges by preference, with one moved to the end.
func (l *edgeLink) others(addr string) []string {
	return append(slices.DeleteFunc(slices.Clone(l.order), func(a string) bool { return a == addr }), addr)
}

func (l *edgeLink) run(ctx context.Context, e *edgeConn) {
	var wait time.Duration
	for {
		addr := e.addr
		if l.learn(&e.welcome); e.clock.usable() { // A session whose batches are refused ends before its first ping.
			l.setClock(ctx, e.clock)
		}
		l.edge.Store(&addr)
		s := &edgeSession{link: l, edgeConn: e}
		var err error
		e, err = s.run(ctx)
		l.edge.Store(nil)
		if ctx.Err() == nil {
			l.Log.Info("leaving an edge machine", "edge", addr, "why", err)
		}
		if s.acked.Load() > 0 {
			wait = 0
		}
		for e == nil {
			if !chans.Sleep(ctx, wait) {
				return
			}
			wait = min(max(2*wait, watchEvery/2), maxRetry)
			e, _ = l.search(ctx, l.others(addr), false)
		}
	}
}

// silentLimit is the ticks without a message after which an edge has failed.
func (l *edgeLink) silentLimit() int {
	if l.clock.uptime() > l.slowUntil {
		l.slowest = 0
	}
	return min(max(silentTicks, 2*l.slowest), maxSilentTicks)
}

// noteDelay takes the ticks for which a working edge has kept the gateway waiting.
func (l *edgeLink) noteDelay(ticks int) {
	if ticks >= silentTicks && 4*ticks >= l.silentLimit() {
		l.slowest, l.slowUntil = max(l.slowest, ticks), l.clock.uptime()+slowFor
	}
}

// Why a session ends, besides an error on its connection.
var (
	errEdgeSilent    = errors.New("it has gone silent")
	errEdgeUnhealthy = errors.New("it is out of touch with its farm")
	errEdgeStalled   = errors.New("it acknowledges nothing")
	errEdgeNotHome   = errors.New("the first choice is back")
)

// watch returns when the session has failed, or with a better edge. The session keeps
// sending while it searches, and stays if its own edge recovers first.
func (s *edgeSession) watch(ctx context.Context, failed <-chan error) (*edgeConn, error) {
	l := s.link
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	found := make(chan *edgeConn, 1)
	var helpers sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		helpers.Wait()
		if len(found) > 0 {
			if e := <-found; e != nil {
				e.raw.Close()
			}
		}
	}()
	helpers.Go(func() { s.keepTime(ctx) })

	var ticks, silent, unhealthy, stalled, nextSearch int
	var heard, acked int64
	trouble := func() error {
		switch {
		case silent >= l.silentLimit() && s.heard.Load() == heard:
			return errEdgeSilent
		case unhealthy >= unhealthyTicks:
			return errEdgeUnhealthy
		case stalled >= max(l.patience, 2*l.silentLimit()):
			return errEdgeStalled
		}
		return nil
	}
	count := func(n int, bad bool) int {
		if bad {
			return n + 1
		}
		return 0
	}
	var searching, homing, choosy bool
	stopSearch := func() {}
	search := func(ctx context.Context, stop context.CancelFunc, candidates []string, onlyHealthy bool) {
		searching, choosy, stopSearch = true, onlyHealthy, stop
		helpers.Go(func() {
			defer stop()
			e, _ := l.search(ctx, candidates, onlyHealthy)
			found <- e
		})
	}
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case err := <-failed:
			return nil, err
		case e := <-found:
			searching, nextSearch = false, ticks+searchTicks
			if e == nil {
				continue
			}
			l.noteDelay(int(time.Duration(e.clock.roundTrip) / watchEvery))
			why := trouble()
			if why == nil && !homing {
				e.raw.Close()
				continue
			}
			if errors.Is(why, errEdgeStalled) {
				l.patience = min(2*l.patience, maxStalledTicks)
			}
			return e, cmp.Or(why, errEdgeNotHome)
		case <-ticker.C:
		}
		ticks++
		nowHeard, nowAcked := s.heard.Load(), s.acked.Load()
		if nowAcked != acked {
			l.patience = stalledTicks
		}
		if nowHeard != heard {
			l.noteDelay(silent)
		}
		silent, unhealthy = count(silent, nowHeard == heard), count(unhealthy, s.unhealthy.Load())
		stalled = count(stalled, nowAcked == acked && !s.unhealthy.Load() && !l.queue.drained())
		heard, acked = nowHeard, nowAcked
		if ticks%pingTicks == 0 {
			s.askTime()
		}
		why := trouble()
		isSilent := errors.Is(why, errEdgeSilent)
		wasTooChoosy := isSilent && choosy // Any edge is better than a silent one.
		switch {
		case searching && wasTooChoosy:
			stopSearch()
		case searching:
		case wasTooChoosy || why != nil && ticks >= nextSearch:
			ctx, stop := context.WithCancel(ctx)
			homing = false
			search(ctx, stop, l.others(s.addr), !isSilent)
		case ticks%homesickTicks == 0 && s.addr != l.order[0]:
			ctx, stop := context.WithTimeout(ctx, settleFor)
			homing = true
			search(ctx, stop, l.order[:1], true)
		}
	}
}
