package edge

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Standing is since when this process has had its role in the view.
func (s sink) Standing() sample.Time {
	if table := s.table.Load(); table != nil {
		return table.Member.Since
	}
	return 0
}

// Declared returns the digest that release 0.4.0 kept of a device's last birth, or zero.
func (s sink) Declared(device uint64) (digest uint64) {
	s.Read(func(farm *state.State) { digest = farm.Births.Of(device) })
	return digest
}

// GatherWhole is Gather, and reports whether no edge's return can bring more.
func (s sink) GatherWhole(ctx context.Context, q log.Query) (entries []log.Entry, isWhole bool) {
	found := s.keeper.Gather(ctx, q)
	return found.Entries, found.IsWhole()
}

// Local reads this edge's log alone.
func (s sink) Local(q log.Query) []log.Entry { return s.keeper.Local(q).Entries }

// TellParked tells the other edges that this one has parked something of a node's.
func (s sink) TellParked(node uint64, since sample.Time) {
	for _, edge := range s.table.Load().Edges() {
		if edge != s.name {
			s.mesh.Send(edge, mesh.Parked, mesh.Soon, func(dst []byte) []byte {
				return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, node), uint64(since))
			})
		}
	}
}

func (e *Edge) receiveParked(_ string, body []byte) {
	if inputs := e.parked.Load(); inputs != nil && len(body) == 16 {
		inputs.Parked(binary.LittleEndian.Uint64(body), sample.Time(binary.LittleEndian.Uint64(body[8:])))
	}
}

// arrived takes each entry that is logged here. A parked one is no source stage's, but shows that gateways are heard.
func (e *Edge) arrived(entry *log.Entry) {
	if entry.IsParked() {
		e.presence.HearGateway(sample.Now())
		return
	}
	e.sources.Arrived(entry)
	e.runner.Glimpse(entry)
}

// explainedGaps returns the times in which a group's silence has words of its own.
func (e *Edge) explainedGaps(g sample.Group) []records.Gap {
	return append(e.readers.Gaps(g), e.parked.Load().ParkedGaps(g.Turbine)...)
}

// parkedProblems names the nodes whose data waits for a birth.
func (e *Edge) parkedProblems() (problems []string) {
	const most = 5
	for _, r := range e.parked.Load().AwaitingBirths() {
		problems = append(problems, strings.ToUpper(r.Example[:1])+r.Example[1:]+".")
	}
	slices.Sort(problems)
	if problems = slices.Compact(problems); len(problems) > most {
		return append(problems[:most], "So has that of more Sparkplug nodes: see fleet sensors.")
	}
	return problems
}
