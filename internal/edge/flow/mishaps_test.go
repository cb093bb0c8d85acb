package flow

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mishaps lists those that cost no sample for good.
func (c *chance) mishaps() []func(now sample.Time) {
	return []func(sample.Time){
		c.cutGatewayOff, c.cutGatewayOff, c.dropSamples, c.hideSamples, c.fillAHole, c.fillAHole, c.fillAHole, c.sendLateFault,
		c.restartEdges, c.cutPower, c.moveWork, c.changeFaults, c.clearByHand, c.editLimit, c.showFalseAlert,
	}
}

func (c *chance) holesOf(turbine int) []series.Hole {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.holes[turbine])
}

// addHole leaves the holes that are there as they are.
func (c *chance) addHole(hole series.Hole) {
	turbine := c.turbine()
	holes := c.holesOf(turbine)
	if slices.ContainsFunc(holes, func(h series.Hole) bool { return !h.Span.Clip(hole.Span).Empty() }) {
		return
	}
	holes = append(holes, hole)
	slices.SortFunc(holes, func(a, b series.Hole) int { return int(a.Span.From - b.Span.From) })
	c.lack(turbine, holes...)
	c.note("turbine %d lacks %s: %s, open %v", turbine, c.tell(hole.Span), hole.Reason, hole.Open)
}

func (c *chance) soon(now sample.Time) sample.Span { return c.span(now+1, now+1+c.upTo(50)) }

func (c *chance) cutGatewayOff(now sample.Time) {
	c.addHole(series.Hole{Span: c.soon(now), Reason: records.SourceSilent, Open: true})
}

func (c *chance) dropSamples(now sample.Time) {
	c.addHole(series.Hole{Span: c.span(now+1, now+1+c.upTo(20)), Reason: records.SourceDropped})
}

// hideSamples puts a span on edges that are away. The front may have read it before they left.
func (c *chance) hideSamples(now sample.Time) {
	c.addHole(series.Hole{Span: c.soon(max(0, now-pick(c, 0, c.upTo(60)))), Reason: records.CopiesLost, Open: true})
}

func (c *chance) fillAHole(sample.Time) {
	c.fill(c.turbine(), pick(c, 0, c.upTo(10)*second))
}

// fill brings the samples of an open hole, but for those of its first while. It reports whether there was one.
func (c *chance) fill(turbine int, left sample.Time) bool {
	holes := c.holesOf(turbine)
	var open []int
	for i, hole := range holes {
		if hole.Open {
			open = append(open, i)
		}
	}
	if len(open) == 0 {
		return false
	}
	i := pick(c, open...)
	filled := holes[i]
	filled.Span.From = min(filled.Span.From+left, filled.Span.To)
	holes[i].Span.To = filled.Span.From
	c.lack(turbine, slices.DeleteFunc(holes, func(h series.Hole) bool { return h.Span.Empty() })...)
	c.note("turbine %d gets %s", turbine, c.tell(filled.Span))
	if filled.Reason != records.CopiesLost {
		c.report(turbine, filled.Span)
		return true
	}
	// Those were in their logs in time, so nothing is listed. Their edges' return makes a new view.
	var view *state.ViewChange
	c.Read(func(s *state.State) { view = edgetest.NextView(s, "a", s.View.Edges["a"]) })
	c.Apply(state.Command{View: view})
	return true
}

func (c *chance) sendLateFault(now sample.Time) {
	turbine, from := c.turbine(), max(0, now-c.upTo(80))
	c.heatUp(turbine, from, from+1)
	c.report(turbine, c.span(from, from+1))
	c.unforeseen = append(c.unforeseen, surprise{turbine, c.at(from) + period, sample.Now()})
	c.note("turbine %d turns out to have been hot at %d s", turbine, from)
}

// report has a span listed as late, once there is a quorum.
func (c *chance) report(turbine int, span sample.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	span.To = min(span.To, c.through)
	c.unlisted = append(c.unlisted, state.Late{Turbine: turbine, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: span})
}

