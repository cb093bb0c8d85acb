package mqtt

import (
	"cmp"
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
	for name, c := range map[string]struct {
		will   *packet
		client string
	}{"with no will": {nil, "beside"}, "and a goodbye": {new(stopWill), "beside"}, "as the same client at another edge": {new(stopWill), ""}} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				time.Sleep(110 * time.Millisecond)
				b.will = new(stopWill)
				b.deliver(change(nowMillis(), 0))
				holder := b.session
				time.Sleep(100 * time.Millisecond)
				b.reconnect()
				b.will, b.hello.clientID = c.will, cmp.Or(c.client, holder.hello.clientID)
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

func TestMeansThatAreStampedWithTheirStartDoNotBackdateAWill(t *testing.T) {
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

// changes returns the switch's samples, without the repeats of a value in force.
func (b *bench) changes() []sample.Point {
	return slices.DeleteFunc(b.farm.Points(1, stopCommand, 0), func(p sample.Point) bool { return p.Quality != 0 })
}

// endsNow ends a connection, and checks that its will has that time and holds.
func (b *bench) endsNow(s *session) {
	b.Helper()
	must(b, s.hangUp(b.Context(), nil)())
	points := b.changes()
	last := points[len(points)-1]
	if last.Value != 0 || last.Time != sample.Now()+1 || !b.knownAt(sample.Now()+sample.Millisecond) {
		b.Errorf("the will doesn't hold from %d on: %+v", sample.Now(), points)
	}
}

func TestChangesThatWereBufferedDoNotBackdateAWill(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		b.will = new(stopWill)
		for value := range 2 {
			time.Sleep(10 * time.Second)
			b.deliver(change(nowMillis()-7950, value))
			b.deliver(packet{topic: "windsnap/1/power", payload: fmt.Appendf(nil, `{"time":%d,"value":7}`, nowMillis())})
		}
		time.Sleep(2 * time.Second)
		b.endsNow(b.session)
	})
}

func TestAWillFollowsAnotherClientsChangeInWholeSeconds(t *testing.T) {
	for name, will := range map[string]*packet{"with no will": nil, "with a will of its own": new(stopWill)} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				defer b.inputs.Stalls.Watch(b.Context())()
				time.Sleep(300 * time.Millisecond)
				b.will = new(stopWill)
				b.deliver(change(nowMillis()/1000*1000, 2))
				holder := b.session
				time.Sleep(8800 * time.Millisecond)
				b.reconnect()
				b.inputs = holder.inputs
				b.will, b.hello.clientID = will, "beside"
				b.deliver(change(nowMillis()/1000*1000, 1))
				time.Sleep(500 * time.Millisecond)
				b.endsNow(holder)
			})
		})
	}
}

func TestNoStampsMoveAWill(t *testing.T) {
	for _, unit := range []int64{1, 1000} {
		for _, lag := range []int64{0, 500, 1900, 5000, 600_000} {
			onBench(t, func(b *bench) {
				defer b.inputs.Stalls.Watch(b.Context())()
				b.will = new(stopWill)
				for value := range 3 {
					b.deliver(change((nowMillis()-lag)/unit*unit, 1+value))
					time.Sleep(3100 * time.Millisecond)
				}
				b.endsNow(b.session)
			})
		}
	}
}

func TestAWillWhoseCloseIsDelayedComesBeforeEveryLaterConnection(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = new(stopWill)
		b.deliver(change(nowMillis(), 1))
		left := b.session
		for value := range 2 {
			time.Sleep(100 * time.Millisecond)
			b.reconnect()
			b.will = new(stopWill)
			b.deliver(change(nowMillis()-50, 2+value))
		}
		b.sayGoodbye()
		time.Sleep(100 * time.Millisecond)
		must(b, left.hangUp(b.Context(), nil)())
		var values []float64
		for _, p := range b.changes() {
			values = append(values, p.Value)
		}
		if !slices.Equal(values, []float64{1, 0, 2, 3}) || !b.knownAt(sample.Now()+sample.Minute) {
			t.Errorf("the values are %v, want 1, 0, 2 and a known 3", values)
		}
	})
}

func TestAWillsOwnTimeDoesNotDateIt(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = new(change(nowMillis(), 0))
		time.Sleep(110 * time.Millisecond)
		b.deliver(change(nowMillis(), 1))
		time.Sleep(15 * time.Second)
		must(b, b.hangUp(b.Context(), nil)())
		if got := b.farm.Value(stopCommand, sample.Now()+sample.Second); got != "0" {
			t.Errorf("after the death it is %q", got)
		}
	})
}
