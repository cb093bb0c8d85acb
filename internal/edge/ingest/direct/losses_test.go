package direct

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// missesOnce turns the message that has some time into a missed poll.
type missesOnce struct {
	Line
	at *atomic.Int64
}

func (l missesOnce) Deliver(m Message) {
	if at := sample.Time(l.at.Load()); m.Span.Has(at) {
		m.Lacks, m.Readings = PollMissed, []Reading{{Sensor: door, Time: m.Span.From, Lost: true}}
	} else if m.Span.Has(at + step) {
		m.Readings = append(m.Readings, Reading{Sensor: door, Time: m.Span.To})
	}
	l.Line.Deliver(m)
}

func TestAValueOutlastsAPollThatOnlyTheStandbyMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, true)
		owner, missed := f.edges["a"], sample.Now()+sample.Minute
		owner.missesAt.Store(int64(missed))
		f.place("b", "c")
		time.Sleep(30 * time.Second)
		f.place("a", "b")
		time.Sleep(time.Minute)
		if got := f.Read(1, door, sample.Span{From: missed - 5*sample.Second, To: missed + 5*sample.Second}); len(got.Holes) > 0 {
			t.Errorf("the door is unknown for %+v", got.Holes)
		}
	})
}

// A door is polled each second, and a takeover comes between two polls. The second of those is missed.
func TestAMissedPollIsALossThoughItsReaderHasVouchedSinceTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollsEvery, door = sample.Second, 1
		sheet := "name,unit,hz,on change,register,register type\nload,,1,,input 0,uint16\ndoor,,1,yes,input 1,uint16"
		cat := must.Get(catalog.Import(nil, strings.NewReader(sheet), strings.NewReader("farm,turbine,address\n1,1,modbus://one")))
		f, began := &busyFarm{Log: ingesttest.NewLog(t, cat), t: t}, sample.Now()
		owner, _ := f.newReaders("a", nil)
		last := began + 3*pollsEvery // It vouches again once its connection is over 3 s old.
		owner.Protocols[catalog.Modbus] = func(ctx context.Context, _ *Device, line Line) error {
			deliver := func(from sample.Time, lacks Cause, readings ...Reading) {
				line.Deliver(Message{Span: sample.Span{From: from, To: sample.Now()}, Pace: 2 * step, Confirms: true, Lacks: lacks, Readings: readings})
			}
			deliver(began, "", Reading{Sensor: door, Time: sample.Now()})
			for from := sample.Now(); chans.Sleep(ctx, time.Duration(step)); from = sample.Now() {
				if from < last+pollsEvery && sample.Now() >= last+pollsEvery {
					time.Sleep(2 * time.Second)
					deliver(from, PollMissed, Reading{Sensor: door, Time: last, Lost: true}, Reading{Sensor: door, Time: sample.Now(), Value: 1})
				} else {
					deliver(from, "")
				}
			}
			return ctx.Err()
		}
		f.run(owner)
		time.Sleep(20 * time.Second)
		if got := f.Value(door, last+2*pollsEvery); got != "?" {
			t.Errorf("while it is not polled, the door is %s", got)
		}
	})
}

// The standby misses polls too, but none of the door's.
func TestAValueOutlastsAPollThatTheStandbyMadeThoughItMissedOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, true)
		missed := sample.Now() + 5*sample.Second
		f.edges["a"].missesAt.Store(int64(missed))
		f.edges["b"].missesPolls.Store(true)
		time.Sleep(30 * time.Second)
		if got := f.Read(1, door, sample.Span{From: missed - 5*sample.Second, To: missed + 5*sample.Second}); len(got.Holes) > 0 {
			t.Errorf("the door is unknown for %+v", got.Holes)
		}
	})
}

