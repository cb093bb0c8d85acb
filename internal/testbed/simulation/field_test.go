package simulation

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var oilIsHot = rule{"oil is hot", "read gearbox oil temp | rolling mean 10s | alert if above 95 | snapshot only power",
	sim.Event{Type: sim.Step, Kind: "gearbox oil temp", Value: 101, For: 20 * second}}

// fieldStory is a farm whose turbines all do the same, and send it by line protocol.
type fieldStory struct {
	edges  int
	taps   []tap
	hot    []sample.Time // The nacelle is hot for a second after each.
	hotOil []sample.Time
	faults []fault
	roams  bool
	// alerts is how many each turbine has.
	alerts int
}

// playField also wants every record complete, and its export to verify.
func playField(t *testing.T, story fieldStory) {
	s := small(whileTapped, tapIsHigh, oilIsHot)
	s.edges, s.turbines, s.sync, s.taps, s.faults = story.edges, 6, 2*time.Millisecond, story.taps, story.faults
	s.gateways = []habit{{protocol: line, components: append(slices.Clone(components), tapComponent), roams: story.roams}}
	for _, at := range story.hot {
		s.trip(whileTapped, 1, 0, at)
	}
	for _, at := range story.hotOil {
		s.trip(oilIsHot, 1, 0, at)
	}
	play(t, s, nil, func(r *run) {
		completeAlerts(story.alerts * s.turbines)(r)
		for _, a := range r.alerts {
			if problems := r.verify(client.SampleRequest{Alert: a.ID}); len(problems) > 0 {
				r.Errorf("%s doesn't verify: %v", r.describe(a), problems)
			}
		}
	})
}

// verify does what "windsnap verify" would with an export.
func (w *world) verify(request client.SampleRequest) (problems []string) {
	body, err := w.groups[0].api.Export(w.ctx, request, client.ExportOptions{Format: export.CSV})
	w.check(err)
	defer body.Close()
	data, err := io.ReadAll(body)
	w.check(err)
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	w.check(err)
	opened, err := export.OpenFS(files)
	w.check(err)
	verdict, err := opened.Verify(w.ctx)
	w.check(err)
	return verdict.Problems
}

// losing returns faults of some edges, which strike just after the samples of 40 s are sent.
func losing(kind faultKind, length sample.Time, machines ...int) (faults []fault) {
	for _, m := range machines {
		faults = append(faults, fault{kind: kind, at: 40*second + 30*milli, length: length, farm: 1, machine: m})
	}
	return faults
}

func TestReportOnChangeOutlastsBothCopies(t *testing.T) {
	// A change at 39.9 s is acknowledged just before the loss, one at 40 s is under way, and one at 41 s comes during it.
	for name, c := range map[string]struct {
		edges  int
		faults []fault
		closes []sample.Time
	}{
		"a blackout":                   {3, losing(powerOff, 10*second, 1, 2, 3), []sample.Time{39900 * milli, 40 * second, 41 * second}},
		"a blackout, and a disk wiped": {3, slices.Concat(losing(wipe, 10*second, 1), losing(powerOff, 10*second, 2, 3)), []sample.Time{41 * second}},
		"a blackout, and an old disk":  {3, slices.Concat(losing(oldDisk, 10*second, 2), losing(powerOff, 10*second, 1, 3)), []sample.Time{39900 * milli}},
		"two of five":                  {5, losing(kill, 8*second, 3, 5), []sample.Time{39900 * milli}},
		"three of five":                {5, losing(powerOff, 12*second, 2, 3, 4), []sample.Time{41 * second}},
	} {
		t.Run(name+": the gate stays open", func(t *testing.T) {
			hot := []sample.Time{10 * second, 30 * second, 65 * second}
			playField(t, fieldStory{
				edges: c.edges, faults: c.faults, taps: []tap{{0, 0}, {20 * second, 1}}, hot: hot,
				alerts: 2,
			})
		})
		for _, at := range c.closes {
			t.Run(fmt.Sprint(name, ": the gate closes at ", at.Seconds()), func(t *testing.T) {
				playField(t, fieldStory{
					edges: c.edges, faults: c.faults, taps: []tap{{0, 1}, {at, 0}, {62 * second, 3}, {64 * second, 1}},
					hot:    []sample.Time{20 * second, 46 * second, 58 * second, 66 * second},
					alerts: 3,
				})
			})
		}
	}
}

// The gateways drop what they read in a blackout, a change among it, and then report the value that stands.
// The old value must neither be restated meanwhile, nor open the gate afterwards.
func TestReportOnChangeIsNotRestoredOverAGatewaysLoss(t *testing.T) {
	s := small(whileTapped)
	s.faults, s.taps = losing(powerOff, 10*second, 1, 2, 3), []tap{{0, 1}, {44 * second, 0}, {100 * second, 1}}
	s.gateways = []habit{{protocol: line, components: append(slices.Clone(components), tapComponent)}}
	s.events = []sim.Event{{Type: sim.Silence, Farm: 1, At: 40 * second, For: 12 * second}}
	for _, at := range []sample.Time{20 * second, 65 * second, 105 * second} {
		s.trip(whileTapped, 1, 0, at)
	}
	play(t, s, nil, func(r *run) {
		standing(2 * s.turbines)(r)
		first, err := r.fetchAll(r.alerts[0])
		r.check(err)
		tap := api.Stream{Farm: 1, Key: api.Key{Turbine: first.Alert.Turbine, Kind: len(r.whole.Kinds) - 1, Sensor: 1}}
		if !first.listed(tap).Covers(sample.Span{From: r.origin + 44*second, To: window(first.Alert).To}) {
			r.Errorf("%s should list the tap as unknown from 44 s, and lacks %+v", r.describe(first.Alert), first.Missing)
		}
	})
}

