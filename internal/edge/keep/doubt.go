package keep

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// copies is how many disks an acknowledged entry is on.
const copies = 2

// disk is what an edge knows of its own log's age.
type disk struct {
	Born    sample.Time
	Checked bool         // The edge knows whether its disk is an old one.
	Crashes sample.Spans `cbor:",omitempty"`
	// Stops is the log's, until it is checked. It has no stamp in those.
	Stops sample.Spans `cbor:",omitempty"`
}

func (k *Keeper) disk() disk {
	checked := k.checked.Load() // The check may change Born.
	d := disk{Checked: checked, Born: k.log.Born(), Crashes: k.log.Crashes()}
	if !checked {
		d.Stops = k.log.Stops()
	}
	return d
}

// isSure reports whether an edge's word on its disk can be taken. It may be given work before it has checked that against the ledger.
func (k *Keeper) isSure(table *route.Table, edge string, d disk) bool {
	if d.Checked {
		return true
	}
	var synced sample.Time
	k.Read(func(farm *state.State) { synced = sample.Time(farm.Audited[edge].Own) })
	return table.View.Edges[edge].Role != state.Down && !d.Stops.Meets(sample.Span{From: synced - 1, To: synced})
}

// doubt is how many copies of an entry may be out of reach or gone. An edge that had the only one counts twice.
type doubt struct {
	// away counts the logs that have not answered, and uncovered those of them that no census has made up for.
	away, uncovered int
	// begun is when each log was replaced or retired that no census has made up for. It took what came before.
	begun []sample.Time
	// left is when each of the uncovered ones went down, or sample.Forever if the ledger has not seen that.
	left []sample.Time
	// quorumAway is up to when those that have not answered were a quorum at work, or zero.
	quorumAway sample.Time
	// lostThrough and wholeAt are the census's.
	lostThrough, wholeAt sample.Time
	// unpaired is up to when a log's loss may be of the last copy: the other's disk has gone since, or there was none.
	unpaired sample.Time
	// unpairedDamage is the same for a loss by damage, which a census may have ruled out.
	unpairedDamage sample.Time
	// lone is when an edge that is away, or has a new disk, may have taken entries that found no second one.
	lone []Missing
}

// doubtOf takes the disks of the edges that have answered.
func doubtOf(table *route.Table, disks map[string]disk) doubt {
	census := &table.Census
	d := doubt{begun: retiredSince(table), lostThrough: census.LostThrough, wholeAt: census.WholeAt}
	for _, at := range table.Retired {
		d.unpaired = max(d.unpaired, at)
	}
	for edge, member := range table.View.Edges {
		if census.Covers(edge, member) {
			d.unpaired = max(d.unpaired, member.Since)
		}
	}
	_, soleStays := table.View.Edges[census.Sole]
	if census.Sole != "" && !soleStays {
		d.begun = append(d.begun, d.begun...)
	}
	var silent []sample.Time
	isOnly := len(table.View.Edges) == 1 && len(d.begun) == 0
	for edge, member := range table.View.Edges {
		weight := 1
		if isOnly || edge == census.Sole {
			weight = copies
		}
		disk, answered := disks[edge]
		if !answered {
			silent = append(silent, leftAt(member))
		}
		d.unpaired = max(d.unpaired, table.Since[edge], disk.Born)
		if weight == copies {
			d.unpaired = sample.Forever
		}
		switch {
		case !answered && census.Covers(edge, member):
			d.away += weight
		case !answered:
			d.away += weight
			d.uncovered += weight
			d.left = append(d.left, slices.Repeat([]sample.Time{leftAt(member)}, weight)...)
		case isNew(table, edge, disk):
			d.begun = append(d.begun, slices.Repeat([]sample.Time{disk.Born}, weight)...)
		}
	}
	if quorum := len(table.View.Edges)/2 + 1; len(silent) >= quorum {
		slices.Sort(silent)
		d.quorumAway = silent[len(silent)-quorum]
	}
	slices.Sort(d.begun)
	d.unpairedDamage = d.unpaired
	if d.unpaired <= census.MadeUp {
		d.unpairedDamage = min(d.unpaired, census.LoneThrough)
	}
	return d
}

func leftAt(member state.Member) sample.Time {
	const fastClock = 2 * sample.Second // A sample may be dated so long after its arrival.
	if member.Role != state.Down {
		return sample.Forever
	}
	return member.Since + fastClock
}

