//go:build releases && linux

package releases

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
)

func complete(a api.Alert) bool { return a.State == api.Complete }

// Today's plans of these have fields that the previous release lacks.
const (
	curveRule  = "read power | rolling mean 3 s | compare with power curve in % | alert if below -50"
	trendsRule = "read power | rolling mean 2 hours | compare with power curve in % | warn if below -10"
)

// turbine is hot for the first half second of every two, from when its alerts' windows are full until it is calmed.
// Its wind changes by much, so that two ways of reading the power curve give other values.
type turbine struct {
	mu             sync.Mutex
	from           time.Time
	isCalm, isWeak bool
	spikes         int
}

func (f *fleet) startTurbine() *turbine {
	t := &turbine{from: time.Now().Add(35 * time.Second)}
	f.send(t.fields)
	return t
}

func (t *turbine) fields(at time.Time) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	round, oil, power, wind := at.Truncate(2*time.Second), 60, 1500, ""
	if at.Equal(round) {
		wind = fmt.Sprint(",wind_speed=", 5+at.Unix()/2%3*3)
	}
	if round.After(t.from) && !t.isCalm && at.Sub(round) < time.Second/2 {
		if oil = 120; at.Equal(round) {
			t.spikes++
		}
	}
	if t.isWeak {
		power = 20
	}
	return fmt.Sprintf("oil_temp=%d,power=%d%s", oil, power, wind)
}

// calm returns how often it has been hot.
func (t *turbine) calm() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isCalm = true
	return t.spikes
}

// weaken has its power fall far below the curve for good.
func (t *turbine) weaken() {
	time.Sleep(time.Until(t.from.Add(10 * time.Second)))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isWeak = true
}

func (f *fleet) addRule(m *machine, text string) int {
	return must.Get(m.AddRule(f.Context(), api.RuleRequest{Text: text, Confirm: true})).ID
}

// runs waits until the farm runs a rule's latest version, and wants that to be a given one.
func (f *fleet) runs(id, version int) {
	f.Helper()
	var rule api.Rule
	f.eventually(fmt.Sprint("the farm runs version ", version, " of rule ", id), func() bool {
		got, err := f.hq[0].Rule(f.Context(), id)
		if err == nil {
			rule = got
		}
		return rule.Version >= version && rule.WaitingFarms == nil
	})
	if rule.Version != version || rule.Check.Outcome == api.Stop || strings.Contains(rule.Check.Message, "earlier release") {
		f.Errorf("rule %d is at version %d, and its check is %+v", id, rule.Version, rule.Check)
	}
}

// firstOf waits for a rule's first alert that passes a test.
func (f *fleet) firstOf(rule int, passes func(api.Alert) bool) (first api.Alert) {
	f.Helper()
	f.eventually(fmt.Sprint("rule ", rule, " has such an alert"), func() bool {
		found, _ := f.hq[0].Alerts(f.Context(), client.AlertSearch{})
		i := slices.IndexFunc(found, func(a api.Alert) bool { return a.Rule == rule && passes(a) })
		if i >= 0 {
			first = found[i]
		}
		return i >= 0
	})
	return first
}

func anyAlert(api.Alert) bool { return true }

func (f *fleet) says(m *machine, words string) {
	f.Helper()
	f.eventually(m.name+" says "+words, func() bool {
		got, _ := m.Fleet(f.Context())
		return strings.Contains(fmt.Sprint(got), words)
	})
}

func (f *fleet) refuses(err error, words string) {
	f.Helper()
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusConflict || !strings.Contains(refusal.Error(), words) {
		f.Errorf("want a refusal with %q, got %v", words, err)
	}
}

func (f *fleet) markNoValue(m *machine) error {
	sheet := strings.Replace(strings.Replace(sensors, "kind", "no value", 1), "60,\n", "60,-999\n", 1)
	return errorOf(m.ImportCatalog(f.Context(), api.CatalogImport{Sensors: []byte(sheet)}))
}

func (f *fleet) declareGateway(m *machine) error {
	return errorOf(m.ChangeGateway(f.Context(), api.GatewayRecord{Farm: 1, Name: "gateway", Quality: api.QualityOPCUA}))
}

func errorOf[T any](_ T, err error) error { return err }

// Alerts come throughout, so every restart lies in some windows. The power curve's alert is active across the farm's upgrade.
func TestAFleetIsUpgradedOneMachineAtATime(t *testing.T) {
	f := newFleet(t, previous, 3)
	first := f.hq[0]
	curve := f.addRule(first, curveRule)
	turbine := f.startTurbine()
	f.firstOf(1, anyAlert)

	for _, m := range f.hq[:2] {
		m.run(today)
		f.ready(f.hq...)
	}
	trends := f.addRule(first, trendsRule)
	if again := must.Get(first.ChangeRule(f.Context(), curve, api.RuleRequest{Text: curveRule})); !again.Unchanged {
		f.Errorf("the same text made version %d", again.Version)
	}
	f.refuses(f.markNoValue(first), "Upgrade hq3, farm 1")
	f.refuses(f.declareGateway(first), "Upgrade hq3")
	f.refuses(errorOf(first.AddWebhook(f.Context(), api.Webhook{Name: "SCADA", URL: "mqtt://127.0.0.1:9"})), "Upgrade hq3")
	turbine.weaken()
	for _, release := range []string{today, previous, today} { // Until a farm is upgraded, it can go back.
		f.hq[2].run(release)
		f.ready(f.hq...)
	}
	f.refuses(f.markNoValue(first), "Upgrade farm 1")
	weak := f.firstOf(curve, anyAlert)
	f.runs(curve, 1)
	f.runs(trends, 1)

	f.edges[0].run(today)
	f.says(f.edges[0], "an earlier release and this one don't work together")
	for _, m := range f.edges[1:] {
		m.run(today)
	}
	f.ready(f.edges...)
	f.runs(curve, 2)
	f.runs(trends, 2)
	f.runs(1, 1)
	spikes := turbine.calm()
	for _, m := range slices.Concat(f.hq, f.edges) {
		f.alerts(m, spikes+1, func(a api.Alert) bool { return complete(a) && (a.Rule == 1 || a.ID == weak.ID && a.Cleared == 0) })
	}
	must.Do(f.markNoValue(first))

	f.refusesToGoBack(first, previous)
	f.edges[0].stop()
	before := f.edges[0].files()
	if f.refusesToGoBack(f.edges[0], previous); !maps.Equal(before, f.edges[0].files()) {
		f.Error("the earlier release changed the data that it refused")
	}
}

