package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Never stands for an infinite time, for which JSON has no number.
const Never = 1e9

// allLone is the headline of a run that sets some lone alerts apart. It has those too, each from its true start.
const allLone story.Class = "all_lone"

// Figures are a run's results. docs/testbed.md and the package's comment define each.
type Figures struct {
	Scenario   string `json:"scenario"`
	Seed       uint64 `json:"seed"`
	Small      bool   `json:"small"`
	Turbines   int    `json:"turbines"` // In the largest farm.
	Farms      int    `json:"farms"`
	Violations int    `json:"violations"`
	// Late counts the violations that are only late alerts, which an overloaded machine causes too.
	Late int `json:"late_alerts"`
	// Lost counts the acknowledged samples that a snapshot ended without.
	Lost int64 `json:"acknowledged_samples_lost"`

	Alerts        int     `json:"alerts"`
	Snapshots     int     `json:"snapshots"`
	CompleteShare float64 `json:"complete_share"`
	// LeftOpen is set if the run waited only for lone pictures. It counts the others that were not complete.
	UntilLone bool `json:"until_lone,omitempty"`
	LeftOpen  *int `json:"pictures_left_open,omitempty"`
	// Times are those of the Headline: all lone alerts or, if there are none, one class.
	Headline story.Class `json:"headline_class"`
	Times
	Classes map[story.Class]*ClassFigures `json:"classes"`
	// AllLone has the lone alerts together, if some are set apart as live or held.
	AllLone *ClassFigures `json:"all_lone,omitempty"`
	// These two are over all classes.
	SlowestPicture float64    `json:"slowest_picture_s"`
	SlowestAtHQ    float64    `json:"slowest_hq_alert_s"`
	AddRules       float64    `json:"add_rules_s"`
	ClockSpread    [2]float64 `json:"clock_spread_s,omitzero"`

	SamplesSaved int64 `json:"samples_saved"`
	LinkFigures
	MachineFigures
	RecoveryFigures
	ReturnFigures

	// These are of a story's readers, and of all their loads of the alert list.
	ListLoads  int     `json:"list_loads,omitempty"`
	ListFailed int     `json:"list_loads_failed,omitempty"`
	ListP99    float64 `json:"list_load_p99_s,omitempty"`
}

// Times sum up some alerts, in seconds.
type Times struct {
	PictureP50 float64 `json:"picture_p50_s"`
	PictureP99 float64 `json:"picture_p99_s"`
	PictureMax float64 `json:"picture_max_s"`
	LatencyP50 float64 `json:"alert_latency_p50_s"`
	LatencyP99 float64 `json:"alert_latency_p99_s"`
	LatencyMax float64 `json:"alert_latency_max_s"`
	AtHQP50    float64 `json:"hq_alert_latency_p50_s"`
	AtHQP99    float64 `json:"hq_alert_latency_p99_s"`
	AtHQMax    float64 `json:"hq_alert_latency_max_s"`
}

// ClassFigures are the results of one class of alerts.
type ClassFigures struct {
	Alerts        int     `json:"alerts"`
	Snapshots     int     `json:"snapshots"`
	CompleteShare float64 `json:"complete_share"`
	PartialFirst  int     `json:"partial_first"` // Alerts that were partial before they were complete.
	Times
	// PictureBytes is the median picture's size on its busiest link. CopyFloor is the time
	// to send that after the window closes, and Floor if sending starts at the alert.
	PictureBytes float64 `json:"picture_bytes"`
	Floor        float64 `json:"floor_s"`
	CopyFloor    float64 `json:"copy_floor_s"`
}

// Figures works out the results from the record, and from the files of generators and
// hosts that are in the cluster's folder.
func (r *Run) Figures() (*Figures, error) {
	readings, err := r.Layout.Readings()
	if err != nil {
		return nil, err
	}
	if err := readGeneratorLogs(r.Record, r.Layout); err != nil {
		return nil, err
	}
	return r.figuresOf(readings)
}

