package simulation

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories in which an admin changes a farm's settings at headquarters, and its edges restart by themselves.

// The second million has the stories of the first, without the anomalies and faults that go with restarts.
const firstOfSettings, firstOfCalmSettings = 63_000_000, 64_000_000

// nowhere is an address at which headquarters is not.
const nowhere = `hq = ["10.0.0.99:7000"]`

// rollout plays changes of settings, and the restarts that edges ask for. Each of those has the limits of a killed edge.
type rollout struct {
	*run
	restarts []fault
	// lastChange is when the script changes anything for the last time.
	lastChange sample.Time
	// beside, if set, gives the faults that go with a restart.
	beside func(restart fault) []fault
}

func newRollout(r *run) *rollout {
	o := &rollout{run: r}
	r.faults = slices.Grow(r.faults, 1000) // The run has pointers into it.
	r.at(0, o.look)
	return o
}

func (o *rollout) set(at sample.Time, farm int, text string) {
	o.lastChange = max(o.lastChange, at)
	o.lacksARoute = o.lacksARoute || strings.Contains(text, nowhere)
	o.at(at, func() {
		o.log.of("script").Info("a change of settings", "farm", farm, "text", text)
		o.insist(func() error {
			_, err := o.groups[0].api.SetFarmSettings(o.ctx, farm, api.SettingsRequest{Text: &text})
			return err
		})
	})
}

// look goes on until nothing else is to come, and every farm has settled.
func (o *rollout) look() {
	const every, patience = 100 * milli, 15 * minute
	for _, g := range o.groups[1:] {
		for i, m := range g.machines {
			if m.process == nil {
				continue
			}
			select {
			case <-m.process.edge.Restarting():
				o.restart(m, fault{kind: kill, at: o.now(), length: every, farm: g.farm, machine: i + 1})
			default:
			}
		}
	}
	next := o.now() + every
	if len(o.steps) == 0 && next > o.lastChange+20*second && next/every%50 == 0 {
		wrong := o.unsettled()
		if wrong != "" && next > o.lastChange+patience {
			o.Errorf("settings, unsettled: %s", wrong)
		}
		if wrong == "" || next > o.lastChange+patience {
			return
		}
	}
	o.at(next, o.look)
}

func (o *rollout) restart(m *machine, f fault) {
	o.log.of("script").Info("by itself: " + f.String())
	for _, other := range o.restarts {
		if other.farm == f.farm && other.machine != f.machine && f.at-other.at < 10*second {
			o.Errorf("settings, one at a time: after\n%v\ncame\n%v", other, f)
		}
	}
	o.restarts, o.faults = append(o.restarts, f), append(o.faults, f)
	o.at(f.at+f.length, o.stop(m, kill))
	if o.beside == nil {
		return
	}
	for _, more := range o.beside(f) {
		o.faults = append(o.faults, more)
		o.at(more.at, func() {
			for _, end := range o.strike(&more) {
				o.at(more.at+more.length, end)
			}
		})
	}
}

func (o *rollout) runsBy(m *machine) settings.Edge {
	return edge.SettingsInForce(m.disk, o.fileOf(m))
}

func (o *rollout) fileOf(m *machine) settings.Edge {
	file := settings.Edge{Node: settings.Node{Name: m.name, Data: dataDir}}
	for _, h := range o.groups[0].machines {
		file.HQ = append(file.HQ, h.addr())
	}
	return file
}

// unsettled names an edge that doesn't have the version in force on its disk. A farm that can spare none keeps what it has.
func (o *rollout) unsettled() string {
	for _, g := range o.groups[1:] {
		kept, err := o.groups[0].api.FarmSettings(o.ctx, g.farm)
		if err != nil {
			return err.Error()
		}
		members := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.retired.Load() != 0 })
		running := slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return m.process == nil })
		if !kept.LinkUp {
			return fmt.Sprintf("farm %d is cut off", g.farm)
		} else if len(running) < len(members) && 2*(len(running)-1) <= len(members) {
			continue
		} else if strings.Contains(kept.Text, "10.0.0.99") {
			return fmt.Sprintf("farm %d still has a version that cuts it off: %+v", g.farm, kept)
		}
		for _, m := range running {
			want, got := must.Get(must.Get(settings.ParseFarm(kept.Text)).Over(o.fileOf(m), nil)), o.runsBy(m)
			isCurrent := slices.ContainsFunc(kept.Edges, func(e api.EdgeSettings) bool { return e.Name == m.name && e.State == api.SettingsCurrent })
			if len(got.Receivers) == len(want.Receivers) { // Their secrets are hidden.
				want.Receivers = got.Receivers
			}
			if got.Differs(&want, settings.FarmKeys...) || !isCurrent {
				return fmt.Sprintf("%s runs by %+v, and headquarters has %+v", m.name, got, kept)
			}
		}
	}
	return ""
}