func (m *machine) files() map[string]string {
	all := map[string]string{}
	must.Do(filepath.WalkDir(filepath.Join(m.dir, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && entry.Name() != "reserve" {
			all[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return all
}

// A record is complete only if headquarters gets the farm's seal from its own plan.
func TestAFarmOfThePreviousReleaseRunsWhatAFinalHeadquartersAdds(t *testing.T) {
	f := newFleet(t, previous, 1)
	hq := f.hq[0]
	turbine := f.startTurbine()
	turbine.calm()
	earlier := f.addRule(hq, curveRule)
	hq.run(today)
	f.ready(hq)
	must.Do(f.declareGateway(hq))
	f.runs(earlier, 2)
	later := f.addRule(hq, curveRule+" for 1s")
	f.runs(later, 1)
	f.refusesToGoBack(hq, previous)
	hq.run(today) // The farm's hello shows that it has what it was given.
	f.ready(hq)
	turbine.weaken()
	f.alerts(hq, 2, complete)
	f.alerts(f.edges[0], 2, complete)
	f.runs(later, 1)
}

func TestAnExportOfThePreviousReleaseVerifiesAsItDid(t *testing.T) {
	f := newFleet(t, previous, 1)
	hq, path := f.hq[0], filepath.Join(t.TempDir(), "export.zip")
	curve, turbine := f.addRule(hq, curveRule), f.startTurbine()
	turbine.calm()
	turbine.weaken()
	says := func(release string, args ...string) string {
		out, err := hq.command(f.Context(), release, args...).CombinedOutput()
		if err != nil {
			f.Fatalf("%s %v: %v\n%s", release, args, err, out)
		}
		return string(out)
	}
	says(previous, "export", f.firstOf(curve, complete).ID, "--output", path)
	// Today's program adds one line: that it was given no certificate.
	const origin = "Origin      NOT CHECKED. Without --certificate this proves no origin: anybody could have made or changed these files.\n"
	then, now := says(previous, "verify", path), says(today, "verify", path)
	if before, after, found := strings.Cut(now, origin); !found || before+after != then {
		f.Errorf("it said:\n%s\nand now says:\n%s", then, now)
	}
}

func TestAFarmThatIsUpgradedFirstWorksWithThePreviousHeadquarters(t *testing.T) {
	f := newFleet(t, previous, 1)
	hq := f.hq[0]
	curve := f.addRule(hq, curveRule)
	for _, m := range f.edges {
		m.run(today)
	}
	f.ready(f.edges...)
	turbine := f.startTurbine()
	turbine.weaken()
	f.alerts(hq, turbine.calm()+1, complete)
	hq.run(today)
	f.runs(curve, 2)
}

// The alert's window begins before its samples, so a piece has both samples and a gap.
func TestMachinesOfTwoReleasesFillTheirPacksAlike(t *testing.T) {
	f := newFleet(t, previous, 3)
	for _, m := range f.hq[:2] {
		m.run(today)
		f.ready(f.hq...)
	}
	f.send((&turbine{from: time.Now()}).fields)
	f.eventually("the old machine has samples", func() bool { return len(f.hq[2].packs()) > 0 })
	f.eventually("all machines have the same packs", func() bool {
		return bytes.Equal(f.hq[0].packs(), f.hq[2].packs()) && bytes.Equal(f.hq[1].packs(), f.hq[2].packs())
	})
}

func (m *machine) packs() (all []byte) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(m.dir, "data/archive/packs/*.pack"))) {
		all = append(all, must.Get(os.ReadFile(path))...)
	}
	return all
}

func TestAnEarlierReleaseIsRefusedWithNothingLost(t *testing.T) {
	f := newFleet(t, refused, 3)
	first, turbine := f.hq[0], f.startTurbine()
	f.eventually("the farm watches", func() bool { return must.Get(first.Rule(f.Context(), 1)).Coverage.Watched == 1 })
	first.run(today)
	f.says(first, "upgrade or retire hq2 and hq3 now")
	f.refuses(errorOf(first.SetRetention(f.Context(), api.Retention{Days: 30})), "Upgrade or retire hq2 and hq3")
	f.refuses(errorOf(first.AddToken(f.Context(), api.Token{Name: "maker", Role: api.Viewer, Farms: []int{1}})), "Upgrade or retire hq2 and hq3")
	for _, m := range f.hq[1:] {
		m.run(today)
	}
	f.says(first, "upgrade farm 1 now")
	f.firstOf(1, anyAlert)
	spikes := turbine.calm()
	for _, m := range f.edges {
		m.run(today)
	}
	f.alerts(first, spikes, complete)
}