// A rule that the door gates would miss the connection's first samples.
func TestAValueIsKnownFromItsConnectionsFirstSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		from := sample.Now()
		for _, isDeaf := range []bool{true, false} {
			f.edges["a"].deaf.Store(isDeaf)
			f.edges["b"].deaf.Store(isDeaf)
			time.Sleep(6 * time.Second)
		}
		span := sample.Span{From: from + sample.Second, To: sample.Now() - sample.Second}
		first := sample.Forever
		for r := range sample.Runs(f.Read(1, ticks, span).Runs) {
			first = min(first, r.Start)
		}
		if known := f.Read(1, door, span).Holes[0].Span.To; known >= first {
			t.Errorf("the door is known %.3f s after the first sample", (known - first).Seconds())
		}
	})
}

// comeBackLimited has the owner connect again, and get only the counter.
func (f *farm) comeBackLimited() {
	f.edges["a"].deaf.Store(true)
	time.Sleep(3 * time.Second)
	f.edges["a"].limited.Store(true)
	f.edges["a"].deaf.Store(false)
	time.Sleep(15 * time.Second)
}

func TestTheStandbyWritesTheSensorsThatTheOwnerIsRefused(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.comeBackLimited()
		f.checkWhole("a")
		f.edges["b"].seesPulse.Store(true)
		time.Sleep(time.Duration(2 * step))
		if got := f.Points(1, door, 0); got[len(got)-1].Value != 1 {
			f.t.Error("the door's opening has not been written at once")
		}
	})
}

func TestAnOwnerThatIsRefusedSensorsForAWhileLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		f.edges["a"].limited.Store(true)
		time.Sleep(5 * time.Second)
		f.edges["a"].limited.Store(false)
		time.Sleep(5 * time.Second)
		f.edges["b"].deaf.Store(true)
		f.checkWhole("a")
	})
}

func TestAValueIsKnownOnlyWhileSomeConnectionReadsIt(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		onBothServers(t, func(f *farm) {
			f.edges[names[0]].limited.Store(true)
			time.Sleep(5 * time.Second)
			f.edges[names[1]].deaf.Store(true)
			lost := sample.Now()
			time.Sleep(5 * time.Second)
			f.edges[names[1]].deaf.Store(false)
			time.Sleep(20 * time.Second)
			if got := f.Value(door, lost-sample.Second) + f.Value(door, lost+2*sample.Second) + f.Value(door, sample.Now()-sample.Second); got != "0?0" {
				f.t.Errorf("with %s refused the door, it is %s", names[0], got)
			}
		})
	}
}

func TestAValueHoldsThroughAPauseAndIsUnsureUnlessAnotherEdgeReadIt(t *testing.T) {
	for _, names := range []string{"a", "ab"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFarm(t, false)
			pause := sample.Span{From: sample.Now(), To: sample.Now() + 6*sample.Second}
			for _, isStarved := range []bool{true, false} {
				for _, name := range names {
					f.edges[string(name)].seesPauses.Store(true)
					f.edges[string(name)].starved.Store(isStarved)
				}
				time.Sleep(time.Duration(pause.Len()))
			}
			got := f.Read(1, door, sample.Span{From: pause.From - 2*sample.Second, To: pause.To + 2*sample.Second})
			var unsure sample.Spans
			for _, c := range got.Caveats {
				if c.Unsure == records.ServerPaused {
					unsure = unsure.Add(c.Span)
				}
			}
			if len(got.Holes) > 0 || names == "a" && unsure != nil || names == "ab" && !unsure.Covers(pause) || unsure.Len() > pause.Len()+sample.Second {
				t.Errorf("after a pause for %s, the door has the holes %+v and the caveats %+v", names, got.Holes, got.Caveats)
			}
		})
	}
}

func TestAnEdgeThatIsCutOffJustAfterItsConnectionEndedLosesNothingThatAnotherRead(t *testing.T) {
	onBothServers(t, func(f *farm) {
		a, b := f.edges["a"], f.edges["b"]
		a.slowDisks.Store(true)
		time.Sleep(time.Second)
		b.deaf.Store(true)
		time.Sleep(2500 * time.Millisecond)
		f.unheard.Store(a)
		time.Sleep(10 * time.Second)
		f.unheard.Store(nil)
		a.slowDisks.Store(false)
		f.checkWhole("a")
	})
}