// playSettings is any story with faults, and with anomalies for as long as edges restart.
func playSettings(t *testing.T, seed uint64, allowed []kind) {
	isCalm := seed >= firstOfCalmSettings
	seed = firstOfSettings + seed%1_000_000
	d := &drawer{script: &script{seed: seed}, Rand: rand.New(rand.NewPCG(seed, 0)), spent: map[int]bool{}, touched: map[[2]int]bool{}}
	if d.story(allowed); !d.has(faults) {
		d.someFaults()
	}
	for at, r := busy+20*second, d.rules[0]; at < 3*busy && !isCalm; at += r.anomaly.For + d.between(15*second, 30*second) {
		if r.anomaly.Type == sim.Step {
			d.trip(r, d.farm(), d.turbine(), at)
		}
	}
	play(t, d.script, func(r *run) {
		o := newRollout(r)
		o.beside = func(restart fault) []fault { // Edges wait for a calm farm, so the story's own faults seldom meet a trial.
			f := fault{kind: pick(d, powerOff, powerOff, blackout, linkDown, isolate, fullDisk), farm: restart.farm, machine: pick(d, restart.machine, 1+d.IntN(d.edges))}
			if f.at, f.length = restart.at+d.between(restart.length, 2*second), d.between(second, 15*second); f.is(blackout, linkDown) {
				f.machine = 0
			}
			return pick(d, nil, nil, []fault{f})
		}
		if isCalm {
			o.beside = nil
		}
		for range pick(d, 1, 1, 2, 3) {
			farm := d.farm()
			lines := []string{
				fmt.Sprintf(`site = "https://farm.example.com/%d"`, d.IntN(1000)), pick(d, "", "link_mbps = 3.9", `link_copies = "always"`),
				pick(d, "", "", "", nowhere, fmt.Sprintf("[edges.f%d-edge-%d]\nsite = 'https://own.example.com'", farm, 1+d.IntN(d.edges))),
			}
			if !d.spent[farm] || !strings.HasPrefix(lines[2], "[") { // It may have been retired.
				o.set(max(3*second, d.moment()-d.between(0, 20*second)), farm, strings.Join(lines, "\n"))
			}
		}
	}, nil)
}

func (r *run) farmSettings() api.FarmSettings {
	return must.Get(r.groups[0].api.FarmSettings(r.ctx, 1))
}

func (r *run) edgesProblems() (all []string) {
	for _, m := range must.Get(r.groups[0].api.Fleet(r.ctx)).Farms[0].Edges {
		for _, problem := range m.Problems {
			all = append(all, m.Name+": "+problem)
		}
	}
	return all
}

// alerting has an alert every 7 s, so that each restart meets some and their windows.
func alerting(until sample.Time) *script {
	s := small(rawLimit)
	for at := 2 * second; at < until; at += 7 * second {
		s.trip(rawLimit, 1, 1+int(at/second)%3, at)
	}
	return s
}

func TestSettingsReachEveryEdgeAndMissNoAlert(t *testing.T) {
	var o *rollout
	play(t, alerting(2*minute), func(r *run) {
		o = newRollout(r)
		o.set(5*second, 1, "link_mbps = 3\n[edges.f1-edge-2]\nlink_mbps = 2")
	}, func(r *run) {
		allComplete(r)
		if problems := r.edgesProblems(); len(o.restarts) != 3 || problems != nil || o.runsBy(r.groups[1].machines[1]).LinkMbps != 2 {
			r.Errorf("after the restarts %v, the problems are %q", o.restarts, problems)
		}
	})
}

func TestSettingsThatCutAFarmOffAreUndone(t *testing.T) {
	for _, edges := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(edges), func(t *testing.T) {
			var o *rollout
			s := small(rawLimit)
			s.edges = edges
			s.trip(rawLimit, 1, 1, 100*second)
			if edges == 1 { // It is cut off for as long as the trial takes.
				s.add(fault{kind: linkDown, farm: 1, at: 90 * second, length: 60 * second})
			}
			play(t, s, func(r *run) {
				o = newRollout(r)
				o.set(second, 1, "link_mbps = 3")
				o.set(70*second, 1, nowhere)
			}, func(r *run) {
				allComplete(r)
				kept, problems := r.farmSettings(), r.edgesProblems()
				if kept.Version != 1 || !strings.Contains(kept.History[0].Undone, "headquarters did not answer") || len(o.restarts) != edges+2 ||
					len(problems) != 1 || !strings.Contains(problems[0], "It has undone version 2") {
					r.Errorf("after the restarts %v, it has %+v and the problems %q", o.restarts, kept, problems)
				}
			})
		})
	}
}

func TestAFarmsFirstSettingsAreStillSaidToBeUndone(t *testing.T) {
	play(t, small(), func(r *run) {
		newRollout(r).set(second, 1, nowhere)
		r.at(150*second, func() {})
	}, func(r *run) {
		outages := must.Get(r.groups[0].api.Fleet(r.ctx)).Outages
		if !slices.ContainsFunc(outages, func(o api.Outage) bool { return o.Title == "Settings undone" && strings.Contains(o.What, "version 1") }) {
			r.Errorf("Fleet says %+v", outages)
		}
	})
}

