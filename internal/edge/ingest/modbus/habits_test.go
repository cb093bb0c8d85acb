package modbus

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// moody is a device that passes over requests by when they come.
type moody struct {
	wakesIn, needs time.Duration // After a connection's start, and after an answer.
	saysBusy       bool          // Instead, to one that comes too soon.
	mute           uint16        // Unless zero, a register that it never gives.
	drops          atomic.Int32  // How many of its next requests for the register 100 are lost.
	busy           atomic.Int32  // To how many of its next requests it says that it is busy, if they follow an answer at once.
	// isShared says that an answer on any connection counts, and answeredAt is the last.
	isShared   bool
	answeredAt atomic.Int64
}

type moodyConnection struct {
	Client
	*moody
	opened, answered time.Time
}

func (*moodyConnection) Close() error { return nil }

func (c *moodyConnection) ReadRegisters(first, count uint16, _ modbus.RegType) ([]uint16, error) {
	isHasty := time.Since(c.answered) < c.needs
	if now := time.Now().UnixNano(); c.isShared {
		last := c.answeredAt.Load()
		isHasty = time.Duration(now-last) < c.needs || !c.answeredAt.CompareAndSwap(last, now)
	}
	if time.Sleep(time.Millisecond); isHasty && c.saysBusy || time.Since(c.answered) < leastPause/2 && c.busy.Load() > 0 && c.busy.Add(-1) >= 0 {
		return nil, modbus.ErrServerDeviceBusy
	}
	if isHasty || time.Since(c.opened) < c.wakesIn || c.mute != 0 && first == c.mute || first == 100 && c.drops.Load() > 0 && c.drops.Add(-1) >= 0 {
		time.Sleep(answerPatience)
		return nil, modbus.ErrRequestTimedOut
	}
	c.answered = time.Now()
	return make([]uint16, count), nil
}

// connect begins again whenever the poller ends, as an edge does.
func (d *moody) connect(t *testing.T, hz string) *directtest.Line {
	t.Cleanup(func() { time.Sleep(time.Minute) })
	dial := func() (Client, error) { return &moodyConnection{moody: d, opened: time.Now()}, nil }
	return directtest.Connect(t, func(ctx context.Context, device *direct.Device, line direct.Line) error {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_ = PollOver(ctx, dial, device.Sensors, line)
		}
		return ctx.Err()
	}, directtest.Device(header+"oil,,"+hz+",,2,holding 0,int16\npower,,"+hz+",,,holding 100,int16\nspare,,"+hz+",,,holding 200,int16", "modbus://plc", ""))
}

func TestADeviceThatPassesOverRequestsByWhenTheyComeIsReadWhole(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		device *moody
		hz     string
		after  time.Duration
		want   int
	}{
		"wakes slowly":                 {&moody{wakesIn: time.Second}, "10", 10 * time.Second, 400},
		"wakes very slowly":            {&moody{wakesIn: 8 * time.Second}, "10", 25 * time.Second, 400},
		"wakes slowly, with one mute":  {&moody{wakesIn: time.Second, mute: 100}, "10", 25 * time.Second, 300},
		"needs a pause":                {&moody{needs: 30 * ms}, "1", 9 * time.Second, 40},
		"needs a long pause":           {&moody{needs: 150 * ms}, "1", 15 * time.Second, 40},
		"needs a short pause":          {&moody{needs: 10 * ms}, "10", 9 * time.Second, 400},
		"is busy after an answer":      {&moody{needs: 30 * ms, saysBusy: true}, "1", 3 * time.Second, 40},
		"needs a pause, with one mute": {&moody{needs: 30 * ms, mute: 100}, "1", 20 * time.Second, 30},
		"does both":                    {&moody{wakesIn: time.Second, needs: 30 * ms}, "1", 25 * time.Second, 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				count, g := samplesIn10s(c.device.connect(t, c.hz), c.after+995*ms)
				if count != c.want || g.Lacks != nil || (g.Warnings != "") != (c.device.mute != 0) {
					t.Errorf("%d of %d samples, and %+v", count, c.want, g)
				}
			})
		})
	}
}

func TestTwoEdgesGetOutOfEachOthersWayOnADeviceThatPausesForBoth(t *testing.T) {
	for _, saysBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := &moody{needs: 30 * time.Millisecond, isShared: true, saysBusy: saysBusy}
			first := d.connect(t, "1")
			time.Sleep(time.Millisecond)
			second := d.connect(t, "1")
			time.Sleep(10*time.Minute - 5*time.Millisecond) // Their phases are drawn, until they fit.
			for _, line := range []*directtest.Line{first, second} {
				if count, g := samplesIn10s(line, 0); count != 40 || g.Lacks != nil {
					t.Errorf("%d of 40 samples, and %+v", count, g)
				}
			}
		})
	}
}

func TestALostRequestSlowsNoDeviceDown(t *testing.T) {
	for _, at := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d := new(moody)
			line := d.connect(t, "100") // The least pause would cost most of its polls.
			time.AfterFunc(at, func() { d.drops.Store(1) })
			if count, g := samplesIn10s(line, 10*time.Second); count < 3950 || g.Lacks != nil {
				t.Errorf("after a loss at %v: %d of 4000 samples, and %+v", at, count, g)
			}
		})
	}
}

func TestADeviceThatWasBusyAtFirstIsNotSlowedForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(moody)
		d.busy.Store(2)
		if count, g := samplesIn10s(d.connect(t, "100"), 30*time.Second); count < 3950 || g.Lacks != nil {
			t.Errorf("%d of 4000 samples, and %+v", count, g)
		}
	})
}

func TestAPauseThatWasNotNeededForAWhileComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(moody)
		d.busy.Store(2)
		line := d.connect(t, "2")
		time.Sleep(time.Minute)
		d.busy.Store(1000)
		if count, g := samplesIn10s(line, 995*time.Millisecond); count != 80 || g.Lacks != nil {
			t.Errorf("%d of 80 samples, and %+v", count, g)
		}
	})
}

// aheadLine notes the messages that have readings beyond their reach.
type aheadLine struct {
	direct.Line
	t *testing.T
}

func (l aheadLine) Deliver(m direct.Message) {
	for _, r := range m.Readings {
		if r.Time > m.Span.To+m.Ahead {
			l.t.Errorf("an edge that has read only %+v and %v more would count as having %+v", m.Span, m.Ahead, r)
		}
	}
	l.Line.Deliver(m)
}

func TestAnAnswerIsDeliveredWhileTheNextRequestHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &faulty{first: 100, last: 100, refusal: modbus.ErrRequestTimedOut}
		t.Cleanup(func() { time.Sleep(2 * answerPatience) })
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			return PollOver(ctx, func() (Client, error) { return f, nil }, d.Sensors, aheadLine{line, t})
		}, directtest.Device(header+"oil,,1,,,holding 0,int16\npower,,1,,,holding 100,int16", "modbus://plc", ""))
		time.Sleep(4500 * time.Millisecond)
		f.isBroken.Store(true)
		time.Sleep(800 * time.Millisecond)
		line.Look(func(g *directtest.Got) {
			if len(g.Readings["oil"]) != 6 || len(g.Readings["power"]) != 5 || g.Lacks != nil {
				t.Errorf("got %+v", g)
			}
		})
	})
}
