package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

func (e *edge) isWriting() bool {
	return e.readers.Statuses()[ID{Turbine: 1, Protocol: catalog.OPCUA}].Writing
}

// standInUnseen has the standby take over just as the owner goes on, and stop before the owner hears of it.
func (f *farm) standInUnseen() {
	owner, standby := f.edges["a"], f.edges["b"]
	f.unheard.Store(standby)
	owner.seemsIdle.Store(true)
	for !standby.isWriting() {
		time.Sleep(time.Millisecond)
	}
	owner.seemsIdle.Store(false)
	time.Sleep(300 * time.Millisecond)
	f.unheard.Store(nil)
}

func TestAValueOutlastsTheConnectionOfAStandbyThatWroteForAMoment(t *testing.T) {
	for _, wait := range []time.Duration{0, 10 * time.Second} {
		onBothServers(t, func(f *farm) {
			f.standInUnseen()
			time.Sleep(wait)
			f.edges["b"].deaf.Store(true)
			f.checkWhole("a")
		})
	}
}

// takeOverAtOnce has the third edge become the owner, and write before its connection has settled.
func (f *farm) takeOverAtOnce() {
	f.edges["b"].deaf.Store(true)
	f.edges["a"].starved.Store(true)
	time.Sleep(time.Second)
	f.place("c", "a")
	for !f.edges["c"].isWriting() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(200 * time.Millisecond)
	f.edges["a"].starved.Store(false)
	time.Sleep(12 * time.Second)
}

func TestAFormerWriterThatDiesLeavesNoGapWhereItHandedOver(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.takeOverAtOnce()
		f.kill("a")
		f.place("c", "")
		f.checkKnown()
	})
}

// checkKnown holds the farm to being sure of the door throughout.
func (f *farm) checkKnown() {
	f.t.Helper()
	time.Sleep(15 * time.Second)
	if got := f.Read(1, door, sample.Span{From: f.began, To: sample.Now() - sample.Second}); len(got.Holes)+len(got.Caveats) > 0 {
		f.t.Errorf("the door has the holes %+v and the caveats %+v", got.Holes, got.Caveats)
	}
}

func TestAServersStallMakesNoSecondWriter(t *testing.T) {
	onBothServers(t, func(f *farm) {
		owner, standby := f.edges["a"], f.edges["b"]
		owner.starved.Store(true)
		standby.starved.Store(true)
		time.Sleep(1500 * time.Millisecond)
		standby.starved.Store(false)
		time.Sleep(200 * time.Millisecond)
		if standby.isWriting() {
			f.t.Error("the standby writes, only because the server has answered it first")
		}
		owner.starved.Store(false)
		f.checkWhole("a")
	})
}

func TestGoingOnAfterAStallDisputesNoChangeThatAnotherEdgeGotFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, true)
		owner := f.edges["a"]
		f.edges["b"].deaf.Store(true)
		owner.seesPulse.Store(true)
		time.Sleep(5 * time.Second)
		owner.starved.Store(true)
		time.Sleep(time.Second)
		other := must.Get(f.OwnField().NewWrite(catalog.OPCUA, trust.Identity{Role: trust.Gateway, Farm: 1, Name: gateway, Turbines: []int{1}}))
		other.Add(0, other.Turbine(0, nil), []byte("door"), field.Reading{Time: sample.Now(), Mode: field.InOrder})
		owner.starved.Store(false)
		time.Sleep(200 * time.Millisecond)
		owner.seesPulse.Store(false)
		must.Do(other.Start(t.Context())())
		f.checkKnown()
	})
}

func TestAWriterGoesOnAfterAStallUntilTheNewOwnerHasSettled(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].starved.Store(true)
		f.edges["b"].starved.Store(true)
		time.Sleep(time.Second)
		f.place("c", "a")
		time.Sleep(600 * time.Millisecond)
		f.edges["a"].starved.Store(false)
		f.edges["b"].starved.Store(false)
		if time.Sleep(2 * time.Second); !f.edges["a"].isWriting() {
			f.t.Error("it has left the turbine to a connection that has only just begun")
		}
		f.checkWhole("c")
	})
}

