package mqtt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// freeze has the session's edge stand still, and the gateway go on at another after 3 s. It returns the session that it left.
func (b *bench) freeze() *session {
	frozen := b.session
	frozen.inputs.Stalls.UnreadSince()
	time.Sleep(3 * time.Second)
	b.reconnect()
	return frozen
}

func (b *bench) lastValue() float64 {
	points := b.farm.Points(1, stopCommand, 0)
	return points[len(points)-1].Value
}

func change(millis int64, value int) packet {
	return packet{topic: "windsnap/1/stop_command", payload: fmt.Appendf(nil, `{"time":%d,"value":%d}`, millis, value)}
}

func TestAChangeThatIsReadOnWakingIsFromBeforeItsResend(t *testing.T) {
	onBench(t, func(b *bench) {
		second := nowMillis()
		frozen := b.freeze()
		b.deliver(change(second, 1))
		time.Sleep(time.Millisecond)
		b.deliver(change(second, 0))
		time.Sleep(4 * time.Second)
		b.session = frozen
		b.deliver(change(second, 1))
		if b.lastValue() != 0 {
			t.Errorf("it has %+v", b.farm.Points(1, stopCommand, 0))
		}
	})
}

func TestABirthThatIsReadOnWakingEndsNoLaterOne(t *testing.T) {
	onBench(t, func(b *bench) {
		on := wholeMetric("stop command", nowMillis(), 1)
		b.node("NBIRTH", 0, on)
		time.Sleep(5 * time.Second)
		frozen := b.freeze()
		b.node("NBIRTH", 0, on)
		time.Sleep(4 * time.Second)
		b.session = frozen
		b.node("NBIRTH", 0, on)
		must(b, frozen.hangUp(b.Context(), nil)())
		if !b.knownAt(sample.Now()+sample.Minute) || b.knownAt(sample.Now()-5*sample.Second) {
			t.Errorf("it has the holes %+v", b.farm.Read(1, stopCommand, sample.Span{From: frozen.connected, To: sample.Now() + sample.Minute}).Holes)
		}
	})
}

func TestAWillFollowsTheLastChangeOfAFastClock(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = &packet{topic: "windsnap/1/stop_command", payload: []byte("0")}
		b.deliver(change(nowMillis()+50, 1))
		must(b, b.hangUp(b.Context(), nil)())
		if b.lastValue() != 0 {
			t.Errorf("it has %+v", b.farm.Points(1, stopCommand, 0))
		}
	})
}

func TestATagMayBeOneOfARecordsOwnKeys(t *testing.T) {
	onBench(t, func(b *bench) {
		cat := b.farm.Catalog()
		cat.Kinds[windSpeed].Aliases, cat.Kinds[oilTemp].Aliases = []string{"TS"}, []string{"Quality"}
		refused := b.deliver(packet{topic: "windsnap/1", payload: fmt.Appendf(nil, `{"ts":%d,"TS":4,"Quality":97,"power":1}`, nowMillis()-1000)})
		checkValues(b.T, b.farm.Points(1, windSpeed, 0), 4)
		checkValues(b.T, b.farm.Points(1, oilTemp, 0), 97)
		if p := b.farm.Points(1, power, 0); refused > 0 || p[0].Quality != 0 || p[0].Time != sample.Now()-sample.Second {
			t.Errorf("%d refused, and the power is %+v", refused, p)
		}
	})
}

func TestAWillFollowsAnUntimedChangeThatIsReadOnWaking(t *testing.T) {
	onBench(t, func(b *bench) {
		b.will = &packet{topic: "windsnap/1/stop_command", payload: []byte("0")}
		b.inputs.Stalls.UnreadSince()
		time.Sleep(3 * time.Second)
		b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1")})
		must(b, b.hangUp(b.Context(), nil)())
		if b.lastValue() != 0 {
			t.Errorf("it has %+v", b.farm.Points(1, stopCommand, 0))
		}
	})
}

func TestAChangeThatCameAfterAStallKeepsItsPlace(t *testing.T) {
	for name, c := range map[string]struct{ dated, sent time.Duration }{
		"dated after it":     {dated: 10 * time.Millisecond, sent: 100 * time.Millisecond},
		"read well after it": {dated: -100 * time.Millisecond, sent: 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				frozen := b.freeze()
				frozen.inputs.Stalls.UnreadSince()
				second := nowMillis() + c.dated.Milliseconds()
				time.Sleep(c.sent / 2)
				b.deliver(change(second, 1))
				time.Sleep(c.sent / 2)
				b.session = frozen
				b.deliver(change(second, 0))
				if b.lastValue() != 0 {
					t.Errorf("it has %+v", b.farm.Points(1, stopCommand, 0))
				}
			})
		})
	}
}

