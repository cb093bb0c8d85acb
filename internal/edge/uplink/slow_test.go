package uplink

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// slowLink has the standard modem, whose 250 kB last a minute at 32 kbit/s.
func slowLink(bits float64) memnet.Conditions {
	return memnet.Conditions{Delay: oneWay, Loss: 0.005, Bits: bits, Queue: time.Duration(8 * 250_000 / bits * float64(time.Second))}
}

// outage loses what the modem sends, and leaves its queue as it is.
func (r *rig) outage(length time.Duration) {
	r.world.Lose(r.sockets[0], r.uplink.HQ[0], 1)
	r.world.Lose(r.uplink.HQ[0], r.sockets[0], 1)
	time.Sleep(length)
	r.world.Lose(r.sockets[0], r.uplink.HQ[0], 0.005)
	r.world.Lose(r.uplink.HQ[0], r.sockets[0], 0.005)
}

func TestASlowLinkComesBackAfterEveryOutage(t *testing.T) {
	for _, bits := range []float64{32e3, 64e3, 128e3} {
		for _, maxBits := range []float64{bits, 0} {
			for _, machines := range []int{1, 3} {
				t.Run(fmt.Sprint(bits, " capped at ", maxBits, " to ", machines), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { surviveOutages(newRigOver(t, 1, machines, slowLink(bits), maxBits)) })
				})
			}
		}
	}
}

func surviveOutages(r *rig) {
	for _, length := range []time.Duration{0, 4 * time.Second, time.Minute} {
		r.outage(length)
		time.Sleep(20 * time.Second)
		connections := len(r.greeted())
		r.raise(1)
		if took := r.slowest(); took > 1300*time.Millisecond {
			r.t.Errorf("after an outage of %v, an alert took %v", length, took)
		}
		if time.Sleep(30 * time.Second); len(r.greeted()) > connections {
			r.t.Errorf("after an outage of %v, the farm connected again with no fault", length)
		}
	}
}

// Another machine's answer takes the link for as long as the current one may be silent.
func TestASlowLinkIsNoReasonToChangeMachines(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			link := slowLink(32e3)
			link.Loss = 0
			r := newRigOver(t, seed, 3, link, 0)
			r.raise(1)
			time.Sleep(time.Minute)
			r.wantAllSavedOnOneConnection()
		})
	}
}

func TestALostRouteEarnsNoPause(t *testing.T) {
	const outage = 31 * time.Second
	within(t, 5*oneWay, 3, 0.005, func(r *rig) {
		r.noRoute.Store(true)
		r.world.Partition(r.sockets, slices.Collect(maps.Keys(r.machines)))
		time.Sleep(outage)
		r.noRoute.Store(false)
		r.world.Heal()
		r.raise(1)
	})
}

// note gives every alert some more notes of 2,000 characters, which compress little.
func (r *rig) note(count int) {
	random := rand.New(rand.NewPCG(1, 1))
	var remarks []records.Action
	for range count {
		var text strings.Builder
		for text.Len() < 2000 {
			text.WriteByte(byte('!' + random.IntN(90)))
		}
		remarks = append(remarks, records.Action{Ack: records.Ack{Note: text.String()}})
	}
	r.Read(func(s *state.State) {
		for id, a := range s.Alerts {
			noted := *a
			noted.Rev, noted.Remarks = a.Rev+1, slices.Concat(a.Remarks, remarks)
			s.Alerts[id] = &noted
			s.MarkUnsent(id)
		}
	})
	r.uplink.Changed()
}

func (r *rig) wantAllSavedOnOneConnection() {
	r.Read(func(s *state.State) {
		if len(s.Unsent) > 0 || len(r.hellos) != 1 {
			r.t.Errorf("%d alerts are not saved, after %d connections", len(s.Unsent), len(r.hellos))
		}
	})
}

func TestNotesOnAStormCrossInBoundedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0.005)
		r.raise(200)
		time.Sleep(time.Second)
		r.note(50)
		time.Sleep(100 * time.Millisecond)
		r.raise(1)
		if took := r.slowest(); took > 2*oneWay {
			t.Errorf("an alert took %v", took)
		}
		time.Sleep(10 * time.Second)
		r.wantAllSavedOnOneConnection()
		if r.largest > 4<<20+200_000 {
			t.Errorf("a message had %d bytes", r.largest)
		}
	})
}

func TestAMessageMayTakeMinutesToCross(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOver(t, 1, 1, slowLink(32e3), 32e3)
		r.raise(1)
		time.Sleep(5 * time.Second)
		r.note(200)
		time.Sleep(3 * time.Minute)
		r.wantAllSavedOnOneConnection()
	})
}

func TestAMachineThatSavesNothingIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		r.mute.Store(true)
		r.raise(1)
		if time.Sleep(70 * time.Second); len(r.greeted()) != 2 {
			t.Errorf("the farm greeted %v", r.greeted())
		}
	})
}