// With no quorum, the two edges that are left number and hold the samples. The others then return
// with notes that are out of date, and with homes that don't know that they were replaced.
func TestFieldSamplesOfAFarmWithNoQuorum(t *testing.T) {
	for _, kind := range []faultKind{pause, isolate} {
		t.Run(string(kind), func(t *testing.T) {
			playField(t, fieldStory{
				edges: 5, faults: losing(kind, 14*second, 1, 3, 4), taps: []tap{{0, 1}, {50 * second, 0}, {70 * second, 3}, {71 * second, 1}},
				hot: []sample.Time{65 * second}, alerts: 1,
			})
		})
	}
}

// A home that is cut off still gets some of a roaming gateway's requests, and must not take the rest for lost.
func TestRoamingGatewayAndAHomeThatIsCutOff(t *testing.T) {
	playField(t, fieldStory{
		edges: 3, faults: losing(isolate, 14*second, 1), roams: true, taps: []tap{{0, 1}, {45 * second, 0}, {60 * second, 3}, {61 * second, 1}},
		hot: []sample.Time{58 * second}, alerts: 1,
	})
}

// These pairs hold both copies of some turbines' oil temperatures. The dead pair leaves out the edge that took those samples,
// which offers them again.
func TestRollingStepOutlastsBothHolders(t *testing.T) {
	for name, faults := range map[string][]fault{"paused": losing(pause, 12*second, 3, 4), "dead": losing(powerOff, never, 1, 3)} {
		t.Run(name, func(t *testing.T) {
			playField(t, fieldStory{edges: 5, faults: faults, taps: []tap{{0, 1}}, hotOil: []sample.Time{40 * second}, alerts: 1})
		})
	}
}

// They are back before any view has both of them down.
func TestATakerOffersWhatBothHoldersHaveComeBackWithout(t *testing.T) {
	faults := losing(wipe, 10*milli, 1, 3)
	playField(t, fieldStory{edges: 5, faults: faults, taps: []tap{{0, 1}}, hotOil: []sample.Time{38 * second}, alerts: 1})
}

// A switch has a gateway of its own, so nothing shows that its changes are missing. Edges 1 and 2 hold them.
// One comes back without them while another edge is out of reach.
func TestSwitchOnALostDiskWhileAnEdgeIsAway(t *testing.T) {
	for _, c := range []struct {
		loss       faultKind
		lost, away int
	}{{oldDisk, 1, 2}, {wipe, 2, 1}, {oldDisk, 1, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := small(tapIsHigh, savesSwitch)
			s.edges, s.turbines = 5, 1
			s.gateways = []habit{{protocol: batch, components: components}, {protocol: line, components: []string{tapComponent}, roams: true}}
			s.taps = []tap{{-minute, 1}}
			for i := range s.edges { // Each edge takes one, so one has no spare copy.
				s.taps = append(s.taps, tap{10*second + sample.Time(i)*100*milli, float64(3 + i)})
			}
			s.taps = append(s.taps, tap{12 * second, 2})
			s.add(fault{kind: mute, at: 13 * second, length: 20 * second, farm: 1, machine: c.away})
			s.add(fault{kind: c.loss, at: 16 * second, length: second, farm: 1, machine: c.lost})
			s.trip(savesSwitch, 1, 1, 22*second)
			play(t, s, nil, completeAlerts(2))
		})
	}
}

// Edge 3 has stood in for a while, and so has the gate's old value. Both holders of the new one then go away.
func TestStandInRecordsNoOldValue(t *testing.T) {
	for name, followed := range map[string]bool{"on a gateway of its own": false, "with periodic sensors": true} {
		t.Run(name, func(t *testing.T) {
			s := small(whileTapped, savesSwitch)
			s.edges, s.turbines, s.taps = 5, 1, []tap{{-minute, 1}, {30 * second, 0}}
			s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...)}}
			if !followed {
				s.split(tapComponent)
			}
			s.add(fault{kind: kill, at: 5 * second, length: 10 * second, farm: 1, machine: 1})
			for _, holder := range []int{1, 2} {
				s.add(fault{kind: kill, at: 80 * second, length: 90 * second, farm: 1, machine: holder})
			}
			s.trip(whileTapped, 1, 1, 120*second)
			s.trip(savesSwitch, 1, 1, 125*second)
			play(t, s, nil, completeAlerts(1))
		})
	}
}

// The holders die one just after the other. So edge 3 is the standby for a moment, and is never given the gate's new value.
func TestStandbyOfAMomentVouchesForNoOldValue(t *testing.T) {
	s := small(whileTapped, savesSwitch)
	s.edges, s.turbines, s.taps = 5, 1, []tap{{-minute, 1}, {30 * second, 0}}
	s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...)}}
	s.add(fault{kind: kill, at: 5 * second, length: 10 * second, farm: 1, machine: 1})
	s.add(fault{kind: kill, at: 80 * second, length: 110 * second, farm: 1, machine: 1})
	s.add(fault{kind: kill, at: 80*second + 300*milli, length: 110 * second, farm: 1, machine: 2})
	s.trip(whileTapped, 1, 1, 140*second)
	s.trip(savesSwitch, 1, 1, 145*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		for _, alert := range r.listed {
			if alert.Standing == api.Withdrawn && r.feeds.alerts[alert.ID].vouched {
				r.Errorf("%s was confirmed on the gate's old value", alert.ID)
			}
		}
	})
}
