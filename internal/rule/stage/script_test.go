package stage_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A script is a paragraph of testdata/scripts: a rule, samples in, and all its events out.
//
//	rule TEXT
//	turbines N [of farm F]                  1, of farm 1, unless given
//	hz N                                    the rate that sensors really have
//	declared N                              the rate that the catalogue gives them all
//	float32                                 sensors send only that many bits
//	TIME SENSOR = SIGNAL [on A[-B]]         from then on, on those turbines or all
//	lost FROM TO                            the task skips all input, which was sent
//	clear TIME                              a person clears every alert
//	run TIME
//	> TIME TYPE SEVERITY KEY [= VALUE]      an event
//	value TIME = VALUE                      the last step's output for turbine 1's first key
//	blind TURBINES: REASON                  the coverage at the end
//	probe STEP: NOTE                        a note on turbine 1 at the end
//
// A signal is N, "N rising PER-SECOND", "N swinging A" (by turns N+A and N-A), "N pulsing"
// (0 in odd seconds), "N bad", "N restated", "NaN" or "nothing".
type script struct {
	c              *plan.Condition
	cat            *catalog.Catalog
	farm, turbines int
	hz, declared   float64
	changes        [][]string
	lost           sample.Span
	clear, length  sample.Time
	events, checks []string
	rule           string
	narrow         bool
}

const longestSignal = 2 * sample.Hour

var changeLine = regexp.MustCompile(`^(\S+) (.+) = (\S+)(?: (rising|swinging|pulsing|bad|restated)(?: ([-\d.]+))?)?(?: on (\d+)(?:-(\d+))?)?$`)

func duration(text string) sample.Time { return sample.Time(must.Get(time.ParseDuration(text))) }
func number(text string) float64       { return must.Get(strconv.ParseFloat(text, 64)) }

func check(tb testing.TB, rule string, cat *catalog.Catalog) *plan.Condition {
	tb.Helper()
	r := lang.Check(rule, cat, nil)
	if r.Outcome == lang.Stop {
		tb.Fatalf("%s: %s", rule, r.Message)
	}
	return &r.Plan.Condition
}

func parseScript(t *testing.T, text string) *script {
	s := &script{farm: 1, turbines: 1}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		word, rest, _ := strings.Cut(line, " ")
		args := strings.Fields(rest)
		switch word {
		case "#":
		case "rule":
			s.rule = rest
		case "turbines":
			if s.turbines = int(number(args[0])); len(args) > 1 {
				s.farm = int(number(args[3]))
			}
		case "hz":
			s.hz = number(rest)
		case "declared":
			s.declared = number(rest)
		case "float32":
			s.narrow = true
		case "lost":
			s.lost = sample.Span{From: epoch + duration(args[0]), To: epoch + duration(args[1])}
		case "clear":
			s.clear = duration(rest)
		case "run":
			s.length = duration(rest)
		case ">":
			s.events = append(s.events, rest)
		case "value", "blind", "probe":
			s.checks = append(s.checks, line)
		default:
			m := changeLine.FindStringSubmatch(line)
			if m == nil {
				t.Fatalf("cannot read %q", line)
			}
			s.changes = append(s.changes, m)
		}
	}
	s.c, s.cat = check(t, s.rule, s.fleet(max(12, s.turbines))), s.fleet(s.turbines)
	return s
}

func (s *script) fleet(turbines int) *catalog.Catalog {
	cat := catalog.Reference(14, turbines)
	cat.Kinds = slices.Clone(cat.Kinds)
	for i := range cat.Kinds {
		cat.Kinds[i].Hz = cmp.Or(s.declared, cat.Kinds[i].Hz)
	}
	return cat
}

func (s *script) world(t *testing.T) *world {
	w, names := &world{cat: s.cat, points: map[plan.Key][]sample.Point{}}, s.cat.Names()
	for _, m := range s.changes {
		found, from, first, last := names.Find(m[2]), epoch+duration(m[1]), 1, s.turbines
		if len(found) != 1 {
			t.Fatalf("no sensor is called %q", m[2])
		}
		if m[6] != "" {
			if first, last = int(number(m[6])), int(number(m[6])); m[7] != "" {
				last = int(number(m[7]))
			}
		}
		kind := &s.cat.Kinds[found[0].Kind]
		step := sample.Time(float64(second) / kind.Hz)
		if s.hz != 0 {
			step = sample.Time(float64(second) / s.hz)
		}
		var signal []sample.Point
		for at := (from + step - 1) / step * step; at <= epoch+min(s.length, longestSignal) && m[3] != "nothing"; at += step {
			p := sample.Point{Time: at, Value: number(m[3])}
			switch m[4] {
			case "rising":
				p.Value += number(m[5]) * (at - from).Seconds()
			case "swinging":
				p.Value += number(m[5]) * float64(1-at/step%2*2)
			case "pulsing":
				p.Value *= float64(1 - at/second%2)
			case "bad":
				p.Quality = sample.Bad
			case "restated":
				p.Quality = sample.Restated
			}
			if s.narrow {
				p.Value = float64(float32(p.Value))
			}
			signal = append(signal, p)
		}
		for turbine := first; turbine <= last; turbine++ {
			for sensor := range kind.Count {
				if key := (plan.Key{Turbine: turbine, Kind: kind.ID, Sensor: sensor + 1}); found[0].Index == catalog.Whole || found[0].Index == sensor {
					w.points[key] = append(w.points[key][:through(w.points[key], from-1)], signal...)
				}
			}
		}
	}
	return w
}

