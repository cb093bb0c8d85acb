package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of trends: every machine ends up with what an offline calculation over the gateways' samples gives.

const (
	tenMinutes = 10 * minute
	// periodEnds is when a period ends in these stories, from the origin.
	periodEnds = 30 * second
)

var trendSeeds = flag.String("trend-seeds", "88000001-88000002", "the range of seeds whose trends are checked")

func TestTrendsOfDrawnScripts(t *testing.T) {
	var first, last uint64
	if _, err := fmt.Sscanf(*trendSeeds, "%d-%d", &first, &last); err != nil {
		t.Fatal(err)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playTrends(t, draw(seed, must.Get(parseKinds(*kinds)))) })
	}
}

// playTrends plays a script that begins just before a period's end, and checks that period's trends.
func playTrends(t *testing.T, s *script) { playTrendsUntil(t, s, periodEnds) }

func playTrendsUntil(t *testing.T, s *script, end sample.Time) {
	s.startsAt = tenMinutes - end - setUp
	play(t, s, nil, func(r *run) { r.violated(r.awaitTrends(r.origin + end)) })
}

// awaitTrends waits until the trends up to some time are right on every machine that runs, and returns what is wrong.
func (r *run) awaitTrends(until sample.Time) (wrong []string) {
	for limit := max(until, sample.Now()) + deadline; sample.Now() < limit; time.Sleep(15 * time.Second) {
		wrong = r.audit(false) // That gives the latest samples their farm times.
		for _, g := range r.groups {
			for _, m := range g.machines {
				if m.process != nil && !m.retiring && len(wrong) == 0 {
					wrong = append(r.checkTrends(m, until), r.checkEvents(m, until)...)
				}
			}
		}
		if len(wrong) == 0 {
			break
		}
	}
	return wrong
}

type trendPlace struct {
	time          sample.Time
	farm, turbine int
	sensor        string
}

// weighed is a value, and how many samples or seconds it counts for.
type weighed struct{ value, weight float64 }

func (r *run) offlineTrends(farm int, until sample.Time) (values map[trendPlace][]weighed, kinds map[string]bool, doubts map[trendPlace]float64) {
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	values, kinds, doubts = map[trendPlace][]weighed{}, map[string]bool{}, map[trendPlace]float64{}
	for _, s := range r.sent.sensors {
		kinds[s.kind.Name] = true
		kept := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return !x.kept() || x.at >= until || farm != 0 && s.Farm != farm })
		placeOf := func(at sample.Time) trendPlace {
			return trendPlace{at - at%tenMinutes, s.Farm, s.Turbine, s.kind.SensorName(s.Sensor - 1)}
		}
		add := func(x *reading, at sample.Time, weight float64) {
			if x.keptQuality() == 0 {
				values[placeOf(at)] = append(values[placeOf(at)], weighed{float64(x.value), weight})
			}
		}
		if r.kinds != nil {
			s.doubt(until, func(at sample.Time, count float64) { doubts[placeOf(at)] += count })
		}
		for i, x := range kept {
			if !s.kind.OnChange {
				add(x, x.at, 1)
				continue
			}
			next := until
			if i+1 < len(kept) {
				next = kept[i+1].at
			}
			for at := x.at; at < next; at += tenMinutes - at%tenMinutes {
				add(x, at, min(next-at, tenMinutes-at%tenMinutes).Seconds())
			}
		}
	}
	return values, kinds, doubts
}

// doubt tells by how much a count may differ, for all that a drawn script's gateways can know. Only that is then checked.
func (s *sensor) doubt(until sample.Time, tell func(at sample.Time, count float64)) {
	if s.kind.OnChange || s.gateway.untimed { // They don't know when the farm knew a value, or had a sample.
		tell(until-1, math.Inf(1))
	}
	seen := map[twin]bool{}
	for _, x := range s.readings {
		if x.inDoubt() || seen[x.twin()] || x.at < until && x.latest() >= until {
			tell(x.at, 1)
		}
		seen[x.twin()] = true
	}
}

func statsOf(values []weighed) [5]float64 {
	var count, mean, variance float64
	for _, v := range values {
		count, mean = count+v.weight, mean+v.value*v.weight
	}
	mean /= count
	for _, v := range values {
		variance += (v.value - mean) * (v.value - mean) * v.weight / count
	}
	byValue := func(a, b weighed) int { return cmp.Compare(a.value, b.value) }
	return [...]float64{mean, slices.MinFunc(values, byValue).value, slices.MaxFunc(values, byValue).value, math.Sqrt(variance), math.Round(count)}
}

// withheld stands for what a code's row must lack.
var withheld = float32(math.MaxFloat32)

