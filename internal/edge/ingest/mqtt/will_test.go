package mqtt

import (
	"os"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// loseEdge logs what a primary does once the session's edge has gone.
func (b *bench) loseEdge() {
	births := series.LooseEndsIn(b.farm.Entries(1), series.Shape{Kind: stopCommand, Sensors: 1, OnChange: true}, 0).Births
	for _, birth := range births {
		b.farm.AddNotice(1, stopCommand, birth.Doubt(sample.Now()))
	}
	b.farm.Rejoins.Add(1)
	time.Sleep(5 * time.Second)
}

func (b *bench) sayGoodbye() {
	for range 30 { // It is no longer taken to have stalled.
		time.Sleep(100 * time.Millisecond)
		b.inputs.Stalls.UnreadSince()
	}
	w, err := b.inputs.NewWrite(protocol, b.who)
	must(b, err)
	_, err = b.handle(w, []packet{{typ: v5.DISCONNECT}})
	must(b, err)
	must(b, w.Start(b.Context())())
	must(b, b.hangUp(b.Context(), nil)())
}

func onlineWithWill(t *testing.T, story func(b *bench)) {
	onBench(t, func(b *bench) {
		b.will = &packet{topic: "windsnap/1/stop_command", payload: []byte("0")}
		b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1")})
		time.Sleep(10 * time.Second)
		story(b)
	})
}

func TestAValueIsUnknownOnceItsWillHasGoneWithAnEdge(t *testing.T) {
	onlineWithWill(t, func(b *bench) {
		will := b.will
		b.loseEdge()
		if b.knownAt(sample.Now()) || !b.knownAt(sample.Now()-6*sample.Second) {
			t.Error("the value must be known until the edge went, and no longer")
		}
		b.reconnect()
		b.will = will
		b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1")})
		if !b.knownAt(sample.Now() + sample.Minute) {
			t.Error("it is unknown after the next report")
		}
	})
}

func TestAConnectionThatOutlastsItsEdgesAbsenceVouchesForItsWillsSensors(t *testing.T) {
	for payload, known := range map[string]bool{"1": true, `"text"`: false} {
		onlineWithWill(t, func(b *bench) {
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte(payload)})
			time.Sleep(time.Second)
			b.loseEdge()
			b.inputs.Stalls.UnreadSince()
			for range 30 { // It has caught up.
				time.Sleep(100 * time.Millisecond)
				b.inputs.Stalls.UnreadSince()
			}
			b.deliver(packet{topic: "windsnap/2/power", payload: []byte("1")})
			if b.knownAt(sample.Now()+sample.Minute) != known {
				t.Errorf("after %s, known is not %t", payload, known)
			}
		})
	}
}

func TestAWillHoldsThoughItsEdgeGoesLater(t *testing.T) {
	for _, cause := range []error{nil, os.ErrDeadlineExceeded} {
		for _, stalled := range []bool{false, true} {
			onlineWithWill(t, func(b *bench) {
				for i := 0; i < 30 && !stalled; i++ {
					time.Sleep(100 * time.Millisecond)
					b.inputs.Stalls.UnreadSince()
				}
				must(b, b.hangUp(b.Context(), cause)())
				time.Sleep(10 * time.Second)
				b.loseEdge()
				all := sample.Span{From: b.connected + sample.Second, To: sample.Now()}
				if holes := b.farm.Read(1, stopCommand, all).Holes; len(holes) > 0 || b.lastValue() != 0 {
					t.Errorf("after %v (stalled %t), it has %v and the holes %+v", cause, stalled, b.lastValue(), holes)
				}
			})
		}
	}
}

func TestAValueOutlastsItsEdgeOnceItsClientHasSaidGoodbye(t *testing.T) {
	onlineWithWill(t, func(b *bench) {
		b.sayGoodbye()
		time.Sleep(10 * time.Second)
		b.loseEdge()
		all := sample.Span{From: b.connected + sample.Second, To: sample.Now()}
		if holes := b.farm.Read(1, stopCommand, all).Holes; len(holes) > 0 || b.lastValue() != 1 {
			t.Errorf("it has %v and the holes %+v", b.lastValue(), holes)
		}
	})
}

