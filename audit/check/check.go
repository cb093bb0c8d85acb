// Package check judges a record against the twelve promises. Its arithmetic is written from
// docs/stages.md, and it shares no code with the engine.
//
// No story exhausts a budget or loses more than one disk, and every gateway's clock is right.
// So no fault excuses a wrong or missing answer here. Faults only extend time limits.
package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// Finding is one broken promise.
type Finding struct {
	Promise  int
	Sort     string // One of those in README.md.
	Protocol string // Of the turbine that it concerns, if any.
	Text     string
}

// Result is what a record shows. Its counts say how much was compared.
type Result struct {
	Findings []Finding

	Alerts, Predicted int
	Downloads         int
	RawSamples        int
	DerivedSamples    int
	TakenMessages     int
	Polls             int
	// Features counts what was compared of those, by name.
	Features map[string]int
}

// judge holds a record, and the indexes that the checks share.
type judge struct {
	*record.Record
	result Result

	kinds    map[string]record.Kind
	kindByID map[int]record.Kind
	rules    map[int]record.Rule
	gateways map[int]*record.Gateway
	devices  map[int]*device
	sent     map[sensor][]*sentSample

	alerts []*alert // All that anyone saw, in the order in which they did.
	byID   map[string]*alert
	// linked has the linked snapshots and recordings. byID has them too.
	linked []*alert
	// reported keeps one fault of an alert from filling the report.
	reported map[[2]string]bool
}

// alert is all that was shown of one alert.
type alert struct {
	record.Alert      // As headquarters listed it at the end or, failing that, as last shown.
	listed       bool // It is in that list.
	sightings    []record.Sighting
	downloads    []*record.Download
	// A linked snapshot has what the farm asked for, and the streams that it should have.
	asked *api.ByHand
	due   []api.Stream
}

// Record judges a record.
func Record(rec *record.Record) Result {
	j := newJudge(rec)
	j.checkIDs()
	j.checkSaved()
	j.checkDeadlines()
	j.checkDownloads()
	j.checkKept()
	j.checkAlerts()
	j.checkSilences()
	j.checkStandings()
	j.checkStorm()
	j.checkMarkers()
	j.checkShown()
	j.checkFeatures()
	j.checkEvents()
	j.checkSettings()
	slices.SortStableFunc(j.result.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Sort, b.Sort), cmp.Compare(a.Protocol, b.Protocol))
	})
	return j.result
}

func newJudge(rec *record.Record) *judge {
	j := &judge{
		Record: rec, kinds: map[string]record.Kind{}, kindByID: map[int]record.Kind{}, rules: map[int]record.Rule{},
		gateways: map[int]*record.Gateway{}, byID: map[string]*alert{}, reported: map[[2]string]bool{},
	}
	j.result.Features = map[string]int{}
	for _, k := range rec.Kinds {
		j.kinds[k.Name] = k
		j.kindByID[k.ID] = k
	}
	for _, r := range rec.Rules {
		j.rules[r.ID] = r
	}
	for _, g := range rec.Gateways {
		j.gateways[g.Turbine] = g
	}
	for _, s := range rec.Sightings {
		a := j.note(s.Alert)
		a.sightings = append(a.sightings, s)
	}
	for _, listed := range rec.Lists[0].Alerts {
		j.note(listed).listed = true
	}
	j.indexLinked()
	for _, d := range rec.Downloads {
		if a := j.byID[d.Alert]; a != nil {
			a.downloads = append(a.downloads, d)
		}
	}
	j.result.Alerts = len(j.alerts)
	j.indexSent()
	j.indexDevices()
	j.noteDueOfLinked()
	return j
}

func (j *judge) note(shown record.Alert) *alert {
	a := j.byID[shown.ID]
	if a == nil {
		a = &alert{}
		j.byID[shown.ID] = a
		j.alerts = append(j.alerts, a)
	}
	a.Alert = shown
	return a
}

// recorded lists all that have records.
func (j *judge) recorded() []*alert { return slices.Concat(j.alerts, j.linked) }

func (a *alert) time() record.Time { return record.Time(a.Time) }

// stands reports whether the alert is listed at the end, and not withdrawn.
func (a *alert) stands() bool { return a.listed && a.Standing != api.Withdrawn }

// first returns the earliest sighting that passes a test.
func (a *alert) first(test func(record.Sighting) bool) (record.Sighting, bool) {
	i := slices.IndexFunc(a.sightings, test)
	if i < 0 {
		return record.Sighting{}, false
	}
	return a.sightings[i], true
}

func atFarm(s record.Sighting) bool { return !record.IsHQ(s.Machine) }
func atHQ(s record.Sighting) bool   { return record.IsHQ(s.Machine) }

// find notes a finding about a turbine, or with zero about none.
func (j *judge) find(promise int, sort string, turbine int, format string, args ...any) {
	f := Finding{Promise: promise, Sort: sort, Protocol: j.protocol(turbine), Text: fmt.Sprintf(format, args...)}
	j.result.Findings = append(j.result.Findings, f)
}

// protocol is how a turbine's samples reach the farm. Turbine zero has none.
func (j *judge) protocol(turbine int) string {
	switch {
	case j.gateways[turbine] != nil:
		return j.gateways[turbine].Protocol
	case j.devices[turbine] != nil:
		return record.Modbus
	}
	return ""
}

// blame notes a finding about an alert, once for each sort.
func (j *judge) blame(promise int, sort string, a *alert, format string, args ...any) {
	key := [2]string{a.ID, sort}
	if j.reported[key] {
		return
	}
	j.reported[key] = true
	subject := j.subject(a.Rule, a.Key)
	if a.asked != nil {
		subject = fmt.Sprint(a.asked.What(), ", turbine ", a.Turbine)
	}
	j.find(promise, sort, a.Turbine, "alert %s (%s at %s): %s", a.ID, subject, j.clock(a.time()), fmt.Sprintf(format, args...))
}

// clock gives a time as seconds into the run.
func (j *judge) clock(t record.Time) string { return fmt.Sprintf("%.3f", (t - j.Start).Seconds()) }

func (j *judge) subject(rule int, key api.Key) string {
	words := fmt.Sprintf("rule %d %q", rule, j.rules[rule].Name)
	if key.Turbine != 0 {
		words += fmt.Sprint(", turbine ", key.Turbine)
	}
	if j.kindByID[key.Kind].Count > 1 && key.Sensor != 0 {
		words += fmt.Sprint(", sensor ", key.Sensor)
	}
	return words
}

func (j *judge) streamName(s api.Stream) string {
	if s.Step != 0 {
		return s.String()
	}
	return fmt.Sprintf("%s (%s)", s, j.kindByID[s.Kind].Name)
}