func TestASettledStandbyTakesOverBeforeANewOwner(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.kill("a")
		f.edges["b"].starved.Store(true)
		f.place("c", "b")
		time.Sleep(500 * time.Millisecond)
		f.edges["b"].starved.Store(false)
		f.checkWhole("c")
	})
}

func TestANewConnectionsFirstValueIsNoChangeWhileAnotherHasGoneOn(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.place("a", "c")
		f.edges["b"].deaf.Store(true)
		time.Sleep(time.Second)
		f.edges["a"].deaf.Store(true)
		time.Sleep(5 * time.Second)
		if got := series.Samples(f.Entries(1), series.Shape{Kind: door, Sensors: 1, OnChange: true})[0]; len(got) != 1 {
			f.t.Errorf("the door has the samples %+v", got)
		}
	})
}

func TestALateWriteIsNoSignThatTheServerStillLives(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.hasNoTicks.Store(true)
		f.edges["a"].starved.Store(true)
		time.Sleep(200 * time.Millisecond)
		f.edges["b"].starved.Store(true)
		dead := sample.Now() + sample.Second
		time.Sleep(15 * time.Second)
		if got := f.Value(door, dead); got != "?" {
			f.t.Errorf("a second after the server's last word, the door is %s", got)
		}
	})
}

func TestATakeoverDoesNotEndASensorsSilence(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.hasNoTicks.Store(true)
		silent := sample.Now() + sample.Second
		time.Sleep(7 * time.Second)
		f.kill("a")
		f.place("b", "c")
		time.Sleep(10 * time.Second)
		shape := f.table.Load().Shape(sample.Group{Turbine: 1, Kind: ticks})
		if got := series.Read(f.Entries(1), shape, sample.Span{From: silent, To: sample.Now()}, true); len(got.Hearings()) > 0 {
			f.t.Error("it has been heard since its last sample")
		}
	})
}

func TestAConnectionThatEndsWhileTheWritersIsStalledLosesNothing(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].starved.Store(true)
		time.Sleep(400 * time.Millisecond)
		f.edges["b"].deaf.Store(true)
		time.Sleep(3 * time.Second)
		f.edges["a"].starved.Store(false)
		f.checkWhole("a")
	})
}

func TestAnEdgeThatIsReplacedStaysUntilTheWriterHasVouchedAgain(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.unheard.Store(f.edges["b"])
		f.edges["b"].frozen.Store(true)
		f.edges["a"].seemsIdle.Store(true)
		f.place("a", "")
		time.Sleep(time.Second)
		f.edges["b"].frozen.Store(false)
		time.Sleep(2 * time.Second)
		f.edges["a"].seemsIdle.Store(false)
		time.Sleep(5 * time.Second)
		f.unheard.Store(nil)
		f.checkWhole("a")
		if left := f.edges["b"].readers.Connections(); left != nil {
			f.t.Errorf("it still has %+v", left)
		}
	})
}

func TestAStandbyWritesOnceNobodyHasKeptItsMessages(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.unheard.Store(f.edges["a"])
		f.edges["a"].deaf.Store(true)
		time.Sleep(20 * time.Second)
		f.unheard.Store(nil)
		f.checkWhole("b")
	})
}

func TestAFirstValueThatIsReadLateDisputesNoChangeThatAnotherEdgeHasWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		b := f.edges["b"]
		b.deaf.Store(true)
		b.connectsAt.Store(int64(sample.Now() + sample.Hour))
		time.Sleep(3 * time.Second)
		f.unheard.Store(f.edges["a"])
		time.Sleep(3250 * time.Millisecond)
		b.readers.mu.Lock()
		line := b.readers.readers[ID{Turbine: 1, Protocol: catalog.OPCUA}].line
		b.readers.mu.Unlock()
		first := sample.Now() - 3*step
		for at := first; at < first+sample.Second+3*step; at += step / 2 {
			time.Sleep(time.Duration(max(sample.Millisecond, at-sample.Now())))
			m := Message{Span: sample.Span{From: at - step/2, To: at}, Pace: 2 * step, Confirms: true}
			if at == first || at%(3*step) == 0 {
				m.Readings = []Reading{{Sensor: counter, Time: at - at%(3*step), Value: float64(at / (3 * step)), Initial: at == first}}
			}
			line.Deliver(m)
		}
		f.checkWhole("a")
	})
}

