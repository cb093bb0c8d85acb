package mqtt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/sample"
)

// withWills is onBench, from a time that is no whole second, on a connection with a will. No edge seems to have stalled.
func withWills(t *testing.T, story func(*bench)) {
	onBench(t, func(b *bench) {
		time.Sleep(110 * time.Millisecond)
		b.comeBack(0)
		story(b)
	})
}

// comeBack connects with a will after a pause, at another edge.
func (b *bench) comeBack(after time.Duration) {
	time.Sleep(after)
	b.reconnect()
	b.Cleanup(b.inputs.Stalls.Watch(b.Context()))
	b.will = new(stopWill)
	time.Sleep(time.Millisecond)
}

func (b *bench) die(s *session) {
	time.Sleep(time.Millisecond)
	must(b, s.hangUp(b.Context(), nil)())
}

func (b *bench) send(s *session, p packet) {
	w, err := s.inputs.NewWrite(protocol, s.who)
	must(b, err)
	_, err = s.handle(w, []packet{p})
	must(b, err)
	must(b, w.Start(b.Context())())
}

// expect checks the switch's samples, and whether it is known from then on.
func (b *bench) expect(known bool, want ...float64) {
	b.Helper()
	var values []float64
	for _, p := range b.changes() {
		values = append(values, p.Value)
	}
	if is := b.knownAt(sample.Now() + sample.Minute); !slices.Equal(values, want) || is != known {
		b.Errorf("the values are %v, want %v; known is %v, want %v", values, want, is, known)
	}
}

func TestAReportThatIsOnTimeReplacesTheWillBeforeIt(t *testing.T) {
	for name, stamp := range map[string]func() int64{
		"a little slow": func() int64 { return nowMillis() - 500 },
		"1.9 s slow":    func() int64 { return nowMillis() - 1900 },
		"whole seconds": func() int64 { return nowMillis() / 1000 * 1000 },
	} {
		for _, client := range []string{"", "another"} {
			t.Run(name+" "+client, func(t *testing.T) {
				withWills(t, func(b *bench) {
					b.deliver(change(stamp(), 1))
					time.Sleep(3100 * time.Millisecond)
					b.die(b.session)
					b.comeBack(200 * time.Millisecond)
					b.hello.clientID = client
					report := stamp()
					for range 2 { // It is polled.
						b.deliver(change(report, 1))
						time.Sleep(10 * time.Millisecond)
					}
					b.expect(true, 1, 0, 1)
					if got := b.changes()[2]; got.Time-got.Offset != sample.Time(report)*sample.Millisecond {
						t.Errorf("%+v has lost its source time", got)
					}
					for value := range 3 {
						time.Sleep(300 * time.Millisecond)
						b.deliver(change(stamp(), 2+value))
					}
					b.expect(true, 1, 0, 1, 2, 3, 4)
					b.die(b.session)
					b.expect(true, 1, 0, 1, 2, 3, 4, 0)
				})
			})
		}
	}
}

// A clock that is far behind, a backlog and the time of a value's last change all look the same. In each, the gateway is back.
func TestAnOldReportEndsTheWillBeforeIt(t *testing.T) {
	for _, away := range []time.Duration{200 * time.Millisecond, time.Hour} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			withWills(t, func(b *bench) {
				changed := nowMillis()
				b.deliver(change(changed, 1))
				time.Sleep(time.Second)
				for _, want := range [][]float64{{1, 0, 1}, {1, 0, 1, 0, 1}} {
					b.die(b.session)
					b.comeBack(away)
					b.deliver(change(changed, 1))
					if !b.knownAt(sample.Now() - 100*sample.Millisecond) {
						t.Error("the will doesn't hold while its gateway is away")
					}
					b.expect(true, want...)
					b.expectValue("1")
				}
				time.Sleep(time.Millisecond)
				b.deliver(change(nowMillis(), 2))
				b.expect(true, 1, 0, 1, 0, 1, 2)
				b.loseEdge()
				b.expect(false, 1, 0, 1, 0, 1, 2)
			})
		})
	}
}