func TestEdgesThatHaveTakenAVersionGoBackWhenAnotherUndoesIt(t *testing.T) {
	var o *rollout
	play(t, alerting(10*second), func(r *run) {
		o = newRollout(r)
		o.set(second, 1, "link_mbps = 3\n[edges.f1-edge-3]\n"+nowhere)
	}, func(r *run) {
		if kept := r.farmSettings(); kept.Version != 0 || len(o.restarts) < 4 {
			r.Errorf("after the restarts %v, it has %+v", o.restarts, kept)
		}
	})
}

// The second version takes the first one's mistake back before the farm has heard of either.
func TestAnUndoneVersionDoesNotBringInOneThatTheFarmNeverHad(t *testing.T) {
	const mistake = `site = "https://mistake.example.com"`
	var o *rollout
	s := alerting(10 * second)
	s.add(fault{kind: linkDown, farm: 1, at: 70 * second, length: 20 * second})
	play(t, s, func(r *run) {
		o = newRollout(r)
		o.set(second, 1, "link_mbps = 3")
		o.set(75*second, 1, mistake)
		o.set(80*second, 1, nowhere)
	}, func(r *run) {
		if kept := r.farmSettings(); kept.Version != 1 || !strings.Contains(kept.History[1].Undone, "version 3") || len(o.restarts) != 3+2 {
			r.Errorf("after the restarts %v, it has %+v", o.restarts, kept)
		}
	})
}

func TestNewAndReplacedEdgesGetTheSettingsWithNoLink(t *testing.T) {
	var o *rollout
	s := alerting(10 * second)
	s.add(fault{kind: linkDown, farm: 1, at: 70 * second, length: 2 * minute},
		fault{kind: wipe, farm: 1, machine: 2, at: 75 * second, length: second}, fault{kind: addEdge, farm: 1, at: 2 * minute})
	play(t, s, func(r *run) {
		o = newRollout(r)
		o.set(second, 1, `site = "https://farm.example.com"`)
		r.at(3*minute, func() {
			for _, m := range r.groups[1].machines {
				if o.runsBy(m).Site == "" {
					r.Errorf("%s lacks them", m.name)
				}
			}
		})
	}, nil)
}

func TestSettingsOutliveARestoreAndANewLedger(t *testing.T) {
	var o *rollout
	s := alerting(10 * second)
	playUnchecked(t, s, func(r *run) {
		o = newRollout(r)
		o.set(second, 1, `site = "https://backed-up.example.com"`)
		o.set(20*second, 1, `site = "https://later.example.com"`)
		r.loseSite(10*second, 2*minute, 130*second)
		r.add(fault{kind: linkDown, farm: 1, at: 160 * second, length: 40 * second})
		r.at(170*second, r.dropLedgers)
	}, func(r *run) {
		kept := r.farmSettings()
		if len(kept.History) != 2 || !strings.Contains(kept.Text, "later") || !strings.Contains(kept.History[1].Text, "backed-up") || o.restarts[len(o.restarts)-1].at > 2*minute {
			r.Errorf("after the restarts %v, it has %+v", o.restarts, kept)
		}
	})
}

func TestBundleCrossesAnOutageAndListsWhatItLacks(t *testing.T) {
	s := alerting(10 * second)
	s.edges = 5
	s.add(fault{kind: powerOff, farm: 1, machine: 5, at: second, length: never}, fault{kind: linkDown, farm: 1, at: 102 * second, length: 20 * second})
	fetched := make(chan []byte, 1)
	play(t, s, func(r *run) {
		newRollout(r).set(second, 1, `receivers = [{url = "http://127.0.0.1:1/SECRET", secret = "SECRET-SECRET-SECRET"}]`)
		r.at(100*second, func() {
			r.work.Go(func() { fetched <- must.Get(io.ReadAll(must.Get(r.groups[0].api.Bundle(r.ctx, 1, "")))) })
		})
	}, func(r *run) {
		data := <-fetched
		files := must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))
		for _, file := range files.File {
			if bytes.Contains(must.Get(fs.ReadFile(files, file.Name)), []byte("SECRET")) {
				r.Errorf("%s has a secret", file.Name)
			}
		}
		for _, m := range r.groups[1].machines[:4] {
			if text, err := fs.ReadFile(files, m.name+"/settings.toml"); !bytes.Contains(text, []byte("127.0.0.1:1/(hidden)")) {
				r.Errorf("%s's settings are %q: %v", m.name, text, err)
			}
		}
		if missing, _ := fs.ReadFile(files, api.BundleMissing); !bytes.HasPrefix(missing, []byte("f1-edge-5: ")) || bytes.Count(missing, []byte("\n")) != 1 {
			r.Errorf("it lacks %q", missing)
		}
	})
}

func TestSeedsOfSettings(t *testing.T) {
	for seed := uint64(firstOfSettings); seed < firstOfSettings+4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSettings(t, seed, must.Get(parseKinds(""))) })
	}
}