func TestAnEdgeThatHangsUpLosesNothingThatItsFrozenSuccessorReadsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		a, b := f.edges["a"], f.edges["b"]
		a.slowDisks.Store(true)
		f.place("a", "")
		for b.readers.Connections() != nil && b.readers.Connections()[0].Connected {
			time.Sleep(10 * time.Millisecond)
		}
		a.frozen.Store(true)
		time.Sleep(11 * time.Second)
		a.slowDisks.Store(false)
		a.frozen.Store(false)
		f.checkWhole("a")
	})
}

// comeBack has nobody read the turbine for 6 s. Then the standby does, and soon the owner. It returns when the standby's first sample is due.
func (f *farm) comeBack(ownerAfter time.Duration) (first sample.Time) {
	a, b := f.edges["a"], f.edges["b"]
	back := sample.Now() + 6*sample.Second
	b.connectsAt.Store(int64(back))
	a.connectsAt.Store(int64(back) + int64(ownerAfter))
	for _, isDeaf := range []bool{true, false} {
		a.deaf.Store(isDeaf)
		b.deaf.Store(isDeaf)
		time.Sleep(2 * time.Second)
	}
	return back + b.phase
}

func (f *farm) checkDoorIsKnown(span sample.Span) {
	f.t.Helper()
	if holes := f.Read(1, door, span).Holes; len(holes) > 0 {
		f.t.Errorf("the door is unknown until %.3f s after the first sample", (holes[0].Span.To - span.From).Seconds())
	}
}

func TestAValueIsKnownFromTheFirstSampleOfAnEdgeThatWaitsToWrite(t *testing.T) {
	for _, ownerAfter := range []time.Duration{300 * time.Millisecond, time.Minute} {
		onBothServers(t, func(f *farm) {
			first := f.comeBack(ownerAfter)
			f.unheard.Store(f.edges["a"])
			time.Sleep(time.Duration(first + 4*step - sample.Now()))
			f.unheard.Store(nil)
			time.Sleep(10 * time.Second)
			f.checkDoorIsKnown(sample.Span{From: first, To: first + 5*sample.Second})
		})
	}
}

func TestAStandbyThatWroteForAMomentLeavesNoGapWhenItDies(t *testing.T) {
	onBothServers(t, func(f *farm) {
		first := f.comeBack(300 * time.Millisecond)
		f.edges["b"].seemsIdle.Store(true)
		time.Sleep(time.Duration(first + 5*step - sample.Now()))
		f.edges["b"].seemsIdle.Store(false)
		time.Sleep(10 * time.Second)
		// The farm doubts a dead edge's connection from the last that it wrote before the next one vouched.
		f.edges["b"].readers.readers[ID{Turbine: 1, Protocol: catalog.OPCUA}].doubt(f.t.Context(), first, "", first+2*step)
		time.Sleep(time.Second)
		f.checkDoorIsKnown(sample.Span{From: first, To: first + 5*sample.Second})
	})
}

func TestABacklogInOneMessageMakesUpForAConnectionThatEndedAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		f.edges["b"].starved.Store(true)
		time.Sleep(time.Second)
		f.edges["a"].deaf.Store(true)
		time.Sleep(11 * time.Second)
		f.edges["b"].starved.Store(false)
		f.checkWhole("b")
	})
}

// A source stage waits half a second for a gap to be filled. What comes later has that time judged again, and that work has more polls missed.
func TestAPollThatOnlyTheStandbyMadeComesWhileTheFarmWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		for range 6 {
			f.edges["a"].missesAt.Store(int64(sample.Now() + step))
			missed := sample.Now() + step - (sample.Now()+step)%step
			time.Sleep(time.Duration(missed + 5*step - sample.Now()))
			if got := f.Read(1, ticks, sample.Span{From: missed - step, To: missed + 2*step}); len(got.Holes) > 0 {
				t.Errorf("half a second after it, the farm lacks %+v", got.Holes)
			}
			time.Sleep(time.Duration(10 * step))
		}
	})
}