func TestAnUntimedChangeThatIsReadOnWakingIsTheLatestOnlyIfItsGatewayHasWaited(t *testing.T) {
	for hasLeft, want := range map[bool]float64{true: 0, false: 1} {
		onBench(t, func(b *bench) {
			frozen := b.freeze()
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("0")})
			time.Sleep(time.Second)
			b.session, frozen.hungUp = frozen, make(chan struct{})
			if hasLeft {
				time.AfterFunc(time.Millisecond, func() { close(frozen.hungUp) })
			}
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1")})
			if b.lastValue() != want {
				t.Errorf("the gateway has left: %t. The samples are %+v", hasLeft, b.farm.Points(1, stopCommand, 0))
			}
		})
	}
}

func TestAMessageThatWasGivenUpIsNotHeardOnWaking(t *testing.T) {
	for _, hasLeft := range []bool{true, false} {
		onBench(t, func(b *bench) {
			b.inputs.Stalls.UnreadSince()
			time.Sleep(time.Second)
			sent := nowMillis()
			time.Sleep(8 * time.Second)
			b.hungUp = make(chan struct{})
			want := sample.Now()
			if hasLeft {
				close(b.hungUp)
				want = sample.Time(sent) * sample.Millisecond
			}
			b.deliver(packet{topic: "windsnap/1/power", payload: fmt.Appendf(nil, `{"time":%d,"value":1}`, sent)})
			isOfThen := func(e log.Entry) bool { return e.Flags == 0 && e.Arrived == want }
			if entries := b.farm.Entries(1); !slices.ContainsFunc(entries, isOfThen) {
				t.Errorf("the gateway has left: %t. None of %+v came at %v", hasLeft, entries, want)
			}
		})
	}
}

func TestAnUntimedChangeThatWasNotGivenUpKeepsTheTimeOfItsReading(t *testing.T) {
	for name, afterWaking := range map[string]time.Duration{"a goodbye follows it": 0, "it is sent after the waking": time.Second} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.session = b.freeze()
				defer b.inputs.Stalls.Watch(b.Context())()
				time.Sleep(afterWaking)
				b.hungUp = make(chan struct{})
				b.saidGoodbye.Store(afterWaking == 0)
				close(b.hungUp)
				b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte("1")})
				if early := sample.Now() - b.farm.Points(1, stopCommand, 0)[0].Time; early != 0 {
					t.Errorf("it is dated %v s early", early.Seconds())
				}
			})
		})
	}
}

func TestNamedChangesThatWereGivenUpAreFromBeforeWhatWasSentElsewhere(t *testing.T) {
	onBench(t, func(b *bench) {
		named := func(id uint16, value string) {
			b.unreleased = map[uint16]*field.Message{}
			b.deliver(packet{topic: "windsnap/1/stop_command", payload: []byte(value), qos: 2, id: id})
		}
		frozen := b.freeze()
		named(3, "3")
		time.Sleep(time.Second)
		b.session, frozen.hungUp = frozen, make(chan struct{})
		close(frozen.hungUp)
		named(1, "1")
		named(2, "2")
		if got := b.farm.Marked(stopCommand); got != "1, 2, 3" {
			t.Errorf("the changes are %s", got)
		}
	})
}

func TestAGatewayThatWaitsOutAFreezeWasHeldBackUnlessItHasLeft(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		onBench(t, func(b *bench) {
			holds, hungUp := ingest.NewHolds(b.inputs.Stalls), make(chan struct{})
			if hasLeft {
				close(hungUp)
			}
			froze := b.inputs.Stalls.UnreadSince()
			time.Sleep(20 * time.Second)
			w, err := b.inputs.NewWrite(protocol, b.who)
			must(b, err)
			w.Caller = holds.Caller(b.who, "")
			w.Caller.Bring(log.Entry{Turbine: 1, Kinds: sample.KindsOf(1)})
			w.ReadOn(b.connected, hungUp)
			must(b, w.Start(b.Context())())
			var held sample.Spans
			for _, spans := range holds.Unlisted() {
				held = held.Union(spans)
			}
			if held.Covers(sample.Span{From: froze + sample.Second, To: froze + 20*sample.Second}) == hasLeft {
				t.Errorf("it has left: %v; it was held back in %v", hasLeft, held)
			}
		})
	}
}