// catchUpLedger commits what has waited for a quorum: some commands that timed out, late spans and notices.
func (c *chance) catchUpLedger() {
	if !c.Led() {
		return
	}
	c.mu.Lock()
	proposed, late, shown := c.proposed, c.unlisted, c.shown
	c.proposed, c.shown = nil, nil
	c.mu.Unlock()
	for _, command := range proposed[:c.IntN(len(proposed)+1)] {
		c.Apply(command)
	}
	c.Apply(state.Command{Report: &state.Report{Late: late}, Notices: shown})
	c.mu.Lock()
	c.unlisted = nil
	c.mu.Unlock()
}

func (c *chance) restartEdges(sample.Time) {
	c.stop()
	c.note("the edges restart")
	c.startAfresh()
}

func (c *chance) startAfresh() {
	c.mu.Lock()
	c.proposed = nil // The ledger takes nothing from an edge's earlier process.
	c.mu.Unlock()
	c.start()
}

// cutPower loses the samples that were not yet on two disks. They never were.
func (c *chance) cutPower(now sample.Time) {
	c.stop()
	c.mu.Lock()
	unsafe := sample.Span{From: max(c.secured, c.t0), To: c.through}
	for turbine, heat := range c.heat {
		c.heat[turbine] = heat.Minus(sample.Spans{unsafe})
	}
	c.mu.Unlock()
	c.note("the power goes, and with it the heat in %s", c.tell(unsafe))
	c.runUntil(min(eventful, now+pick(c, sample.Time(1), 10, 70)))
	c.startAfresh()
}

// moveWork takes an edge out of the view, or brings the one that is out back.
func (c *chance) moveWork(sample.Time) {
	if !c.Led() {
		return
	}
	var change *state.ViewChange
	c.Read(func(s *state.State) {
		change = edgetest.NextView(s, pick(c, c.edges...), state.Member{Role: state.Down})
		for _, edge := range s.View.With(state.Down) {
			back := edgetest.Live(edge)
			back.Since = sample.Now()
			change = edgetest.NextView(s, edge, back)
		}
	})
	c.Apply(state.Command{View: change})
	c.note("a is %s, and b is %s", change.Edges["a"].Role, change.Edges["b"].Role)
}

// showFalseAlert is the work of an edge that was cut off from the rest.
func (c *chance) showFalseAlert(now sample.Time) {
	alerts := c.alerts()
	if len(alerts) == 0 {
		return
	}
	found := pick(c, alerts...).Finding()
	found.Time, found.Ended, found.Without = c.at(max(0, now-c.upTo(60)))+period, 0, nil
	c.Show([]state.Notice{{Finding: found, Alert: found.Alert(1, &records.Rule{ID: 1}, 0)}})
	c.note("an alert of turbine %d at %v s is shown", found.Key.Turbine, (found.Time - c.t0).Seconds())
}

func (c *chance) changeFaults(sample.Time) {
	rare := func() bool { return c.IntN(5) == 0 }
	lag := pick(c, 0, 0, 30*time.Millisecond, time.Duration(slowestCall))
	c.inject(faults{noPushes: rare(), noFetches: rare(), oneDisk: rare(), noQuorum: rare(), lag: lag})
	c.note("the faults are %+v", c.current())
}

func (c *chance) clearByHand(sample.Time) {
	active := slices.DeleteFunc(c.alerts(), func(a *state.Alert) bool { return a.Cleared != 0 })
	if len(active) == 0 || !c.Led() {
		return
	}
	alert, ago := pick(c, active...), pick(c, 0, 0, c.upTo(10)*second)
	c.Apply(state.Command{Actions: []records.Action{{Alert: alert.ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now() - ago}}}})
	c.note("the alert at %v s is cleared, as of %v s ago", (alert.Time - c.t0).Seconds(), ago.Seconds())
}

func (c *chance) editLimit(sample.Time) {
	if !c.Led() || c.IntN(2) == 0 {
		return
	}
	c.SetRule(strings.Replace(c.rule, "above 70", fmt.Sprint("above ", 70+c.IntN(3)), 1))
	c.note("the rule is edited")
}

// loseSamples has a budget run out for a span that has passed, and the farm judge some of it again.
func (c *chance) loseSamples(now sample.Time) {
	from := max(0, now-c.upTo(80))
	lost := c.span(from, min(now, from+c.upTo(40)))
	c.addHole(series.Hole{Span: lost, Reason: records.HoldFull})
	c.report(c.turbine(), c.span(max(0, from-c.upTo(20)), from+1))
}
