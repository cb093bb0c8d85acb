package source

import (
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// lately is how long ago a sensor may have sent, and still count as sending.
const lately = 15 * sample.Second

// recountAfter is how long a count stands if some of its group's sensors have no value.
const recountAfter = 2 * sample.Second

// valued is how many of a report-on-change group's sensors have lately had a value, and until when that count stands.
type valued struct {
	count int
	until sample.Time
}

// alike is some of a turbine's periodic groups that are counted over the same time.
type alike struct {
	turbine int
	reach   sample.Time
}

// reachOf is lately, or longer for a slow sensor.
func reachOf(shape series.Shape) sample.Time { return max(lately, missedSamples*shape.Period) }

// Sensors counts the sensors whose source stages are on this edge, and those of them that are sending.
// A report-on-change sensor counts while its value holds, unless periodic sensors show that all has fallen silent.
func (s *Stages) Sensors() (seen, due int) {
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
	return seen + s.holding(uncounted), due
}

func kindsOf(shapes []series.Shape) (kinds sample.Kinds) {
	for _, shape := range shapes {
		kinds = kinds.Or(sample.KindsOf(shape.Kind))
	}
	return kinds
}

// holding counts the report-on-change sensors of which rules have lately had a value.
func (s *Stages) holding(channels []*channel) (total int) {
	for _, c := range channels {
		c.lock()
		before, all, now := c.valued.count, c.shape.Present().Sensors, sample.Now()
		c.unlock()
		count, since := 0, now
		if before == all { // Values are restated each second, so two seconds show that they all still hold.
			count, since = c.held(sample.Span{From: now - 2*column.RestateEvery, To: now})
		}
		if count < all {
			count, since = c.held(sample.Span{From: now - lately, To: now})
		}
		until := since + lately
		if count < all {
			until = min(until, now+recountAfter)
		}
		c.lock()
		c.valued = valued{count, until}
		c.unlock()
		total += count
	}
	return total
}

// held counts a report-on-change group's sensors that have a value in a span. Each has one at since, or later.
func (c *channel) held(span sample.Span) (count int, since sample.Time) {
	entries := c.Keeper.Local(log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: span}).Entries
	held, since := series.Held(entries, c.shape.Present(), span)
	return len(slices.DeleteFunc(held, func(has bool) bool { return !has })), since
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
