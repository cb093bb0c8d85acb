package opcua

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

// settling is a server that publishes some values of one node, and then only keep-alives.
type settling struct {
	secureChannel
	values []float64
	// isStale says that it answers with the server time of the last change.
	isStale bool
	// behind is how far each value's time is behind its publishing. The one at failsAt, unless that is zero, is bad.
	behind  []float64
	failsAt uint32
	// hz is the sheet's, if that is not 5.
	hz int
	// changesAt, unless zero, is the publishing before which the value goes to 120. That is published only two later.
	changesAt, publishes int

	sent uint32
	last *ua.DataValue
}

func (s *settling) Call(ctx context.Context, _ *ua.NodeID, _ ua.Request, answer any) error {
	switch answer := answer.(type) {
	case *readResponse:
		if s.last.ServerTimestamp = time.Now(); s.isStale {
			s.last.ServerTimestamp = s.last.SourceTimestamp
		}
		answer.Results = []*dataValue{(*dataValue)(s.last)}
	case *ua.CreateMonitoredItemsResponse:
		answer.Results = []*ua.MonitoredItemCreateResult{{RevisedQueueSize: 300}}
	case *publishResponse:
		time.Sleep(200 * time.Millisecond)
		now := time.Since(noon).Seconds()
		if s.publishes++; s.publishes == s.changesAt {
			s.last = good(120, now)
		} else if s.changesAt != 0 && s.publishes == s.changesAt+2 {
			s.values = append(s.values, 120)
		}
		if *answer = *notified(s.sent+1, now); int(s.sent) < len(s.values) {
			s.last = good(s.values[s.sent], now)
			if s.behind != nil {
				s.last = good(s.values[s.sent], now-s.behind[s.sent])
			}
			if s.failsAt != 0 && s.sent == s.failsAt {
				s.last.Status = ua.StatusBadNoCommunication
				s.last.UpdateMask()
			}
			s.sent++
			*answer = *notified(s.sent, now, s.last)
		}
	}
	return ctx.Err()
}

// read takes the sheet's cell, and a look at what has come after a while.
func (s *settling) read(t *testing.T, onChange string, look func(*directtest.Got)) {
	line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
		sub := &subscription{session: &session{channel: s}, line: line, next: 1, pace: keepAliveCount * publishEvery}
		must.Do(sub.monitor(ctx, d.Sensors))
		return sub.run(ctx)
	}, directtest.Device(fmt.Sprintf("name,unit,hz,on change,node\noil,,%d,%s,i=1", cmp.Or(s.hz, 5), onChange), "opc.tcp://plc", ""))
	time.Sleep(11700 * time.Millisecond)
	line.Look(look)
}

func TestASteadyValueIsAskedForUnlessItsQuietIsASilence(t *testing.T) {
	for name, c := range map[string]struct {
		server   settling
		onChange string
		more     int
	}{
		"steady":                   {settling{values: []float64{60, 61, 120}}, "", 10},
		"said to be periodic":      {settling{values: []float64{60, 61, 120}}, "no", 0},
		"after a flicker":          {settling{values: []float64{60, 120, 120}}, "", 10},
		"periodic, and sent again": {settling{values: []float64{60, 120, 120}}, "no", 0},
		"with an old server time":  {settling{values: []float64{60, 61, 120}, isStale: true}, "", 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.server.read(t, c.onChange, func(g *directtest.Got) {
				if len(g.Readings["oil"]) != 3+c.more || g.Last("oil") != "120" {
					t.Errorf("%s: got %+v", name, g)
				}
			})
		})
	}
}

func TestASteadyValueIsSampledByItsOwnClockWhateverTimesItHasHad(t *testing.T) {
	for name, server := range map[string]settling{
		"back from a failure with its old time": {values: []float64{60, 60, 60}, behind: []float64{3600, 0, 3600.4}, failsAt: 1},
		"published a little late":               {values: []float64{62, 61, 60}, behind: []float64{1.1, 1.1, 1.1}},
		"on a slower clock than its server's":   {values: []float64{62, 61, 60}, behind: []float64{30, 30, 30}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server.read(t, "", func(g *directtest.Got) {
					got := g.Readings["oil"]
					if len(got) != 13 || g.Last("oil") != "60" {
						t.Fatalf("got %+v", g)
					}
					for i := 2; i < len(got); i++ {
						if step := got[i].Time - got[i-1].Time; step <= 0 || step > 2*sample.Second {
							t.Errorf("sample %d comes %v s after the last", i, step.Seconds())
						}
					}
				})
			})
		})
	}
}

// A record lists a pause of one and a half intervals as a gap.
func TestAValueThatSettlesLeavesNoGapAtOneSampleASecond(t *testing.T) {
	for _, behind := range []float64{0, 0.05, 0.1, 0.15, 0.2} {
		synctest.Test(t, func(t *testing.T) {
			server := settling{values: []float64{60, 61, 120}, behind: []float64{behind, behind, behind}, hz: 1}
			server.read(t, "", func(g *directtest.Got) {
				got := g.Readings["oil"]
				for i := 1; i < len(got); i++ {
					if step := got[i].Time - got[i-1].Time; step <= 0 || step >= 1500*sample.Millisecond {
						t.Errorf("published after %v s: sample %d comes %v s after the last", behind, i, step.Seconds())
					}
				}
				if len(got) < 13 {
					t.Errorf("published after %v s: got %+v", behind, got)
				}
			})
		})
	}
}