func (r *Run) figuresOf(readings []launch.Reading) (*Figures, error) {
	rec, s := r.Record, r.Record.Story
	model, err := rec.Model()
	if err != nil {
		return nil, err
	}
	alerts := rec.Alerts()
	f := &Figures{
		Scenario: s.Name, Seed: s.Seed, Small: s.Small, Farms: s.Farms, Turbines: s.Turbines, Violations: len(rec.Violations),
		Headline: s.Rules[0].Class, Classes: map[story.Class]*ClassFigures{},
	}
	for _, v := range rec.Violations {
		if v.Promise == promise.AlertingComesFirst {
			f.Late++
		}
	}
	f.Lost = rec.LostSamples
	f.addListLoads(rec.Loads)
	var saved []api.Part
	for _, parts := range rec.Snapshots {
		saved = append(saved, parts...)
	}
	for _, n := range samplesByFarm(model.Catalog(), saved) {
		f.SamplesSaved += int64(n)
	}
	f.LinkFigures = linkFigures(rec, r.Layout, readings, alerts, f.SamplesSaved)
	f.MachineFigures = machineFigures(rec, r.Layout, readings)
	f.RecoveryFigures = recoveryFigures(rec, model, alerts)
	f.RationUsed, f.CalmAgain = rationUsed(rec, readings), calmAgain(rec, r.Layout, readings)
	if f.CaughtUp == Never { // Edges that take no input may use little.
		f.CalmAgain = Never
	}
	f.ReturnFigures = returnFigures(rec, r.Layout, alerts)
	if len(rec.Rules) > 0 {
		f.AddRules = round(rec.Rules[0].InForce.Sub(rec.Rules[0].Added).Seconds()) // All that come before the story come into force together.
	}
	f.ClockSpread = clockSpread(rec.HostClocks)

	apart, err := promise.SetApart(rec, edgesByFieldAddress(r.Layout))
	if err != nil {
		return nil, err
	}
	usual := starts{sent: sendTimes(rec, model)}
	all := classFigures(alerts, usual)
	f.Alerts, f.Snapshots, f.CompleteShare = all.Alerts, all.Snapshots, all.CompleteShare
	f.SlowestPicture, f.SlowestAtHQ = all.PictureMax, all.AtHQMax
	byClass := map[story.Class][]*record.Alert{}
	for _, a := range alerts {
		class := cmp.Or(apart[a.ID].Class, a.Class)
		byClass[class] = append(byClass[class], a)
	}
	if len(apart) > 0 {
		f.AllLone = r.withFloors(f, model, slices.Concat(byClass[story.Single], byClass[story.Live], byClass[story.Held]), usual)
	}
	for class, members := range byClass {
		f.Classes[class] = r.withFloors(f, model, members, starts{usual.sent, apart})
	}
	if byClass[story.Single] != nil {
		f.Headline = story.Single
	}
	f.Times = classFigures(byClass[f.Headline], usual).Times
	if f.AllLone != nil {
		f.Headline, f.Times = allLone, f.AllLone.Times
	}
	if f.UntilLone = rec.UntilLone; f.UntilLone {
		f.LeftOpen = new(leftOpen(rec, alerts))
	}
	return f, nil
}

func leftOpen(rec *record.Run, alerts []*record.Alert) (count int) {
	for _, a := range alerts {
		if !rec.Awaits(a) && a.Complete.IsZero() {
			count++
		}
	}
	return count
}

// withFloors gives a class's figures, once f has the link's.
func (r *Run) withFloors(f *Figures, model *sim.Model, members []*record.Alert, from starts) *ClassFigures {
	rec := r.Record
	c := classFigures(members, from)
	c.PictureBytes = math.Round(medianSamples(rec, model.Catalog(), members) * f.BitsPerSample / 8)
	for farm := 1; farm <= rec.Story.Farms; farm++ { // Where links differ, the floors are those of the worst.
		sending, delay := 8*c.PictureBytes/lineRate(rec, r.Layout, farm, storySpan(rec)), oneWay(r.Layout, farm).Seconds()
		c.Floor, c.CopyFloor = max(c.Floor, round(max(0, sending-plan.After.Seconds())+delay)), max(c.CopyFloor, round(sending+delay))
	}
	return c
}

func (f *Figures) addListLoads(loads []record.ListLoad) {
	if len(loads) == 0 {
		return
	}
	var seconds []float64
	for _, load := range loads {
		seconds = append(seconds, load.Seconds)
		if load.Failed {
			f.ListFailed++
		}
	}
	f.ListLoads = len(loads)
	_, f.ListP99, _ = spread(seconds)
}

func edgesByFieldAddress(l *launch.Layout) map[string]string {
	names := map[string]string{}
	for _, n := range l.Find(launch.Edge, 0) {
		names[n.Influx.Dial], names[n.MQTT.Dial] = n.Name, n.Name
	}
	return names
}

// starts says from when the times of alerts count. A held one's count from its gateway's leaving.
type starts struct {
	sent  func(*record.Alert) time.Time
	apart map[string]promise.Apart
}

func (s starts) ofAlert(a *record.Alert) time.Time {
	return cmp.Or(s.apart[a.ID].AlertFreed, s.sent(a))
}

