package simulation

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var release = flag.String("release", "", "keep today's data folders in "+releases+" under this `version`")

// keepFolders writes some folders with their inventory, and opens them again. With -release it keeps them, for every later release to open.
func keepFolders(t *testing.T, suffix string, fill func(t *testing.T, held *inventory, files map[string][]byte)) {
	file := filepath.Join(t.TempDir(), "folders.zip")
	if *release != "" {
		file = filepath.Join(releases, *release+suffix+".zip")
	}
	held := inventory{Answers: map[string]map[string]any{}, Saved: map[string]string{}, Unsent: map[string]string{}}
	files := map[string][]byte{}
	if fill(t, &held, files); t.Failed() {
		return
	}
	files[inventoryFile] = must.Get(json.MarshalIndent(held, "", " "))
	writeZip(file, files)
	synctest.Test(t, func(t *testing.T) { reopen(t, file) })
}

func TestWriteFolders(t *testing.T) { keepFolders(t, "", stopInAnOutage) }

func TestWriteFoldersWithTrends(t *testing.T) { keepFolders(t, "-trends", stopWithTrends) }

// stopInAnOutage leaves alerts that are saved, unsent and pending.
func stopInAnOutage(t *testing.T, held *inventory, files map[string][]byte) {
	const linkFails, stop = 70 * second, 165 * second
	s := storedFleet(rawLimit, rolling, twoInputs)
	s.trip(rolling, 1, 2, 4*second)
	s.trip(rawLimit, 1, 3, 5*second)
	s.events = append(s.events, sim.Event{Type: sim.Reboot, Farm: 1, Turbine: 3, At: 12 * second, For: 3 * second})
	s.add(fault{kind: editRule, at: second, rule: 1}, fault{kind: editCatalog, at: 2 * second})
	s.add(fault{kind: linkDown, at: linkFails, length: stop - linkFails + second, farm: 1})
	// A new disk makes a group's ledgers take a snapshot, and headquarters write its index
	// and packs. One unsent alert is in the farm's snapshot, and one in the log after it.
	s.add(fault{kind: wipe, at: 55 * second, length: second, machine: 2})
	s.trip(twoInputs, 1, 1, 75*second)
	s.add(fault{kind: wipe, at: 110 * second, length: second, farm: 1, machine: 3})
	s.trip(rolling, 1, 3, 114*second)
	// The first edge is left without a quorum.
	for machine := 2; machine <= 3; machine++ {
		s.add(fault{kind: pause, at: stop - 8*second, length: 9 * second, farm: 1, machine: machine})
	}
	s.trip(rawLimit, 1, 2, stop-3*second)

	play(t, s, func(r *run) {
		r.at(linkFails-8*second, func() { r.doPeoplesWork(held) })
		r.at(stop-9*second, func() { r.takeStock(held) })
		r.at(stop, func() {
			for _, a := range r.list(&group{api: r.groups[1].machines[0].api}) {
				if a.State == api.Pending {
					held.Pending = append(held.Pending, a.ID)
				}
			}
			held.Stopped = sample.Now()
			r.copyFolders(files)
		})
	}, func(r *run) {
		// The run has gone on and passed its audit, so these are the right checksums.
		states := map[string]int{}
		for _, a := range r.alerts {
			if held.Saved[a.ID] != "" {
				states["saved "+a.State]++
			} else if !slices.Contains(held.Pending, a.ID) {
				held.Unsent[a.ID] = r.checksum(a.ID)
				states["unsent "+a.State]++
			}
		}
		if !maps.Equal(states, map[string]int{"saved complete": 1, "saved partial": 1, "unsent complete": 2}) || len(held.Pending) != 1 {
			r.Fatalf("the folders have %v, and %d pending alerts", states, len(held.Pending))
		}
	})
}

