//go:build releases && linux

package releases

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

func complete(a api.Alert) bool { return a.State == api.Complete }

const sound = "oil_temp=60,alarm_code=0"

func TestHeadquartersIsUpgradedOneMachineAtATime(t *testing.T) {
	f := newFleet(t, previous, 3)
	ctx, first, last := f.Context(), f.hq[0], f.hq[2]
	f.overheatAfter(40 * time.Second)
	for _, step := range []struct {
		*machine
		release string
	}{{first, today}, {first, previous}, {first, today}, {f.hq[1], today}} {
		step.run(step.release)
		f.ready(f.hq...)
	}
	alert := f.alerts(first, 1, complete)[0]

	changes := map[string]func() error{
		"a note": func() error { return errorOf(first.Review(ctx, alert.Snapshot, api.ReviewRequest{Note: new("seen")})) },
		"a hold": func() error { return errorOf(first.Review(ctx, alert.Snapshot, api.ReviewRequest{Hold: new(true)})) },
		"a rule": func() error {
			return errorOf(first.AddRule(ctx, api.RuleRequest{Text: "read oil temp | warn if between 1 and 2", Confirm: true}))
		},
		"a snapshot by hand": func() error {
			return errorOf(first.TakeSnapshot(ctx, api.SnapshotRequest{Farm: 1, Turbines: []int{1}}))
		},
		"an account for one farm": func() error {
			return errorOf(first.AddToken(ctx, api.Token{Name: "maker", Role: api.Viewer, Farms: []int{1}}))
		},
		"retention": func() error { return errorOf(first.SetRetention(ctx, api.Retention{Days: 30})) },
	}
	for what, change := range changes {
		if refusal, ok := errors.AsType[*api.Error](change()); !ok || refusal.Status != http.StatusConflict || !strings.Contains(refusal.Error(), "Upgrade or retire hq3") {
			f.Errorf("%s, before the last machine's upgrade: %v", what, refusal)
		}
	}
	f.alerts(last, 1, func(a api.Alert) bool { return a.Review == nil }) // What was refused has left no trace.
	must.Get(first.AddJoinCode(ctx, api.JoinCode{HQ: true}))
	must.Get(last.Review(ctx, alert.Snapshot, api.ReviewRequest{Hold: new(true)}))
	for _, m := range []*machine{first, last} { // Each release rewrites the held alert's row.
		must.Get(m.Acknowledge(ctx, api.Action{Alerts: []string{alert.ID}, Note: "seen at " + m.name}))
	}

	last.run(today)
	f.ready(f.hq...)
	held := func(a api.Alert) bool { return a.Review != nil && a.Review.Hold && a.Ack != nil }
	for _, m := range f.hq {
		f.alerts(m, 1, held)
		if picture := must.Get(m.Picture(ctx, alert.ID, 0)); !complete(picture.Alert) {
			f.Errorf("%s has the held snapshot as %s", m.name, picture.Alert.State)
		}
	}
	for what, change := range changes {
		if err := change(); err != nil {
			f.Errorf("%s, after the upgrade: %v", what, err)
		}
	}
	f.refusesToGoBack(first, previous)
}

func errorOf[T any](_ T, err error) error { return err }

func TestAFarmIsUpgradedAfterHeadquarters(t *testing.T) {
	f := newFleet(t, previous, 1)
	ctx, hq := f.Context(), f.hq[0]
	hq.run(today)
	f.ready(hq)
	must.Get(hq.ImportCatalog(ctx, api.CatalogImport{Layout: []byte("farm,turbine,turbine name\n1,1,NH_A1\n")}))
	rule := must.Get(hq.AddRule(ctx, api.RuleRequest{Text: "read alarm code | alert if it is 3130", Confirm: true}))
	var faulty atomic.Bool
	f.send(func() string {
		if faulty.Load() {
			return "oil_temp=120,alarm_code=3130"
		}
		return sound
	})
	f.eventually("the farm has the changes, and says what it watches", func() bool {
		fleet, got := must.Get(hq.Fleet(ctx)), must.Get(hq.Rule(ctx, rule.ID)).Coverage
		return fleet.Farms[0].Config == fleet.Config && got.Watched == 1
	})

	began := time.Now()
	for _, m := range f.edges {
		m.run(today)
	}
	f.ready(f.edges...)
	f.eventually("the farm runs all that headquarters has", func() bool {
		own, _ := f.edges[0].Catalog(ctx)
		return reflect.DeepEqual(own, must.Get(hq.Catalog(ctx))) && must.Get(hq.Rule(ctx, rule.ID)).Coverage.Watched == 1
	})

	// The alerts' windows reach back across the upgrade.
	time.Sleep(time.Until(began.Add(32 * time.Second)))
	faulty.Store(true)
	f.alerts(hq, 2, complete)
}