func (r *run) checkTrends(m *machine, until sample.Time) (wrong []string) {
	due, kinds, doubts := r.offlineTrends(m.farm, until)
	if len(due) == 0 {
		return []string{"trends: no sample was kept"}
	}
	got, err := m.api.Trends(r.ctx, client.TrendSearch{Sensors: slices.Sorted(maps.Keys(kinds)), Since: api.Time(r.origin - sample.Hour), Until: api.Time(until)})
	if err != nil {
		return []string{fmt.Sprintf("trends, error: %s: %v", m.name, err)}
	}
	for _, row := range got.Rows {
		place := trendPlace{sample.Time(row.Time), row.Farm, row.Turbine, row.Sensor}
		if kind := &r.whole.Kinds[r.whole.Names().Find(row.Sensor)[0].Kind]; kind.IsCode() {
			if row.Deviation != nil || (row.Mean != nil) != (*row.Min == *row.Max) {
				wrong = append(wrong, fmt.Sprintf("trends, averaged: %s has a mean or a deviation of the codes of %+v", m.name, place))
			}
			row.Mean, row.Deviation = cmp.Or(row.Mean, &withheld), &withheld
		}
		has := [...]float64{float64(*row.Mean), float64(*row.Min), float64(*row.Max), float64(*row.Deviation), float64(row.Count)}
		isClose := func(a, b float64) bool { return a == float64(withheld) || math.Abs(a-b) <= 0x1p-23*math.Abs(b)+1e-9 }
		if doubts[place] > 0 && math.Abs(has[4]-float64(len(due[place]))) <= doubts[place] {
			delete(due, place)
			continue
		}
		if due[place] == nil {
			wrong = append(wrong, fmt.Sprintf("trends, invented: %s has %v for %+v", m.name, has, place))
		} else if want := statsOf(due[place]); !slices.EqualFunc(has[:], want[:], isClose) {
			wrong = append(wrong, fmt.Sprintf("trends, wrong: %s has %.8g for %v, want %.8g", m.name, has, place, want))
		}
		delete(due, place)
	}
	for place, values := range due {
		if float64(len(values)) > doubts[place] {
			wrong = append(wrong, fmt.Sprintf("trends, missing: %s lacks %+v", m.name, place))
		}
	}
	slices.Sort(wrong)
	return wrong
}

func TestTrendsOfEveryProtocol(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.turbines, s.gateways[0].ownStamps = 2, true
		s.befall(0, badQuality, 4*second, 3*second, 1)
		s.add(fault{kind: powerOff, at: 10 * second, length: 8 * second, farm: 1, machine: leader})
		playTrends(t, s)
	})
}

func TestBacklogCorrectsTrends(t *testing.T) {
	onEach(t, protocols[:3], func(t *testing.T, s *script) {
		s.turbines, s.gateways[0].backlog = 1, newestFirst
		s.gateways[0].components = append(s.gateways[0].components, tapComponent)
		s.taps = []tap{{-20 * second, 1}, {20*second + 300*milli, 4}, {20*second + 400*milli, 2}}
		s.befall(0, sim.Outage, 10*second, 100*second, 0)
		playTrends(t, s)
	})
}

func TestHealthyFarmSumsItsTrendsOnce(t *testing.T) {
	s := small()
	s.hz, s.fresh, s.startsAt = 2, true, tenMinutes-periodEnds-setUp
	play(t, s, nil, func(r *run) {
		r.violated(r.awaitTrends(r.origin + periodEnds))
		r.Cleanup(func() {
			if strings.Contains(r.log.text.String(), "summing trends again") {
				t.Error("it has read its logs twice")
			}
		})
	})
}

func TestTrendsOutlastFaults(t *testing.T) {
	const made = periodEnds + 27*second // Their primaries have just stored the rows.
	for name, faults := range map[string][]fault{
		"an edge dies":                {{kind: powerOff, at: 10 * second, length: never, farm: 1, machine: leader}},
		"with the only copy of a row": {{kind: wipe, at: made, length: 5 * second, farm: 1, machine: 2}},
		"a blackout":                  {{kind: blackout, at: periodEnds + 5*second, length: 20 * second, farm: 1}},
		"an edge is cut off":          {{kind: isolate, at: 10 * second, length: 70 * second, farm: 1, machine: leader}},
		"a full disk":                 {{kind: fullDisk, at: periodEnds + 10*second, length: 30 * second, farm: 1, machine: 1}},
		"an outage":                   {{kind: linkDown, at: 5 * second, length: 2 * minute, farm: 1}, {kind: wipe, at: 110 * second, length: second, farm: 1, machine: leader}},
		"headquarters loses a disk":   {{kind: linkDown, at: 140 * second, length: never, farm: 1}, {kind: wipe, at: 150 * second, length: second, machine: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := small()
			s.hz, s.taps = 2, []tap{{-20 * second, 1}, {12 * second, 3}}
			if s.add(faults...); faults[len(faults)-1].farm == 0 {
				s.hq = 3
			}
			playTrends(t, s)
		})
	}
}

// The backlog's primary dies before it has made the row again.
func TestLateInputOutlastsItsPrimary(t *testing.T) {
	s := small()
	s.hz = 2
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 10 * second, For: 80 * second}}
	s.add(fault{kind: powerOff, at: 100 * second, length: never, farm: 1, machine: 1}, fault{kind: kill, at: 110 * second, length: second, farm: 1, machine: 2})
	playTrends(t, s)
}

func TestTrendsFollowACorrectedClock(t *testing.T) {
	onEach(t, fieldProtocols[:1], func(t *testing.T, s *script) {
		s.turbines, s.rules = 1, []rule{rawLimit}
		s.befall(0, sim.Clock, 20*second, 0, -40)
		playTrends(t, s)
	})
}
