package ontrends_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

var seeds = flag.Int("seeds", 300, "how many rules TestRandomRulesOnTrends draws")

var nan = math.NaN()

// site has five turbines and a mast. Its bearings got a new id at period zero, as they changed models with another farm's turbine.
func site() (cat *catalog.Catalog, oldBearings sample.KindID) {
	const sensors = "name,count,unit,hz,station,models\nbearing temp,3,°C,1,,A\nbearing temp,2,°C,1,,B\npower,1,kW,1,\nwind speed,2,m/s,1,\nair temp,1,°C,1,met mast"
	imported := func(previous *catalog.Catalog, model, other string) *catalog.Catalog {
		layout := "farm,turbine,station,power curve,model\n1,,met mast,\n2,,met mast,\n2,1,,0=0;25=2500," + other
		for id := range turbines {
			layout += fmt.Sprintf("\n1,%d,,0=0;25=2500,%s", id+1, model)
		}
		return must.Get(catalog.Import(previous, strings.NewReader(sensors), strings.NewReader(layout)))
	}
	old := imported(nil, "A", "B")
	return imported(old, "B", "A"), old.Kinds[0].ID
}

// drawn is a sensor's row. Some are absent, and some are imported means.
func drawn(name string, turbine, sensor, at int) trend.Stat {
	if name == "air temp" {
		turbine = 0
	}
	rng := rand.New(rand.NewPCG(uint64(at), uint64(len(name)<<16|turbine<<8|sensor)))
	mean, unknown := 5+10*rng.Float32(), float32(nan)
	switch rng.IntN(12) {
	case 0:
		return trend.Stat{Mean: unknown, Min: unknown, Max: unknown}
	case 1:
		return trend.Stat{Mean: mean, Min: unknown, Max: unknown, Deviation: unknown, Count: 600, Imported: true}
	}
	return trend.Stat{Mean: mean, Min: mean - rng.Float32(), Max: mean + rng.Float32(), Deviation: rng.Float32(), Count: 600}
}

// plain is a rule's text so far, and its value as the manual defines it.
type plain struct {
	text              string
	value             func(turbine, sensor, at int) float64
	isLive            func(turbine, sensor, at int) bool       // Its window has had input in that period.
	stat              func(turbine, sensor, at int) trend.Stat // Nil after the first step.
	isOpen            func(at int) bool
	share             float64
	turbines, sensors int
	areCompared       []*bool // For each window so far, whether a later step has peers.
}

func known(n int, value func(i int) float64) (values []float64) {
	for i := range n {
		values = append(values, value(i))
	}
	return slices.DeleteFunc(values, math.IsNaN)
}

func sumUp(fn string, values []float64, least float64) float64 {
	var sum, squares, above float64
	for _, v := range values {
		if sum, squares = sum+v, squares+v*v; v > 9 {
			above++
		}
	}
	n := float64(len(values))
	if slices.Sort(values); n < max(1, least) {
		return nan
	}
	low, high := values[0], values[len(values)-1]
	return map[string]float64{
		"mean": sum / n, "take average": sum / n, "max": high, "take highest": high, "min": low, "take lowest": low, "peak": max(high, -low), "rms": math.Sqrt(squares / n),
		"take total": sum, "take spread": high - low, "count above 9": above, "median": (values[(len(values)-1)/2] + values[len(values)/2]) / 2,
	}[fn]
}

func (p plain) live(turbine, sensor, at int) float64 {
	if !p.isLive(turbine, sensor, at) {
		return nan
	}
	return p.value(turbine, sensor, at)
}

// before returns what a function reads so many periods before one.
func (p plain) before(turbine, sensor, at int) func(fn string, i int) float64 {
	return func(fn string, i int) float64 {
		if p.stat == nil {
			return p.live(turbine, sensor, at-i)
		}
		s := p.stat(turbine, sensor, at-i)
		return map[string]float64{"mean": float64(s.Mean), "max": float64(s.Max), "peak": float64(s.Max), "min": float64(s.Min), "rms": math.Hypot(float64(s.Mean), float64(s.Deviation))}[fn]
	}
}

// window is a rolling step over seven periods.
func (p plain) window(fn string, turbine, sensor, at int) float64 {
	read := p.before(turbine, sensor, at)
	if fn == "std dev" {
		rms, mean := p.window("rms", turbine, sensor, at), sumUp("mean", known(7, func(i int) float64 { return read("mean", i) + 0*read("rms", i) }), 1)
		return math.Sqrt(max(0, rms*rms-mean*mean))
	}
	return sumUp(fn, known(7, func(i int) float64 { return read(fn, i) }), 7*p.share)
}