// isNew reports whether an edge's log has replaced another since the last census.
func isNew(table *route.Table, edge string, d disk) bool {
	return d.Born > table.Since[edge] && d.Born != table.Census.Born[edge]
}

// retiredSince returns the times of the retirements since the last census.
func retiredSince(table *route.Table) []sample.Time {
	return slices.DeleteFunc(slices.Clone(table.Retired), func(at sample.Time) bool { return at <= table.Census.Retired })
}

// Blind reports whether every copy of an entry may be on edges that are away.
func (d *doubt) Blind() bool { return d.away >= copies }

// BypassedThrough returns the time up to which an entry that went round its standby may be on none of the logs that have answered, or zero.
func (d *doubt) BypassedThrough() sample.Time { return d.quorumAway }

// LostThrough returns the time up to which every copy of an entry may be gone, whichever edges return, or zero.
func (d *doubt) LostThrough() sample.Time { return d.lostThrough }

// NoteLost takes a census's LostThrough from a source stage, which is given its routing before the keeper is.
func (d *doubt) NoteLost(through sample.Time) { d.lostThrough = max(d.lostThrough, through) }

// NoteWhole does the same for its WholeAt.
func (d *doubt) NoteWhole(at sample.Time) { d.wholeAt = max(d.wholeAt, at) }

// EndsValues reports whether a loss up to some time may have taken a change that is still in force.
func (d *doubt) EndsValues(through sample.Time) bool { return through != d.wholeAt }

// MayHaveLostThrough returns the time up to which every copy of an entry may be away, or gone with its disk.
func (d *doubt) MayHaveLostThrough() sample.Time {
	if d.Blind() {
		return sample.Forever
	}
	through := -sample.Forever
	if d.lostThrough != 0 {
		through = d.lostThrough
	}
	if needed := copies - d.uncovered; needed <= len(d.begun) {
		through = max(through, d.begun[len(d.begun)-needed])
	}
	return through
}

// MayLackChangesThrough is MayHaveLostThrough for report-on-change values, which nothing ever puts right but a report.
// It takes edges that the ledger has as down to have had nothing new since. If they have, they list it as late on their return.
func (d *doubt) MayLackChangesThrough() sample.Time {
	if !d.Blind() {
		return d.MayHaveLostThrough()
	}
	gone := slices.Concat(d.left, d.begun)
	if d.lostThrough != 0 {
		gone = append(gone, d.lostThrough, d.lostThrough)
	}
	if len(gone) < copies {
		return -sample.Forever
	}
	slices.Sort(gone)
	return gone[len(gone)-copies]
}

// nextCensus is for when every live edge has found all its entries on a second disk.
// It reports false if some may still be only on an edge that is down.
func nextCensus(p *poll) (state.Census, bool) {
	table, disks := p.table, p.disks
	d := doubtOf(table, disks)
	if d.uncovered > 0 && d.uncovered+len(d.begun) >= copies {
		return state.Census{}, false
	}
	next := state.Census{Epoch: table.View.Epoch, Born: map[string]sample.Time{}, Covered: map[string]sample.Time{}, LostThrough: d.lostThrough}
	next.LoneCrashes = table.Census.LoneCrashes
	if len(d.begun) >= copies {
		next.LostThrough = max(next.LostThrough, d.begun[len(d.begun)-copies])
	}
	next.MadeUp, next.LoneThrough = table.Census.MadeUp, table.Census.LoneThrough
	if p.basis.Mishaps == 0 && next.MadeUp < d.unpaired && d.unpaired < sample.Forever {
		next.MadeUp, next.LoneThrough = d.unpaired, max(next.LoneThrough, p.loneThrough)
	}
	for _, at := range table.Retired {
		next.Retired = max(next.Retired, at)
	}
	maps.Copy(next.Born, table.Census.Born)
	for edge, member := range table.View.Edges {
		if disk, answered := disks[edge]; answered {
			next.Born[edge] = disk.Born
		} else {
			next.Covered[edge] = member.Since
		}
		if isLone(table, edge) {
			next.LoneCrashes = addLoneCrashes(table, disks[edge].Crashes)
		}
		if len(table.View.Edges) == 1 {
			next.Sole = edge
		}
	}
	return next, true
}
