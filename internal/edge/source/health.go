package source

import (
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// lately is how long ago a sensor may have sent, and still count as sending.
const lately = 15 * sample.Second

// alike is some of a turbine's periodic groups that are counted over the same time.
type alike struct {
	turbine int
	reach   sample.Time
}

// reachOf is lately, or longer for a slow sensor.
func reachOf(shape series.Shape) sample.Time { return max(lately, missedSamples*shape.Period) }

// Sensors counts the sensors whose source stages are on this edge, and those of them that are sending.
// A report-on-change sensor counts while its value holds, unless periodic sensors show that all has fallen silent.
func (s *Stages) Sensors() (seen, due int) { return s.counted.get(s.countSensors) }

// lastCount is that of Sensors. On an edge that is behind, a count reads the log for seconds, while every edge goes on asking.
// So a slow one stands for those who have waited for it, and for a while longer.
type lastCount struct {
	counting    chan struct{} // Full while somebody uses the rest.
	seen, due   int
	standsUntil time.Time
}

func (c *lastCount) get(count func() (seen, due int)) (seen, due int) {
	const slow = 100 * time.Millisecond
	asked := time.Now()
	c.counting <- struct{}{}
	defer func() { <-c.counting }()
	if began := time.Now(); !asked.Before(c.standsUntil) {
		if c.seen, c.due = count(); time.Since(began) > slow {
			c.standsUntil = time.Now().Add(min(4*time.Since(began), time.Duration(lately)))
		}
	}
	return c.seen, c.due
}

func (s *Stages) countSensors() (seen, due int) {
	now, hasPeriodic := time.Now(), false
	shapes, overdue := map[alike][]series.Shape{}, map[sample.Group][]int{}
	var uncounted []*channel
	for l := range s.each {
		for _, c := range l.all {
			if !c.isInCatalog() {
				continue
			}
			due += c.shape.Present().Sensors
			hasPeriodic = hasPeriodic || !c.shape.OnChange
			switch reach := reachOf(c.shape); {
			case c.shape.OnChange && sample.At(now) < c.valued.until:
				seen += c.valued.count
			case c.shape.OnChange:
				uncounted = append(uncounted, c)
			case c.hasStopped(now):
			case now.Sub(c.began) > time.Duration(reach):
				seen += c.roll.present
			default: // Only the log has what came before its lane did.
				key := alike{c.group.Turbine, reach}
				shapes[key], overdue[c.group] = append(shapes[key], c.shape.Present()), c.roll.overdue
			}
		}
	}
	if hasPeriodic && s.allSilent(now) {
		return 0, due
	}
	for key, list := range shapes {
		seen += s.sending(key.turbine, list, key.reach, overdue)
	}
	for _, c := range uncounted {
		seen += c.countValued()
	}
	return seen, due
}

func kindsOf(shapes []series.Shape) (kinds sample.Kinds) {
	for _, shape := range shapes {
		kinds = kinds.Or(sample.KindsOf(shape.Kind))
	}
	return kinds
}

func (c *channel) isInCatalog() bool {
	turbine := c.table.Catalog.Farm(c.table.Farm).Turbine(c.turbine)
	return turbine != nil && c.table.Catalog.Has(turbine, c.group.Kind)
}

// sending counts the periodic sensors that have a value, in the groups of which something has arrived within some time.
// It leaves out those that are overdue.
func (s *Stages) sending(turbine int, shapes []series.Shape, reach sample.Time, overdue map[sample.Group][]int) (count int) {
	censuses := map[sample.KindID]*series.Census{}
	for _, shape := range shapes {
		censuses[shape.Kind] = series.NewCensus(shape)
	}
	since := sample.Now() - reach
	kinds := kindsOf(shapes)
	query := log.Query{Turbine: turbine, Kinds: kinds, Span: sample.Span{From: since, To: sample.Forever}, Arrived: true}
	var alive sample.Kinds
	entries := s.Keeper.Local(query).Entries
	for i := len(entries) - 1; i >= 0; i-- { // Most sensors show in the last entry.
		e := &entries[i]
		if e.Arrived > since && !e.Kinds.Within(alive) {
			alive = alive.Or(e.Kinds)
		}
		if !e.Kinds.Meets(kinds) {
			continue
		}
		for kind, section := range e.Sections() {
			if !kinds.Has(kind) {
				continue
			}
			censuses[kind].Add(e, section)
			if censuses[kind].Full() {
				kinds = kinds.Minus(sample.KindsOf(kind))
			}
		}
	}
	for kind, census := range censuses {
		if !alive.Has(kind) {
			continue
		}
		count += census.Count()
		for _, sensor := range overdue[sample.Group{Turbine: turbine, Kind: kind}] {
			if census.Has(sensor) {
				count--
			}
		}
	}
	return count
}

// Problems names, in plain words, the sources that are steadily late by their own doing.
func (s *Stages) Problems() (problems []string) {
	const steadilyLate = 15 * sample.Second
	unread := s.Backlogs.Unread()
	for l := range s.each {
		var lag sample.Time
		var kind string
		for _, c := range l.fed {
			if c.feed.Lateness() > lag {
				lag, kind = c.feed.Lateness(), l.table.Catalog.Kinds[c.group.Kind].Name
			}
		}
		if _, isFarms := unread[l.turbine]; lag >= steadilyLate && !isFarms {
			problems = append(problems, fmt.Sprintf(
				"Turbine %s: %s keeps arriving %.0f s after its time, so its alerts are that late. Its gateway is behind, or its clock is slow.",
				l.table.Catalog.TurbineLabel(l.table.Farm, l.turbine), kind, lag.Seconds()))
		}
	}
	return problems
}

// RecorderBytes returns the memory that recorded windows take.
func (s *Stages) RecorderBytes() int64 { return int64(s.recorder.Trim(sample.Now())) }
