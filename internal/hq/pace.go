package hq

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
)

// The machines time one another as a farm's edges do. One that crawls loses the lead, and sends its farms to the others.

// refusesFor is how long it then takes none. A farm that still comes has found no other machine.
const refusesFor = 10 * time.Second

var errSlow = errors.New("this headquarters machine is much slower than the others")

const slowProblem = "It has been much slower than the other machines, so it has left the lead and its farms to them. If this lasts, check its processor and network."

// slowness is what the rest of a machine reads of that.
type slowness struct {
	spared    atomic.Pointer[presence.Eased]
	refusesTo atomic.Pointer[time.Time]
	isCutOff  atomic.Bool // From most of the machines that vote.
}

func (s *slowness) isSpared(name string) bool {
	spared := s.spared.Load()
	return spared != nil && (*spared)[name] == presence.AllParts
}

func (s *slowness) refuses() bool {
	until := s.refusesTo.Load()
	return until != nil && time.Now().Before(*until)
}

// watchPace runs until the machine stops.
func (h *HQ) watchPace() {
	self := h.opts.Settings.Name
	fellows := mesh.New(self, rand.Uint64(), h.opts.Net, slog.New(slog.DiscardHandler)) //nolint:gosec // It only tells processes apart.
	fellows.Gauges.ProcessorTime = h.opts.Used
	h.work.Go(func() { fellows.Run(h.ctx, h.pacedAddresses) })
	var pacer presence.Pacer
	crew := presence.Crew{Works: func(string) bool { return true }, Lacks: func(string) bool { return false }}
	for chans.Sleep(h.ctx, chans.UntilNext(mesh.Beat)) {
		crew.Members = crew.Members[:0]
		margin := 0 // Of the voters in reach over the others.
		for _, m := range h.archive.Members() {
			if crew.Members = append(crew.Members, m.Name); m.Voter && fellows.Reachable(m.Name) {
				margin++
			} else if m.Voter {
				margin--
			}
		}
		h.slowness.isCutOff.Store(margin <= 0 && len(crew.Members) >= presence.LeastJudged)
		pacer.Step(fellows.Statuses(), crew.Eased)
		wasSpared := h.slowness.isSpared(self)
		crew.Eased = pacer.Ease(crew)
		h.slowness.spared.Store(new(crew.Eased))
		leader := h.archive.Leader()
		if heirs, deputyOnly := pacer.Heirs(leader); len(heirs) > 0 {
			h.archive.Depose(leader, heirs, deputyOnly)
		}
		if !wasSpared && h.slowness.isSpared(self) {
			h.log.Warn("sending farms to the other machines, as this one is slow")
			h.slowness.refusesTo.Store(new(time.Now().Add(refusesFor)))
			h.dropSessions(errSlow)
		}
	}
}

// pacedAddresses has none while too few machines could judge.
func (h *HQ) pacedAddresses() map[string]string {
	addrs := map[string]string{}
	if members := h.archive.Members(); len(members) >= presence.LeastJudged {
		for _, m := range members {
			addrs[m.Name] = m.Addr
		}
	}
	return addrs
}
