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
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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

func TestWriteFoldersWithCases(t *testing.T) { keepFolders(t, "-cases", stopWithCases) }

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

// stopWithCases leaves a slow fault with its linked snapshots, a case with a file, recordings, an event log, a gateway's record, a farm's settings and a package.
func stopWithCases(t *testing.T, held *inventory, files map[string][]byte) {
	s := storedFleet(warming)
	s.turbines, s.hz, s.startsAt = 2, 2, 7*minute
	s.trip(warming, 1, 1, 5*second)
	s.giveCode(1, 1, 12*second, 28*second, 0, 62003)
	play(t, s, func(r *run) {
		r.at(0, func() { r.addRecording("read gearbox oil temp | record if above 95 | snapshot only power") })
		newRollout(r).set(second, 1, `site = "https://farm.example.com"`)
	}, func(r *run) {
		hq := r.groups[0].api
		done := func(_ any, err error) { r.check(err) }
		r.doPeoplesWork(held)
		periodEnd := r.origin - r.origin%tenMinutes + tenMinutes
		r.sleepUntil(periodEnd - r.origin + 4*minute)

		alert := r.list(r.groups[0])[0]
		opened, err := hq.OpenCase(r.ctx, api.CaseRequest{Title: new("Hot oil"), WorkOrder: new("4711"), Add: []string{alert.ID}})
		r.check(err)
		done(hq.Attach(r.ctx, opened.ID, api.Attachment{Name: "oil.json", Data: []byte(`{"water_ppm": 310}`)}))
		done(hq.AddToken(r.ctx, api.Token{Name: "kepware", Role: api.Gateway, Farm: 1}))
		done(hq.ChangeGateway(r.ctx, api.GatewayRecord{Farm: 1, Name: "kepware", Quality: api.QualityOPCUA, Order: "oldest-first"}))
		done(hq.SetBudget(r.ctx, api.Budget{DailyMB: 77}))
		key, _, err := signed.NewKey()
		r.check(err)
		later := must.Get(signed.Pack(signed.Manifest{Release: "9.0.0", Processor: "linux/amd64", Formats: records.Release}, []byte("a program")))
		later.Sign(key)
		done(hq.AddPackage(r.ctx, later.Bytes()))
		time.Sleep(10 * time.Second) // The farm gets the accounts.

		events := fmt.Sprintf("/events?since=%s&until=%s", api.Time(r.origin), api.Time(r.origin+minute))
		atHQ := []string{"/cases/" + opened.ID, "/cases/" + opened.ID + "/files/oil.json", "/farms/1/settings", "/upgrades", "/budget", "/alerts/" + alert.ID + "/course", events}
		linked, err := hq.Alerts(r.ctx, client.AlertSearch{Linked: true})
		r.check(err)
		held.Linked = map[string]string{}
		for _, a := range linked {
			held.Linked[a.ID], atHQ = r.checksum(a.ID), append(atHQ, "/alerts/"+a.ID)
		}
		if logged := r.answer(r.groups[0].machines[0], events).(map[string]any)["events"].([]any); len(alert.Linked) < 2 || len(linked) < 3 || len(logged) < 2 {
			r.Fatalf("the alert has the links %+v, the folders have %d linked snapshots, and the events are %v", alert.Linked, len(linked), logged)
		}
		r.takeStock(held, "/gateways")
		for _, m := range r.groups[0].machines {
			for _, path := range atHQ {
				held.Answers[m.name][path] = r.answer(m, path)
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