func TestABacklogFromBeforeAWillKeepsItsTimes(t *testing.T) {
	withWills(t, func(b *bench) {
		start := nowMillis()
		b.deliver(change(start, 1))
		time.Sleep(10 * time.Second)
		b.die(b.session)
		b.comeBack(5 * time.Second)
		now := nowMillis()
		for i, stamp := range []int64{start + 5000, start + 9500, now} {
			time.Sleep(time.Millisecond)
			b.deliver(change(stamp, 2+i))
		}
		b.expect(true, 1, 2, 3, 0, 4)
		if i := slices.IndexFunc(b.changes(), func(p sample.Point) bool { return p.Offset != 0 }); i >= 0 {
			t.Errorf("%+v has moved", b.changes()[i])
		}
	})
}

func TestAPulseThatIsSentAgainAfterAWillCountsOnce(t *testing.T) {
	withWills(t, func(b *bench) {
		start := nowMillis()
		for range 2 {
			b.deliver(change(start-200, 1))
			b.deliver(change(start-100, 2))
			b.die(b.session)
			b.comeBack(100 * time.Millisecond)
		}
		b.expect(true, 1, 2, 0, 2, 0) // Only its last value holds again.
	})
}

func TestAWillGivesWayToThatOfItsClientsLaterConnection(t *testing.T) {
	for name, c := range map[string]struct {
		heldUp func(b *bench, left *session)
		slow   int64
	}{
		"a ping is held up": {heldUp: func(b *bench, left *session) { b.send(left, packet{typ: v5.PINGREQ}) }},
		"a resend is held up": {heldUp: func(b *bench, left *session) {
			resend := change(b.changes()[0].Time.UTC().UnixMilli(), 1)
			resend.typ = v5.PUBLISH
			b.send(left, resend)
		}},
		"its clock is slow": {heldUp: func(*bench, *session) {}, slow: 12_000},
	} {
		for _, hold := range []time.Duration{100 * time.Millisecond, 6 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(name, " ", hold), func(t *testing.T) {
				withWills(t, func(b *bench) {
					b.deliver(change(nowMillis()-c.slow, 1))
					left := b.session
					b.comeBack(100 * time.Millisecond)
					b.deliver(change(nowMillis()-c.slow, 2))
					time.Sleep(hold)
					c.heldUp(b, left)
					b.die(left)
					b.expect(true, 1, 2)
					b.die(b.session)
					b.expect(true, 1, 2, 0)
				})
			})
		}
	}
}

func TestAWillHoldsUnlessALaterConnectionOfItsClientStillHasOne(t *testing.T) {
	for name, then := range map[string]func(b *bench, first *session){
		"it has said goodbye": func(b *bench, _ *session) { b.sayGoodbye() },
		"it has died":         func(b *bench, _ *session) { b.die(b.session) },
		"the first has reported since": func(b *bench, first *session) {
			b.send(first, packet{typ: v5.PUBLISH, topic: stopWill.topic, payload: []byte("3")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withWills(t, func(b *bench) {
				b.deliver(change(nowMillis(), 1))
				first := b.session
				b.comeBack(100 * time.Millisecond)
				b.deliver(change(nowMillis(), 2))
				time.Sleep(time.Second)
				then(b, first)
				time.Sleep(time.Second)
				b.send(first, packet{typ: v5.PINGREQ})
				b.endsNow(first)
			})
		})
	}
}

func TestOfTwoConnectionsThatEndTogetherOneWillHolds(t *testing.T) {
	for _, laterFirst := range []bool{false, true} {
		withWills(t, func(b *bench) {
			b.deliver(change(nowMillis(), 1))
			both := []*session{b.session}
			b.comeBack(100 * time.Millisecond)
			b.deliver(change(nowMillis(), 2))
			both = append(both, b.session)
			time.Sleep(time.Second)
			for _, s := range both {
				b.send(s, packet{typ: v5.PINGREQ})
			}
			if laterFirst {
				slices.Reverse(both)
			}
			b.die(both[0])
			time.Sleep(time.Millisecond)
			b.endsNow(both[1])
			if before := b.changes()[1]; before.Value != 2 {
				t.Errorf("a will is dated before %+v", before)
			}
		})
	}
}