// stopWithTrends leaves measured and imported trends with an alert on them, a station, and what field gateways send.
func stopWithTrends(t *testing.T, held *inventory, files map[string][]byte) {
	s := storedFleet()
	s.withSubstation(hotAfterADip, savesSwitch)
	s.turbines, s.hz, s.startsAt, s.taps = 5, 2, 9*minute, []tap{{-minute, 1}, {7 * second, 2}}
	s.gateways = []habit{{protocol: mqttJSON, components: append([]string{tapComponent}, components...)}}
	s.befall(1, sim.Clock, -10*minute, 0, 8)
	s.dip(5*second, second)
	s.trip(hotAfterADip, 1, 1, 8*second)
	s.trip(savesSwitch, 1, 2, 10*second)
	s.add(fault{kind: wipe, at: 55 * second, length: second, machine: 2}, fault{kind: wipe, at: 55 * second, length: second, farm: 1, machine: 3})
	play(t, s, nil, func(r *run) {
		hq := r.groups[0].api
		done := func(_ any, err error) { r.check(err) }
		r.importDrift(5)
		done(hq.AddRule(r.ctx, api.RuleRequest{Text: drifting}))
		r.awaitAlerts("three records", func(all []api.Alert) bool {
			return len(all) == 3 && !slices.ContainsFunc(all, func(a api.Alert) bool { return a.State != api.Complete })
		})
		sway, err := hq.AddRule(r.ctx, api.RuleRequest{Text: "read power | band 0.25 to 0.35 Hz | alert if above 2000", Confirm: true})
		r.check(err)
		paging := api.Paging{IfUnacked: 300, Repeat: 900, Hours: "18:00-06:00", Zone: "UTC"}
		done(hq.AddWebhook(r.ctx, api.Webhook{URL: "https://pager.example/", HookFilter: api.HookFilter{Rules: []int{sway.ID}}, Paging: paging, Events: []string{"alert_raised"}}))
		done(hq.AddUser(r.ctx, api.User{Name: "crew", Role: api.Responder, Farms: []int{1}, Password: "only for this test"}))
		done(hq.SetRetention(r.ctx, api.Retention{TrendDays: new(900)}))
		r.doPeoplesWork(held)

		periodEnd := r.origin - r.origin%tenMinutes + tenMinutes
		r.sleepUntil(periodEnd - r.origin + 4*minute)
		trends := fmt.Sprintf("/trends?sensor=gearbox+bearing+temp+2&since=%s&until=%s", api.Time(periodEnd-sample.Hour), api.Time(periodEnd))
		r.takeStock(held, trends)
		for name, answers := range held.Answers {
			if rows := answers[trends].(map[string]any)["rows"].([]any); len(rows) != 6*4 {
				r.Errorf("%s has %d rows of trends", name, len(rows))
			}
		}
		held.Stopped = sample.Now()
		r.copyFolders(files)
	})
}

// doPeoplesWork makes the records that only a person makes.
func (r *run) doPeoplesWork(held *inventory) {
	hq, first := r.groups[0].api, r.list(r.groups[0])[0]
	done := func(_ any, err error) { r.check(err) }
	token, err := hq.AddToken(r.ctx, api.Token{Name: "later-releases", Role: api.Admin})
	r.check(err)
	held.Token, held.User = token.Secret, api.SignIn{Name: "night-shift", Password: "only for this test"}
	done(hq.AddUser(r.ctx, api.User{Name: held.User.Name, Role: api.Operator, Password: held.User.Password}))
	removed, err := hq.AddRule(r.ctx, api.RuleRequest{Text: "read power | alert if above 9000", Confirm: true})
	r.check(err)
	r.check(hq.RemoveRule(r.ctx, removed.ID))
	done(hq.Acknowledge(r.ctx, api.Action{Alerts: []string{first.ID}, Note: "crew sent"}))
	done(hq.Review(r.ctx, first.Snapshot, api.ReviewRequest{Verdict: new("real fault"), Note: new("95 °C"), Hold: new(true)}))
	done(hq.Shelve(r.ctx, api.Shelf{Farm: 1, Turbine: 2, Rule: 1, Reason: "service", Until: api.At(time.Now().Add(8 * time.Hour))}))
	done(hq.SetRetention(r.ctx, api.Retention{Days: 400}))
}

// takeStock notes what every machine answers.
func (r *run) takeStock(held *inventory, more ...string) {
	for _, g := range r.groups {
		paths := append([]string{"/catalog", "/rules", "/users", "/tokens", "/shelves"}, more...)
		for _, a := range r.list(g) {
			if paths = append(paths, "/alerts/"+a.ID); g.farm == 0 {
				paths = append(paths, "/alerts/"+a.ID+"/snapshot")
				held.Saved[a.ID] = r.checksum(a.ID)
			}
		}
		if g.farm == 0 {
			paths = append(paths, "/rules/history", "/retention", "/audit", "/webhooks")
		}
		for _, m := range g.machines {
			held.Answers[m.name] = map[string]any{}
			for _, path := range paths {
				held.Answers[m.name][path] = r.answer(m, path)
			}
		}
	}
}

// copyFolders takes what a power loss would leave of each machine's folder, with its credentials.
func (r *run) copyFolders(files map[string][]byte) {
	for _, g := range r.groups {
		for _, m := range g.machines {
			disk := m.disk.Crash(nil)
			paths, _ := disk.Files(dataDir)
			var err error
			for _, path := range paths {
				files[m.name+strings.TrimPrefix(path, dataDir)], err = durable.Read(disk, path)
				r.check(err)
			}
			dir := r.TempDir()
			r.check(m.creds.Save(dir))
			paths, _ = filepath.Glob(dir + "/*/*") // The pattern is valid.
			for _, path := range paths {
				files[m.name+strings.TrimPrefix(path, dir)], err = os.ReadFile(path)
				r.check(err)
			}
		}
	}
}

// writeZip refuses to replace a file.
func writeZip(path string, files map[string][]byte) {
	out := must.Get(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	folders := zip.NewWriter(out)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		must.Get(must.Get(folders.Create(name)).Write(files[name]))
	}
	must.Do(folders.Close())
	must.Do(out.Close())
}