func TestAFarmThatIsUpgradedFirstKeepsItsSamplesForHeadquarters(t *testing.T) {
	f := newFleet(t, previous, 1)
	hq := f.hq[0]
	for _, m := range f.edges {
		m.run(today)
	}
	f.ready(f.edges...)
	f.overheatAfter(40 * time.Second)
	f.alerts(hq, 1, func(api.Alert) bool { return true })
	f.eventually("the farm says what it waits for", func() bool {
		got, _ := hq.Fleet(f.Context())
		return strings.Contains(fmt.Sprint(got), "Headquarters runs an earlier release")
	})
	hq.run(today)
	f.alerts(hq, 1, complete)
}

// The alert's window begins before its samples, so a piece has both samples and a gap.
func TestMachinesOfTwoReleasesFillTheirPacksAlike(t *testing.T) {
	f := newFleet(t, previous, 3)
	for _, m := range f.hq[:2] {
		m.run(today)
		f.ready(f.hq...)
	}
	f.overheatAfter(5 * time.Second)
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

func (f *fleet) overheatAfter(wait time.Duration) {
	began := time.Now()
	f.send(func() string {
		if time.Since(began) > wait {
			return "oil_temp=120,alarm_code=0"
		}
		return sound
	})
}

func TestAFarmOfThePreviousReleaseWorksWithTodaysHeadquarters(t *testing.T) {
	f := newFleet(t, previous, 1)
	f.hq[0].run(today)
	f.ready(f.hq...)
	f.overheatAfter(40 * time.Second)
	f.alerts(f.hq[0], 1, complete)
	f.alerts(f.edges[0], 1, complete)

	// Its next hello tells of that record.
	f.hq[0].run(today)
	f.ready(f.hq...)
	must.Get(f.hq[0].AddRule(f.Context(), api.RuleRequest{Text: "read oil temp | warn if above 100", Confirm: true}))
	f.alerts(f.hq[0], 2, complete)
}

func TestAnEarlierReleaseIsRefusedWithNothingLost(t *testing.T) {
	f := newFleet(t, refused, 3)
	says := func(words string) {
		f.eventually("headquarters says "+words, func() bool {
			got, _ := f.hq[0].Fleet(f.Context())
			return strings.Contains(fmt.Sprint(got), words)
		})
	}
	f.overheatAfter(40 * time.Second)
	f.eventually("the farm watches", func() bool { return must.Get(f.hq[0].Rule(f.Context(), 1)).Coverage.Watched == 1 })
	f.hq[0].run(today)
	says("upgrade or retire hq2 and hq3 now")
	for _, m := range f.hq[1:] {
		m.run(today)
	}
	says("upgrade farm 1 now")
	f.alerts(f.hq[0], 1, func(api.Alert) bool { return true })
	for _, m := range f.edges {
		m.run(today)
	}
	f.alerts(f.hq[0], 1, complete)
}

// The alert is active throughout, and its window has the restarts.
func TestAFleetOfTheLatestReleaseIsUpgradedInTheMiddleOfAnAlert(t *testing.T) {
	f := newFleet(t, latest, 3)
	f.overheatAfter(40 * time.Second)
	before := f.alerts(f.hq[0], 1, func(a api.Alert) bool { return a.Snapshot != "" })[0]
	for _, m := range f.hq {
		m.run(today)
		f.ready(f.hq...)
	}
	for _, release := range []string{latest, today} { // Headquarters can go back.
		f.hq[0].run(release)
		f.ready(f.hq...)
	}
	for _, m := range f.edges {
		m.run(today)
	}
	f.ready(f.edges...)
	for _, m := range slices.Concat(f.hq, f.edges) {
		f.alerts(m, 1, func(a api.Alert) bool { return complete(a) && a.ID == before.ID && a.Snapshot == before.Snapshot })
	}
	f.refusesToGoBack(f.edges[0], latest)
}