// bias is how far a window's holes would move that of the other turbines' median.
func (p plain) bias(fn string, turbine, sensor, at int) float64 {
	read := func(turbine, i int) float64 {
		before := p.before(turbine, sensor, at)
		if fn == "std dev" {
			return before("mean", i) + 0*before("rms", i)
		}
		return sumUp(fn, known(1, func(int) float64 { return before(fn, i) }), 1)
	}
	median := func(i int) float64 {
		return sumUp("median", known(turbines-1, func(n int) float64 { return read(1+(turbine+n)%turbines, i) }), 3)
	}
	of := func(values []float64) float64 {
		if rms, mean := sumUp("rms", values, 1), sumUp("mean", values, 1); fn == "std dev" {
			return math.Sqrt(max(0, rms*rms-mean*mean))
		}
		return sumUp(fn, values, 1)
	}
	whole := known(7, func(i int) float64 {
		if math.IsNaN(read(turbine, i)) && p.isFalse(at-i) {
			return nan
		}
		return median(i)
	})
	if bias := of(known(7, func(i int) float64 { return median(i) + 0*read(turbine, i) })) - of(whole); !math.IsNaN(bias) {
		return bias
	}
	return 0
}

// isFalse reports whether "only while" is known not to hold.
func (p plain) isFalse(at int) bool { return !p.isOpen(at) && drawn("air temp", 0, 1, at).Count > 0 }

func pick(rng *rand.Rand, choices ...string) string { return choices[rng.IntN(len(choices))] }

func (p plain) then(rng *rand.Rand, step int) plain {
	next, text := p, ""
	switch next.stat = nil; {
	case step == 0:
		fn := pick(rng, "mean", "max", "min", "peak", "rms", "std dev")
		isCompared := new(false)
		next.areCompared = append(next.areCompared, isCompared)
		text, next.value = "rolling "+fn+" 70 min", func(t, s, at int) float64 {
			if *isCompared {
				return p.window(fn, t, s, at) - p.bias(fn, t, s, at)
			}
			return p.window(fn, t, s, at)
		}
		next.isLive = func(t, s, at int) bool {
			return !math.IsNaN(p.before(t, s, at)(strings.Replace(fn, "std dev", "rms", 1), 0))
		}
	case step == 1 || p.turbines == 1:
		text, next.value = "change over 80 min", func(t, s, at int) float64 { return p.value(t, s, at) - p.value(t, s, at-8) }
	case step == 2:
		text, next.value = "minus air temp", func(t, s, at int) float64 {
			if !p.isOpen(at) {
				return nan
			}
			return p.value(t, s, at) - float64(drawn("air temp", 0, 1, at).Mean)
		}
	case step == 3:
		for _, isCompared := range p.areCompared {
			*isCompared = true
		}
		text, next.value = "compare with farm", func(t, s, at int) float64 {
			return p.value(t, s, at) - sumUp("median", known(turbines-1, func(i int) float64 { return p.value(1+(t+i)%turbines, s, at) }), 3)
		}
	default:
		fn, level, members := pick(rng, "take average", "take highest", "take lowest", "take total", "take spread", "count above 9"), "turbine", p.sensors
		if next.sensors = 1; members == 1 || rng.IntN(3) == 0 {
			level, members, next.turbines = "farm", members*turbines, 1
		}
		least := map[string]int{"take total": members, "count above 9": members, "take spread": 2}[fn]
		adds := fn == "take total" || fn == "count above 9"
		each := func(value func(t, s, at int) float64, t, at int) []float64 {
			return known(members, func(i int) float64 { return value(t+i/p.sensors, 1+i%p.sensors, at) })
		}
		next.isLive = func(t, _, at int) bool {
			live := len(each(p.live, t, at))
			return live == members || live > 0 && !adds
		}
		text, next.value = "group by "+level+" | "+fn, func(t, s, at int) float64 {
			if adds || !next.isLive(t, s, at) {
				return sumUp(fn, each(p.value, t, at), float64(least))
			}
			return sumUp(fn, each(p.live, t, at), float64(least))
		}
	}
	next.text += " | " + text
	return next
}