func TestASteadyValueLeavesNoGapBeforeItsNextChange(t *testing.T) {
	for publishes := range 5 {
		synctest.Test(t, func(t *testing.T) {
			server := settling{values: []float64{60, 61}, isStale: true, hz: 1, changesAt: 25 + publishes}
			server.read(t, "", func(g *directtest.Got) {
				got := g.Readings["oil"]
				for i := 1; i < len(got); i++ {
					if step := got[i].Time - got[i-1].Time; step <= 0 || step >= 1500*sample.Millisecond {
						t.Errorf("with a change in publishing %d, sample %d comes %v s after the last", server.changesAt, i, step.Seconds())
					}
				}
				if g.Last("oil") != "120" {
					t.Errorf("got %+v", got)
				}
			})
		})
	}
}

// plant is a server that has its controller's values some seconds after their times. Its oil last changed long ago, and does at 8 s.
type plant struct {
	secureChannel
	lag      float64
	hasPower bool    // A second node, which is periodic.
	powerLag float64 // Beyond the lag.
	// hasChanged says that the oil has, just before the connection.
	hasChanged bool
	// slowRead is how long the first Read takes.
	slowRead time.Duration

	mu   sync.Mutex // A Publish goes on beside that.
	sent uint32
	oil  *ua.DataValue
}

func (p *plant) Call(ctx context.Context, _ *ua.NodeID, _ ua.Request, answer any) error {
	switch answer := answer.(type) {
	case *readResponse:
		time.Sleep(p.slowRead)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.oil.ServerTimestamp, p.slowRead = time.Now(), 0
		answer.Results = []*dataValue{new(dataValue(*p.oil))}
	case *ua.CreateMonitoredItemsResponse:
		answer.Results = []*ua.MonitoredItemCreateResult{{RevisedQueueSize: 300}, {RevisedQueueSize: 300}}
	case *publishResponse:
		time.Sleep(200 * time.Millisecond)
		p.mu.Lock()
		defer p.mu.Unlock()
		now := time.Since(noon).Seconds()
		var changes ua.DataChangeNotification
		report := func(handle uint32, v *ua.DataValue) *ua.DataValue {
			v.UpdateMask()
			changes.MonitoredItems = append(changes.MonitoredItems, &ua.MonitoredItemNotification{ClientHandle: handle, Value: v})
			return v
		}
		switch p.sent++; p.sent {
		case 1:
			if p.hasChanged {
				p.oil = report(1, good(120, now-p.lag))
			} else {
				p.oil = report(1, good(60, now-p.lag-600))
			}
		case 40:
			p.oil = report(1, good(120, now-p.lag))
		}
		if p.hasPower {
			report(2, good(now, now-p.lag-p.powerLag))
		}
		*answer = *notified(p.sent, now, p.oil)
		answer.Notification.Data[0].Body = must.Get(ua.Encode(&changes))
	}
	return ctx.Err()
}

// checkOil wants its samples to come throughout, and calls misplaced for each that is dated before an earlier one.
func (p *plant) checkOil(t *testing.T, misplaced func(string, ...any)) {
	line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
		sub := &subscription{session: &session{channel: p}, line: line, next: 1, pace: keepAliveCount * publishEvery}
		must.Do(sub.monitor(ctx, d.Sensors))
		return sub.run(ctx)
	}, directtest.Device("name,unit,hz,on change,node\noil,,1,,i=1\npower,,5,no,i=2", "opc.tcp://plc", ""))
	var count int
	var last sample.Time
	for range 8 {
		time.Sleep(2050 * time.Millisecond)
		line.Look(func(g *directtest.Got) {
			if len(g.Readings["oil"]) == count {
				t.Errorf("with a lag of %v s, the oil is silent after %d samples", p.lag, count)
			}
			for _, r := range g.Readings["oil"][count:] {
				if r.Time <= last {
					misplaced("with a lag of %v s, a sample lies %.1f s after the next", p.lag, (last - r.Time).Seconds())
				}
				if count, last = count+1, r.Time; p.lag == 0 && !r.Initial && sample.Now()-r.Time > 3*sample.Second {
					t.Errorf("a sample is %.0f s old", (sample.Now() - r.Time).Seconds())
				}
			}
		})
	}
}

func TestASteadyValueGoesByTheLagOfOtherNodesUntilItChanges(t *testing.T) {
	for _, lag := range []float64{0, 1.1, 1.9, -3600} {
		synctest.Test(t, func(t *testing.T) { (&plant{lag: lag, hasPower: true}).checkOil(t, t.Errorf) })
	}
}

func TestASteadyValueIsNotSilentWhateverItsLag(t *testing.T) {
	for _, lag := range []float64{2.5, 30, -3600} {
		synctest.Test(t, func(t *testing.T) { (&plant{lag: lag}).checkOil(t, t.Logf) })
	}
}

func TestASteadyValueOutlastsASlowReadAndANodeThatIsFarBehind(t *testing.T) {
	for name, p := range map[string]*plant{"read": {slowRead: 500 * time.Millisecond}, "node": {hasPower: true, powerLag: 300}} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { p.checkOil(t, t.Errorf) }) })
	}
}