func TestAGoodbyeEndsNoDoubt(t *testing.T) {
	onlineWithWill(t, func(b *bench) {
		b.farm.AddNotice(1, stopCommand, series.Reading{Time: sample.Now(), Mode: series.Doubt})
		b.sayGoodbye()
		if b.knownAt(sample.Now() + sample.Minute) {
			t.Error("the value is known again, though nobody has reported it")
		}
	})
}

func TestAConnectionThatOutlastsItsEdgesAbsenceEndsNoOtherDoubt(t *testing.T) {
	for name, doubt := range map[string]series.Reading{
		"an import's":            {Mode: series.Doubt},
		"a dropped name's":       {Mode: series.Doubt, Gateway: lastvalue.Misnamed},
		"lost copies'":           series.GoneNotice(0, records.CopiesLost),
		"another's lost message": {Mode: series.Lost, Gateway: 7},
	} {
		for _, before := range []bool{true, false} {
			onlineWithWill(t, func(b *bench) {
				if !before {
					b.loseEdge()
				}
				doubt.Time = sample.Now()
				b.farm.AddNotice(1, stopCommand, doubt)
				if before {
					b.loseEdge()
				}
				for range 30 { // It has caught up.
					time.Sleep(100 * time.Millisecond)
					b.inputs.Stalls.UnreadSince()
				}
				b.deliver(packet{topic: "windsnap/2/power", payload: []byte("1")})
				if b.knownAt(sample.Now() + sample.Minute) {
					t.Errorf("after %s doubt, the value is known again, though nobody has reported it", name)
				}
			})
		}
	}
}

func TestAValueThatWasVouchedForAgainIsUnknownOnceItsEdgeHasGone(t *testing.T) {
	onlineWithWill(t, func(b *bench) {
		b.loseEdge()
		for range 30 { // It has caught up.
			time.Sleep(100 * time.Millisecond)
			b.inputs.Stalls.UnreadSince()
		}
		b.deliver(packet{topic: "windsnap/2/power", payload: []byte("1")})
		time.Sleep(10 * time.Second)
		b.loseEdge()
		if b.knownAt(sample.Now()) || !b.knownAt(sample.Now()-6*sample.Second) {
			t.Error("the value must be known until the edge went again, and no longer")
		}
	})
}

// The edge is cut off, so it doesn't know that it has been given up.
func TestAGoodbyeEndsTheDoubtAboutItsOwnEdge(t *testing.T) {
	for _, doubtedAfter := range []sample.Time{0, 10 * sample.Second} {
		onlineWithWill(t, func(b *bench) {
			births := series.LooseEndsIn(b.farm.Entries(1), series.Shape{Kind: stopCommand, Sensors: 1, OnChange: true}, 0).Births
			b.farm.AddNotice(1, stopCommand, births[0].Doubt(sample.Now()+doubtedAfter))
			b.sayGoodbye()
			if !b.knownAt(sample.Now() + sample.Minute) {
				t.Errorf("with a doubt %v s after the cut, the value is unknown", doubtedAfter.Seconds())
			}
		})
	}
}

func TestAChangeThatFollowsADoubtEndsWithItsEdgeToo(t *testing.T) {
	onlineWithWill(t, func(b *bench) {
		b.farm.AddNotice(1, stopCommand, series.Reading{Time: sample.Now(), Mode: series.Doubt})
		time.Sleep(time.Second)
		b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("2")})
		time.Sleep(10 * time.Second)
		b.loseEdge()
		if b.knownAt(sample.Now()) || !b.knownAt(sample.Now()-6*sample.Second) {
			t.Error("the value must be known until the edge went, and no longer")
		}
	})
}

func TestAPingThatIsReadOnWakingShowsNoNodeAliveUntilThen(t *testing.T) {
	onBench(t, func(b *bench) {
		b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 1))
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			b.inputs.Stalls.UnreadSince()
		}
		time.Sleep(25 * time.Second)
		w, err := b.inputs.NewWrite(protocol, b.who)
		must(b, err)
		_, err = b.handle(w, []packet{{typ: v5.PINGREQ}})
		must(b, err)
		must(b, b.hangUp(b.Context(), nil)())
		if b.knownAt(sample.Now()-20*sample.Second) || !b.knownAt(sample.Now()-27*sample.Second) {
			t.Error("the value must be known until the edge froze, and no longer")
		}
	})
}
