package presence_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

const beat = 100 * time.Millisecond

var origin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Each line of a transcript is a verb of farm.do, and its words. Times are seconds since the start.
func TestTranscripts(t *testing.T) {
	for _, path := range must.Get(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := &farm{now: origin, edges: map[string]*edge{}}
			for i, line := range strings.Split(string(must.Get(os.ReadFile(path))), "\n") {
				line, _, _ = strings.Cut(line, "#")
				if words := strings.Fields(line); len(words) > 0 {
					if err := f.do(words[0], words[1:]); err != nil {
						t.Errorf("%s:%d: %v", path, i+1, err)
					}
				}
			}
		})
	}
}

// farm is some judges, on a network that shows each change at the next beat.
type farm struct {
	now     time.Time
	names   []string
	edges   map[string]*edge
	boots   uint64
	live    map[string]uint64 // The view. It begins with the first process of each edge.
	leader  string
	ledTill time.Time
	// These list the edges that are cut off from the others, and that hear gateways and headquarters.
	cutOff, gateways, hq []string
	// The leader has made eased and benched. lacking lists the edges that have yet to take up their work.
	eased   presence.Eased
	benched string
	lacking []string
	// apart lists the pairs that don't hear each other, such as ab.
	apart []string
}

type edge struct {
	*presence.Judge
	status          presence.Status
	stopped, frozen bool
	disk            presence.Diary
	asked           time.Time     // For a proof.
	delay           time.Duration // What it adds to each trip.
}

func (f *farm) do(verb string, words []string) error {
	switch verb {
	case "farm":
		f.names, f.leader, f.gateways, f.live = words, words[0], words, map[string]uint64{}
		for _, name := range words {
			f.start(name, nil)
			f.live[name] = f.boots
		}
	case "leader":
		f.leader = strings.Join(words, "")
	case "view":
		f.live = map[string]uint64{}
		for _, name := range words {
			f.live[name] = f.edges[name].status.Boot
		}
	case "cut":
		f.cutOff = words
	case "gateways":
		f.gateways = words
	case "hq":
		f.hq = words
	case "apart":
		f.apart = words
	case "lacking":
		f.lacking = words
	case "delay", "sync", "cores", "full":
		for _, name := range words[1:] {
			f.edges[name].set(verb, must.Get(strconv.ParseFloat(words[0], 64)))
		}
	case "until":
		for end := origin.Add(must.Get(time.ParseDuration(words[0] + "s"))); f.now.Before(end); {
			f.beat()
		}
	case "want":
		return f.want(f.edges[words[0]], words[1:])
	default:
		for _, name := range words {
			f.befall(verb, name)
		}
	}
	return nil
}

func (e *edge) set(what string, value float64) {
	switch d := time.Duration(value * float64(time.Second)); what {
	case "delay":
		e.delay = d
	case "sync":
		e.status.Pace.Sync = d
	case "full":
		e.status.Pace.IsFull = value > 0
	default:
		e.status.Pace.Cores = float32(value)
	}
}

func (f *farm) befall(verb, name string) {
	switch e := f.edges[name]; verb {
	case "kill":
		e.stopped, e.disk = true, e.Diary(f.now)
	case "wipe":
		e.stopped, e.disk = true, nil
	case "start":
		f.start(name, e.disk)
	case "freeze", "wake":
		e.frozen = verb == "freeze"
	case "stall":
		e.status.Stalled = true
	case "lone", "copied":
		e.status.Lone = verb == "lone"
	case "fill", "free":
		e.status.Stalled, e.status.Voteless = verb == "fill", verb == "fill"
	case "ask":
		e.asked = f.now
	case "answer":
		e.Prove(e.asked)
	default:
		panic("no verb is called " + verb)
	}
}

func (f *farm) start(name string, disk presence.Diary) {
	f.boots++
	f.edges[name] = &edge{Judge: presence.New(name, f.boots, f.now, new(presence.Freezes), disk), status: presence.Status{Boot: f.boots}}
}

func (f *farm) runs(name string) bool { return !f.edges[name].stopped && !f.edges[name].frozen }

func (f *farm) reaches(a, b string) bool {
	return a == b || !slices.Contains(f.apart, a+b) && !slices.Contains(f.apart, b+a) && f.runs(b) && !slices.Contains(f.cutOff, a) && !slices.Contains(f.cutOff, b)
}

