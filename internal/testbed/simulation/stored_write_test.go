package simulation

import (
	"archive/zip"
	"encoding/json"
	"flag"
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
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var release = flag.String("release", "", "keep today's data folders in "+releases+" under this `version`")

// TestWriteFolders leaves a fleet's data folders with one of everything in them, and
// opens them again. With -release it keeps them, for every later release to open.
func TestWriteFolders(t *testing.T) {
	file := filepath.Join(t.TempDir(), "folders.zip")
	if *release != "" {
		file = filepath.Join(releases, *release+".zip")
	}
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

	held := inventory{Answers: map[string]map[string]any{}, Saved: map[string]string{}, Unsent: map[string]string{}}
	files := map[string][]byte{}
	play(t, s, func(r *run) {
		r.at(linkFails-8*second, func() { r.doPeoplesWork(&held) })
		r.at(stop-9*second, func() { r.takeStock(&held) })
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
		var err error
		files[inventoryFile], err = json.MarshalIndent(held, "", " ")
		r.check(err)
		r.writeZip(file, files)
	})
	if !t.Failed() {
		synctest.Test(t, func(t *testing.T) { reopen(t, file) })
	}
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
func (r *run) takeStock(held *inventory) {
	for _, g := range r.groups {
		paths := []string{"/catalog", "/rules", "/users", "/tokens", "/shelves"}
		for _, a := range r.list(g) {
			if paths = append(paths, "/alerts/"+a.ID); g.farm == 0 {
				paths = append(paths, "/alerts/"+a.ID+"/snapshot")
				held.Saved[a.ID] = r.checksum(a.ID)
			}
		}
		if g.farm == 0 {
			paths = append(paths, "/rules/history", "/retention", "/audit")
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
func (r *run) writeZip(path string, files map[string][]byte) {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	r.check(err)
	folders := zip.NewWriter(out)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		w, err := folders.Create(name)
		r.check(err)
		_, err = w.Write(files[name])
		r.check(err)
	}
	r.check(folders.Close())
	r.check(out.Close())
}