func (s *script) name(key plan.Key) string {
	switch {
	case key.Feeder != 0:
		return fmt.Sprint("feeder ", key.Feeder)
	case key.Turbine == 0:
		return "farm"
	case key.Sensor == 0:
		return fmt.Sprint("turbine ", key.Turbine)
	case s.turbines == 1:
		return s.cat.Kinds[key.Kind].SensorName(key.Sensor - 1)
	}
	return fmt.Sprint(s.cat.Kinds[key.Kind].SensorName(key.Sensor-1), " on ", key.Turbine)
}

func (s *script) run(t *testing.T) {
	w, rng := s.world(t), rand.New(rand.NewPCG(1, 1))
	var events []stage.Event
	var tasks []*stage.Task
	start := func(p stage.Partition) *stage.Task {
		task := stage.New(s.c, s.cat, s.farm, p, epoch-1)
		task.Keep(0)
		for _, g := range task.Inputs() {
			for _, r := range w.runs(rng, g, sample.Span{To: sample.Forever}) {
				task.Feed(g.Turbine, &r)
			}
			task.Skip(records.Skip{Group: g, Span: s.lost, Lost: true})
		}
		return task
	}
	for _, p := range stage.Partitions(s.c, s.cat, s.farm) {
		task := start(p)
		if s.clear != 0 { // An edge starts the task again, with its episodes ended.
			events, task = task.Advance(epoch+s.clear, events), start(p)
			task.Resume(epoch+s.clear, nil)
		}
		events, tasks = task.Advance(epoch+s.length, events), append(tasks, task)
	}
	slices.SortStableFunc(events, func(a, b stage.Event) int { return int(a.Time - b.Time) })
	if p := stage.Split(s.c, s.cat, 1); p != nil && s.farm == 1 && s.clear == 0 && s.lost.Empty() {
		split := newGraph(s.c, p, epoch-1).advance(rng, w, sample.Span{From: epoch - 1, To: epoch + s.length})
		if fmt.Sprint(split) != fmt.Sprint(events) {
			t.Errorf("%s\nsplit %v\nwhole %v", s.rule, split, events)
		}
	}
	var got []string
	for i, e := range events {
		line := fmt.Sprintf("%v %v %v %s", time.Duration(e.Time-epoch), e.Type, e.Severity, s.name(e.Key))
		if i >= len(s.events) || strings.Contains(s.events[i], " = ") {
			line += fmt.Sprintf(" = %.5g", e.Value)
		}
		got = append(got, line)
	}
	if !slices.Equal(got, s.events) {
		t.Errorf("%s\n got %q\nwant %q", s.rule, got, s.events)
	}
	for _, line := range s.checks {
		if have := s.describe(tasks, line); !slices.Contains(have, line) {
			t.Errorf("%s\n got %q\nwant %q", s.rule, have, line)
		}
	}
}

// describe gives the true lines of the same sort as a "value", "blind" or "probe" line.
func (s *script) describe(tasks []*stage.Task, line string) (out []string) {
	switch args := strings.Fields(line); args[0] {
	case "value":
		step, at := len(s.c.Steps)-1, epoch+duration(args[1])
		probes := tasks[0].Probe(1)
		key := probes[slices.IndexFunc(probes, func(p records.Probe) bool { return p.Step == s.c.Steps[step].Text })].Key
		v := tasks[0].Outputs(key, step, sample.Span{From: at - 1, To: at})[0].Points[0].Value
		return []string{fmt.Sprintf("value %s = %.5g", args[1], math.Round(v*1e9)/1e9+0)}
	case "probe":
		for _, p := range tasks[0].Probe(1) {
			out = append(out, fmt.Sprintf("probe %s: %s", p.Step, p.Note))
		}
		return out
	}
	all := map[string][]int{}
	for _, task := range tasks {
		_, blind := task.Coverage()
		for why, turbines := range blind {
			all[why] = append(all[why], turbines...)
		}
	}
	for why, turbines := range all {
		out = append(out, fmt.Sprintf("blind %s: %s", strings.Trim(fmt.Sprint(turbines), "[]"), why))
	}
	return out
}

func TestScripts(t *testing.T) {
	for _, file := range must.Get(filepath.Glob("testdata/scripts/*.txt")) {
		for i, text := range strings.Split(string(must.Get(os.ReadFile(file))), "\n\n") {
			t.Run(fmt.Sprint(filepath.Base(file), "/", i+1), func(t *testing.T) {
				t.Parallel()
				parseScript(t, text).run(t)
			})
		}
	}
}

func TestEverySampleRuleHasAScriptThatFires(t *testing.T) {
	scripts := strings.Split(string(must.Get(os.ReadFile("testdata/scripts/rules.txt"))), "\n\n")
	rules := lang.Split(string(must.Get(os.ReadFile("testdata/rules.txt"))))
	if len(rules) != 39 {
		t.Errorf("found %d rules", len(rules))
	}
	for _, rule := range rules {
		if !slices.ContainsFunc(scripts, func(s string) bool {
			return strings.Contains(s, "rule "+rule.Text+"\n") && strings.Contains(s, " raised ")
		}) {
			t.Errorf("no script fires %s", rule.Text)
		}
	}
}
