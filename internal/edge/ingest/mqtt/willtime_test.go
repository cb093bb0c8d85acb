package mqtt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/sample"
)

var stopWill = packet{topic: "windsnap/1/stop_command", payload: []byte("0")}

func TestAWillWhoseCloseIsDelayedOutranksNoLaterConnection(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = new(stopWill)
		b.deliver(change(nowMillis(), 1))
		left := b.session
		time.Sleep(100 * time.Millisecond)
		b.reconnect()
		b.will = new(stopWill)
		b.deliver(change(nowMillis(), 1))
		time.Sleep(100 * time.Millisecond)
		must(b, left.hangUp(b.Context(), nil)())
		if b.lastValue() != 1 {
			t.Error("the old will holds")
		}
	})
}

func TestAWillLiesBetweenTwoConnectionsByTheirClock(t *testing.T) {
	for name, c := range map[string]struct {
		stamp func() int64
		lasts time.Duration
	}{
		"whole seconds":          {func() int64 { return nowMillis() / 1000 * 1000 }, 3 * time.Second},
		"all within one of them": {func() int64 { return nowMillis() / 1000 * 1000 }, 10 * time.Millisecond},
		"a little slow":          {func() int64 { return nowMillis() - 500 }, 10 * time.Millisecond},
		"steadily far behind":    {func() int64 { return nowMillis() - 12_000 }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				defer b.inputs.Stalls.Watch(b.Context())()
				time.Sleep(110 * time.Millisecond)
				b.will = new(stopWill)
				for value := range 2 {
					b.deliver(change(c.stamp(), 2+value))
					time.Sleep(c.lasts)
				}
				must(b, b.hangUp(b.Context(), nil)())
				if b.lastValue() != 0 || !b.knownAt(sample.Now()+sample.Minute) {
					t.Errorf("the will doesn't hold: %+v", b.farm.Points(1, stopCommand, 0))
				}
				time.Sleep(200 * time.Millisecond)
				b.reconnect()
				b.deliver(change(c.stamp(), 3))
				if b.lastValue() != 3 {
					t.Errorf("the next report doesn't hold: %+v", b.farm.Points(1, stopCommand, 0))
				}
			})
		})
	}
}

func TestOneOldTimeDoesNotBackdateAWill(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		time.Sleep(110 * time.Millisecond)
		b.will = new(stopWill)
		b.deliver(change(nowMillis()-20_000, 1))
		time.Sleep(5 * time.Second)
		must(b, b.hangUp(b.Context(), nil)())
		for _, p := range b.farm.Points(1, stopCommand, 0) {
			if p.Value == 0 && p.Time < sample.Now() {
				t.Fatalf("it is dated %v s early", (sample.Now() - p.Time).Seconds())
			}
		}
	})
}

func TestAWillFollowsWhatItsGatewayReportedBesideIt(t *testing.T) {
	for name, will := range map[string]*packet{"with no will": nil, "and a goodbye": new(stopWill)} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				time.Sleep(110 * time.Millisecond)
				b.will = new(stopWill)
				b.deliver(change(nowMillis(), 0))
				holder := b.session
				time.Sleep(100 * time.Millisecond)
				b.reconnect()
				b.will = will
				b.deliver(change(nowMillis(), 1))
				time.Sleep(100 * time.Millisecond)
				w, err := b.inputs.NewWrite(protocol, b.who)
				must(b, err)
				_, err = b.handle(w, []packet{{typ: v5.DISCONNECT}})
				must(b, err)
				must(b, w.Start(b.Context())())
				time.Sleep(100 * time.Millisecond)
				must(b, holder.hangUp(b.Context(), nil)())
				if b.lastValue() != 0 {
					t.Error("the will doesn't hold")
				}
			})
		})
	}
}

func TestAWillGoesOnlyByItsOwnSensorsTimes(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		b.will = new(stopWill)
		b.deliver(packet{topic: stopWill.topic, payload: []byte("1")})
		for range 3 {
			time.Sleep(10 * time.Second)
			b.deliver(packet{topic: "windsnap/1/power", payload: fmt.Appendf(nil, `{"time":%d,"value":7}`, nowMillis()-600_000)})
		}
		must(b, b.hangUp(b.Context(), nil)())
		if slices.ContainsFunc(b.farm.Points(1, stopCommand, 0), func(p sample.Point) bool { return p.Value == 0 && p.Time < sample.Now() }) {
			t.Error("it is dated early")
		}
	})
}

func TestOtherSensorsConfirmThatAWillsClockIsSlow(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		b.will = new(stopWill)
		b.deliver(change(nowMillis()-5100, 1))
		for range 4 {
			time.Sleep(time.Second)
			b.deliver(packet{topic: "windsnap/1/power", payload: fmt.Appendf(nil, `{"time":%d,"value":7}`, nowMillis()-5100)})
		}
		must(b, b.hangUp(b.Context(), nil)())
		time.Sleep(500 * time.Millisecond)
		b.reconnect()
		b.deliver(change(nowMillis()-5100, 1))
		if b.lastValue() != 1 {
			t.Error("the will holds")
		}
	})
}
