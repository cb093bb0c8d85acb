//go:build known

package mqtt

import (
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
)

// These are expected to fail: see known/README.md.

func TestKnownAChangeThatComesAsAnEdgeWakesKeepsItsPlace(t *testing.T) {
	onBench(t, func(b *bench) {
		frozen := b.freeze()
		frozen.inputs.Stalls.UnreadSince()
		second := nowMillis() - 100
		time.Sleep(50 * time.Millisecond)
		b.deliver(change(second, 1))
		time.Sleep(50 * time.Millisecond)
		b.session = frozen
		b.deliver(change(second, 0))
		if b.lastValue() != 0 {
			t.Error("the earlier change holds")
		}
	})
}

func TestKnownAnUntimedSampleThatIsReadOnWakingKeepsItsArrival(t *testing.T) {
	onBench(t, func(b *bench) {
		came := b.inputs.Stalls.UnreadSince()
		time.Sleep(5 * time.Second)
		b.deliver(packet{topic: "windsnap/1/power", payload: []byte("1")})
		if late := b.farm.Points(1, power, 0)[0].Time - came; late != 0 {
			t.Errorf("it is dated %v s late", late.Seconds())
		}
	})
}

func TestKnownAWillComesBeforeTheNextReportOfASlowClock(t *testing.T) {
	for name, stamp := range map[string]func() int64{
		"a little slow": func() int64 { return nowMillis() - 500 },
		"far behind":    func() int64 { return nowMillis() - 12_000 },
		"whole seconds": func() int64 { return nowMillis() / 1000 * 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				defer b.inputs.Stalls.Watch(b.Context())()
				b.will = new(stopWill)
				b.deliver(change(stamp(), 1))
				time.Sleep(3100 * time.Millisecond)
				must(b, b.hangUp(b.Context(), nil)())
				time.Sleep(200 * time.Millisecond)
				b.reconnect()
				b.will = new(stopWill)
				b.deliver(change(stamp(), 1))
				if b.lastValue() != 1 {
					t.Error("the will outranks the next report")
				}
			})
		})
	}
}

func TestKnownAWillWhosePingIsHeldUpComesBeforeTheNextReport(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = new(stopWill)
		b.deliver(change(nowMillis(), 1))
		left := b.session
		time.Sleep(100 * time.Millisecond)
		b.reconnect()
		b.will = new(stopWill)
		b.deliver(change(nowMillis(), 1))
		time.Sleep(100 * time.Millisecond)
		w, err := left.inputs.NewWrite(protocol, left.who)
		must(b, err)
		_, err = left.handle(w, []packet{{typ: v5.PINGREQ}})
		must(b, err)
		must(b, w.Start(b.Context())())
		must(b, left.hangUp(b.Context(), nil)())
		if b.lastValue() != 1 {
			t.Error("the old will holds")
		}
	})
}