func randomRule(rng *rand.Rand) plain {
	name := pick(rng, "bearing temp", "bearing temp", "power")
	p := plain{text: "read " + name, turbines: turbines, sensors: map[string]int{"bearing temp": 2, "power": 1}[name], share: 0.5, isOpen: func(int) bool { return true }}
	if rng.IntN(3) == 0 {
		p.text, p.share, p.isOpen = p.text+" | only while air temp above 7", 0.1, func(at int) bool {
			s := drawn("air temp", 0, 1, at)
			return s.Min > 7 || s.Imported && s.Mean > 7
		}
	}
	p.stat = func(t, s, at int) trend.Stat {
		if !p.isOpen(at) {
			return trend.Stat{Mean: float32(nan), Min: float32(nan), Max: float32(nan)}
		}
		return drawn(name, t, s, at)
	}
	p.value = func(t, s, at int) float64 { return float64(p.stat(t, s, at).Mean) }
	p.isLive = func(int, int, int) bool { return true }
	rule := p
	if name == "power" && rng.IntN(3) == 0 {
		rule.text, rule.stat, rule.value = p.text+" | rolling mean 70 min | compare with power curve in %", nil, func(t, s, at int) float64 {
			wind := func(i int) float64 {
				if p.stat(t, s, at-i/2).Count == 0 {
					return nan
				}
				return float64(drawn("wind speed", t, 1+i%2, at-i/2).Mean)
			}
			periods := known(7, func(i int) float64 { return sumUp("mean", known(2, func(n int) float64 { return wind(2*i + n) }), 1) })
			expected := 100*sumUp("mean", known(14, wind), 1) + 0*sumUp("mean", periods, 7*p.share)
			power := known(7, func(i int) float64 {
				return p.value(t, s, at-i) + 0*sumUp("mean", known(2, func(n int) float64 { return wind(2*i + n) }), 1)
			})
			return 100 * (sumUp("mean", power, 7*p.share) - expected) / expected
		}
		rule.isLive = func(t, s, at int) bool {
			return p.stat(t, s, at).Count > 0 && drawn("wind speed", t, 1, at).Count+drawn("wind speed", t, 2, at).Count > 0
		}
	}
	for range 1 + rng.IntN(3) {
		rule = rule.then(rng, rng.IntN(5))
	}
	return rule
}

func TestRandomRulesOnTrends(t *testing.T) {
	cat, oldBearings := site()
	source := func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
		k := &cat.Kinds[kind]
		for p := from; p < to; p++ {
			for _, place := range cat.Farms[0].Turbines {
				row := trend.Row{Group: sample.Group{Turbine: place.ID, Kind: kind}, Period: p}
				for sensor := range k.Count {
					row.Stats = append(row.Stats, drawn(k.Name, place.ID, sensor+1, int(p-zero)))
				}
				if (k.Name == "air temp") == (place.ID > turbines) && (k.Name != "bearing temp" || (kind == oldBearings) == (p < zero)) {
					must.Do(visit(&row))
				}
			}
		}
		return nil
	}
	compared := 0
	for seed := range *seeds {
		rule := randomRule(rand.New(rand.NewPCG(uint64(seed), 1)))
		checked := lang.Check(rule.text+" | warn if above 1", cat, nil)
		if checked.Plan == nil { // As a power less a temperature is.
			continue
		}
		from := zero + trend.Period(seed%12)
		job := ontrends.Job{Condition: &checked.Plan.Condition, Catalog: cat, Farm: 1, From: from, To: from + 2, Source: source}
		lines := must.Get(job.Calculate())
		if len(lines) != rule.turbines*rule.sensors {
			t.Fatalf("%s has %d keys", rule.text, len(lines))
		}
		for _, l := range lines {
			saved := job
			saved.Source = ontrends.SourceOf(must.Get(job.Columns(l.Key, job.To.Start())))
			got, again := l.Values[1], must.Get(saved.ValueAt(l.Key, job.To.Start()))
			want := rule.value(max(1, l.Key.Turbine), max(1, l.Key.Sensor), int(from+1-zero))
			if math.IsNaN(got) != math.IsNaN(want) || math.Abs(got-want) > 1e-4 || fmt.Sprint(again) != fmt.Sprint(got) {
				t.Fatalf("seed %d: %s gives %v for %v, and %v from its saved causes, want %v", seed, rule.text, got, l.Key, again, want)
			}
			if !math.IsNaN(got) {
				compared++
			}
		}
	}
	if compared < *seeds {
		t.Errorf("only %d values were known", compared)
	}
}