func (f *farm) beat() {
	if f.now = f.now.Add(beat); f.leader != "" {
		f.ledTill = f.now
	}
	for name, e := range f.edges {
		e.status.Deaf = slices.DeleteFunc(slices.Clone(f.names), func(other string) bool { return f.reaches(name, other) })
		e.status.Pace.Trips = map[string]time.Duration{}
		for other, peer := range f.edges {
			e.status.Pace.Trips[other] = e.delay + peer.delay
		}
	}
	for _, name := range f.names {
		if !f.runs(name) {
			continue
		}
		e := f.edges[name]
		sight := presence.Sight{Beat: true, Leader: f.leader, Members: f.names, Ready: true, HearsHQ: slices.Contains(f.hq, name), Eased: f.eased}
		sight.InReach = map[string]presence.Status{name: e.status}
		var told presence.Diary
		for _, other := range f.names {
			if other != name && f.reaches(name, other) {
				sight.InReach[other], sight.HearsPeer = f.edges[other].status, true
				told = append(told, f.edges[other].status.Lives...)
			}
		}
		if slices.Contains(f.gateways, name) {
			e.HearGateway(sample.At(f.now))
		}
		e.Step(f.now, sight)
		e.status.Lives = e.Trade(told)
		e.Forget(sample.At(f.ledTill))
	}
	if f.leader != "" && f.runs(f.leader) {
		f.eased, f.benched = f.edges[f.leader].Relieve(presence.Crew{
			Members: f.names, Eased: f.eased, Sheds: true,
			Works: func(name string) bool { return name != f.benched && f.runs(name) },
			Lacks: func(name string) bool { return slices.Contains(f.lacking, name) },
		})
	}
}

func (f *farm) want(e *edge, facts []string) error {
	for _, fact := range facts {
		name, want, _ := strings.Cut(fact, "=")
		if got := fmt.Sprint(f.fact(e, name)); got != want {
			return fmt.Errorf("%s is %s, want %s", name, got, want)
		}
	}
	return nil
}

func (f *farm) fact(e *edge, name string) any {
	v := e.Verdict(f.now)
	switch name {
	case "usable":
		return cmp.Or(strings.Join(slices.Sorted(maps.Keys(e.Usable(f.live))), ","), "view")
	case "may-drop-1", "may-drop-2", "may-drop-1-fading":
		return e.MayDrop(f.now, must.Get(strconv.Atoi(strings.Split(name, "-")[2])), strings.HasSuffix(name, "fading"))
	case "eased":
		var each []string
		for _, name := range slices.Sorted(maps.Keys(f.eased)) {
			each = append(each, fmt.Sprint(name, f.eased[name]))
		}
		return cmp.Or(strings.Join(each, ","), "none")
	case "heirs", "deputy-only":
		heirs, deputyOnly := e.Heirs(f.leader)
		return map[string]any{"heirs": cmp.Or(strings.Join(heirs, ","), "none"), "deputy-only": deputyOnly}[name]
	case "may-mishear-c":
		return e.MayMishear([]string{"c"})
	case "deaf": // Since the farm last had a leader.
		still := sample.Span{From: sample.At(f.ledTill), To: sample.At(f.now)}
		var spans []string
		for _, span := range e.Diary(f.now).Listened(still, len(f.names)).Holes(still) {
			spans = append(spans, seconds(span.From)+"-"+seconds(span.To))
		}
		return cmp.Or(strings.Join(spans, ","), "never")
	}
	return map[string]any{
		"lead": []string{"led", "unsound", "unled", "leaderless", "stranded", "long-unled"}[v.Lead], "in-touch": v.InTouch, "current": v.Current,
		"steady-since": seconds(sample.At(v.SteadySince)), "calm": seconds(v.Calm), "listening": v.Listening, "go-on": v.MayGoOn,
		"a-lived": seconds(e.Diary(f.now).LivedThrough(f.live["a"])), "cut-off-until": seconds(v.CutOffUntil), "recovered": seconds(v.Recovered),
		"benched": cmp.Or(f.benched, "none"), "sends-away": !v.SlowSince.IsZero(), "usual-wait": v.UsualWait.Round(beat).Seconds(),
	}[name]
}

func seconds(t sample.Time) string {
	if t == 0 {
		return "never"
	}
	return fmt.Sprint(time.Duration(t - sample.At(origin)).Round(beat).Seconds())
}