func (s starts) ofPicture(a *record.Alert) time.Time {
	return cmp.Or(s.apart[a.ID].PictureFreed, windowEnd(a))
}

func classFigures(alerts []*record.Alert, from starts) *ClassFigures {
	c := &ClassFigures{Alerts: len(alerts)}
	var pictures, atFarm, atHQ []float64
	snapshots, complete := map[string]bool{}, 0
	for _, a := range alerts {
		pictures = append(pictures, since(from.ofPicture(a), a.Complete))
		atFarm, atHQ = append(atFarm, since(from.ofAlert(a), a.AtFarm)), append(atHQ, since(from.ofAlert(a), a.AtHQ))
		if a.Snapshot != "" {
			snapshots[a.Snapshot] = true
		}
		if !a.Complete.IsZero() {
			complete++
			if !a.Partial.IsZero() {
				c.PartialFirst++
			}
		}
	}
	c.Snapshots, c.CompleteShare = len(snapshots), float64(complete)/float64(max(1, len(alerts)))
	c.PictureP50, c.PictureP99, c.PictureMax = spread(pictures)
	c.LatencyP50, c.LatencyP99, c.LatencyMax = spread(atFarm)
	c.AtHQP50, c.AtHQP99, c.AtHQMax = spread(atHQ)
	return c
}

// since returns the seconds until something that may never have happened.
func since(from, to time.Time) float64 {
	if to.IsZero() {
		return Never
	}
	return to.Sub(from).Seconds()
}

func windowEnd(a *record.Alert) time.Time { return a.Time.UTC().Add(time.Duration(plan.After)) }

// spread gives the median, the 99th percentile and the maximum, by nearest rank.
func spread(values []float64) (p50, p99, most float64) {
	if len(values) == 0 {
		return Never, Never, Never
	}
	slices.Sort(values)
	rank := func(percent int) float64 { return round(values[(len(values)*percent+99)/100-1]) }
	return rank(50), rank(99), rank(100)
}

func round(v float64) float64 { return math.Round(v*1e4) / 1e4 }

// sendTimes returns when the batch with an alert's triggering sample was sent. Without a
// generator's word for it, that is when the batch was due, which is no later.
func sendTimes(rec *record.Run, model *sim.Model) func(*record.Alert) time.Time {
	type batch struct {
		farm, turbine int
		end           sample.Time
	}
	logged := map[batch]time.Time{}
	for _, log := range rec.Generators {
		for _, line := range log {
			if line.Type == sim.Sent {
				logged[batch{line.Farm, line.Turbine, sample.At(line.Through)}] = line.At
			}
		}
	}
	return func(a *record.Alert) time.Time {
		turbine := model.Turbine(a.Farm, a.Turbine)
		if turbine == nil {
			return a.Time.UTC()
		}
		end := turbine.BatchEnd(sample.Time(a.Time))
		if at, ok := logged[batch{a.Farm, a.Turbine, end}]; ok {
			return at
		}
		return end.UTC()
	}
}

// medianSamples returns the median, over some alerts' pictures, of the samples from the farm that gives most.
func medianSamples(rec *record.Run, cat *catalog.Catalog, alerts []*record.Alert) float64 {
	wanted := map[string]bool{}
	for _, a := range alerts {
		wanted[a.ID] = true
	}
	var sizes []float64
	for _, p := range rec.Pictures {
		if wanted[p.Alert.ID] {
			var most float64
			for _, n := range samplesByFarm(cat, p.Raw) {
				most = max(most, n)
			}
			sizes = append(sizes, most)
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	median, _, _ := spread(sizes)
	return median
}

// samplesByFarm counts the samples that are due in the union of some parts.
func samplesByFarm(cat *catalog.Catalog, parts []api.Part) map[int]float64 {
	spans := map[[3]int]sample.Spans{}
	for _, p := range parts {
		for _, turbine := range p.Turbines {
			for _, kind := range p.Kinds {
				if !cat.Has(cat.Farm(p.Farm).Turbine(turbine), sample.KindID(kind)) {
					continue // It is another model's.
				}
				group := [3]int{p.Farm, turbine, kind}
				spans[group] = spans[group].Add(sample.Span{From: sample.Time(p.After), To: sample.Time(p.Through)})
			}
		}
	}
	counts := map[int]float64{}
	for group, set := range spans {
		kind := &cat.Kinds[group[2]]
		if kind.OnChange {
			continue // Its few changes are not worth counting.
		}
		counts[group[0]] += set.Len().Seconds() * float64(kind.Count) * cat.Hz(cat.Farm(group[0]).Turbine(group[1]), kind.ID)
	}
	return counts
}