func TestAValueIsKnownWhileAStandbyThatSoonDiesCopies(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		for _, outlives := range []sample.Time{15 * step, 80 * step} {
			onBothServers(t, func(f *farm) {
				first := sample.Now()
				f.unheard.Store(f.edges["a"])
				if f.edges["a"].deaf.Store(true); isKilled {
					f.kill("a")
				}
				time.Sleep(time.Duration(first + outlives - sample.Now()))
				f.kill("b")
				f.place("c", "")
				time.Sleep(10 * time.Second)
				f.checkDoorIsKnown(sample.Span{From: first - sample.Second, To: first + outlives - sample.Second})
				if len(f.Read(1, door, sample.Span{From: first + outlives, To: first + outlives + 4*step}).Holes) == 0 {
					f.t.Error("the door is known while nobody read it")
				}
			})
		}
	}
}

func TestAStandbyThatOnlyFailedToHearTheWriterLeavesNoMark(t *testing.T) {
	for _, wait := range []time.Duration{0, 5 * time.Second} {
		onBothServers(t, func(f *farm) {
			f.unheard.Store(f.edges["a"])
			time.Sleep(3 * time.Second)
			f.unheard.Store(nil)
			time.Sleep(wait)
			f.edges["b"].deaf.Store(true)
			f.checkWhole("a")
		})
	}
}

// watchForDoubts fails the test if the logs put a value in doubt at any moment of some time. A record that is made then would list it.
func (f *farm) watchForDoubts(lasts time.Duration) {
	f.t.Helper()
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, kind := range []sample.KindID{counter, door} {
			for _, hole := range f.Read(1, kind, sample.Span{From: f.began, To: sample.Now()}).Holes {
				if hole.Doubted {
					f.t.Fatalf("kind %d is in doubt: %+v", kind, hole)
				}
			}
		}
	}
}

// The new writer is behind the last, so the counter's latest change is not yet its own. Or its writes wait.
func TestAnEdgeThatIsReplacedStaysUntilTheFarmHasEveryValueFromItsSuccessor(t *testing.T) {
	for _, holdUp := range []func(*edge){
		func(e *edge) { e.behind.Store(10) },
		func(e *edge) { e.heldUntil.Store(int64(sample.Now() + 2500*sample.Millisecond)) },
	} {
		onBothServers(t, func(f *farm) {
			holdUp(f.edges["b"])
			time.Sleep(time.Second)
			f.place("b", "")
			f.watchForDoubts(4 * time.Second)
			f.edges["b"].behind.Store(0)
			f.checkWhole("b")
			if left := f.edges["a"].readers.Connections(); left != nil {
				f.t.Errorf("it still has %+v", left)
			}
		})
	}
}

// The edges that have the pulse's start don't answer the standby's look at the logs in time.
func TestAPulseEndsThoughTheTakeoverCouldNotSeeIt(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].seesPulse.Store(true)
		pulse := sample.Now()
		f.Away.Store(new(func(e *log.Entry) bool { return pulse < e.Arrived && e.Arrived <= pulse+step }))
		time.Sleep(time.Duration(step))
		f.edges["a"].stop()
		f.place("b", "")
		time.Sleep(10 * time.Second)
		f.Away.Store(nil)
		time.Sleep(10 * time.Second)
		if got := f.Value(door, sample.Now()-sample.Second); got != "0" {
			f.t.Errorf("the door is %s", got)
		}
	})
}
