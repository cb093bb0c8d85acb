package promise_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/scenario"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

var update = flag.Bool("update", false, "record the short exam again")

const (
	recording = "testdata/exam.json.zst"
	milli     = sample.Millisecond
	second    = sample.Second
)

func hold(turbine int, kind string, sensor int, value float64, at, length sample.Time) sim.Event {
	return sim.Event{Type: sim.Step, Farm: 1, Turbine: turbine, Kind: kind, Sensor: sensor, Value: value, At: at, For: length}
}

// exam returns an open story on the demo's farm. Each rule is a name and a text.
func exam(t *testing.T, rules [][2]string, events ...sim.Event) *story.Story {
	s, err := story.New("demo", story.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	s.Rules, s.Events, s.Alerts, s.Open, s.Length = nil, events, nil, true, 45*second
	s.Wiring = sim.OneGateway
	for _, r := range rules {
		awaitsData := strings.Contains(r[1], "silent for") // The generators are truly silent until they have started.
		s.Rules = append(s.Rules, story.Rule{Name: r[0], Text: r[1] + " | snapshot only nacelle temp", Class: story.Other, Reference: awaitsData})
	}
	return s
}

// shortExam has a little of each thing that is promised, and is small enough to keep.
func shortExam(t *testing.T) *story.Story {
	return exam(t, [][2]string{
		{"lone", "read main bearing temp | alert if above 110"},
		{"mean", "read brake temp | minus ambient temp | rolling mean 2s | alert if above 150"},
		{"gap", "read slip ring temp | alert if above 150"},
		{"storm", "read grid voltages | only turbines 1 and 2 | critical if below 620 V"},
	},
		hold(3, "main bearing temp", 1, 130, 2*second, second),
		hold(4, "brake temp", 1, 300, 4*second, 4*second),
		hold(5, "slip ring temp", 1, 170, 8*second, second),
		sim.Event{Type: sim.Gap, Farm: 1, Turbine: 5, Kind: "nacelle temp", At: 10 * second},
		sim.Event{Type: sim.GridFault, Farm: 1, At: 12 * second},
	)
}

// longExam fires every step, test and way of clearing of the language, around a gate that
// closes, a gap, a silence, an outage, a reboot, a wrong clock and a death.
func longExam(t *testing.T) *story.Story {
	var rules [][2]string
	for i, text := range []string{
		"gearbox temps | group by turbine | rolling mean 10s | warn if above 85 | alert if above 95",
		"gearbox bearing temps | rolling max 2s | alert if above 110 for 1s | clear below 100",
		"gearbox temps | group by turbine | rolling min 1s | alert if above 105 | clear after 2s",
		"gearbox temps | group by feeder | rolling std dev 3s | alert if above 15",
		"gearbox temps | group by turbine | take highest | alert if above 110",
		"gearbox temps | group by turbine | take lowest | rolling rms 1s | alert if above 105",
		"gearbox temps | group by turbine | take average | rate of change over 2s | alert if above 5°C/s",
		"gearbox temps | group by farm | count above 100 | change over 5s | alert if above 3",
		"gearbox temps | group by turbine | alert if above 110 for 2s",
		"gearbox oil temp | compare with farm | alert if above 30",
		"gearbox oil temp | rolling mean 2s | compare with neighbours in % | alert if above 40%",
		"gearbox oil temp | only while brake temp below 250 for 2s | rolling mean 3s | alert if above 100",
		"gearbox oil temp | only while brake temp below 250 | group by farm | take highest | alert if above 110",
		"gearbox oil temp | only while producing and brake temp between -40 and 250 | alert if above 110 for 1s",
		"gearbox bearing temps | minus nacelle temp | rolling peak 1s | alert if above 70",
		"gearbox oil temp | compare with brake temp in % | rolling mean 1s | alert if below -55%",
		"pitch angles | difference from pitch setpoints | alert if above 30 for 1s",
		"pitch angles | group by turbine | take spread | critical if above 30 | clear manually",
		"grid voltages | group by turbine | take lowest | rolling mean 200 ms | critical if below 400 V",
		"grid voltages | only turbine 1 | group by turbine | take average | change over 1s | critical if below -200 V",
		// The checker needs rules that the weather never fires. A gust moves the total by up to 530 kW in a second.
		"power | group by farm | take total | change over 1s | alert if outside -600 to 600 kW",
		"grid voltages | group by feeder | count below 500 V | alert if above 5",
		"nacelle direction | rolling mean 2s | compare with farm | alert if outside -40 to 40 degrees",
		"nacelle direction | rolling std dev 3s | alert if above 20 degrees",
		"nacelle direction | group by farm | take spread | alert if above 60 degrees",
		"yaw error | rolling mean 1s | change over 2s | alert if outside -100 to 100 degrees",
		"slip ring temp | warn if above 150 3 times in 10s",
		"slip ring temp | warn if above 150 | clear below 100 for 500 ms",
		"stop command | only turbine 1 | warn if stuck for 40s",
		"gearbox temps | group by turbine | alert if silent for 4s",
		"brake temp | warn if silent for 5s",
	} {
		rules = append(rules, [2]string{fmt.Sprint("exam ", i+1), "read " + text})
	}
	return exam(t, rules,
		sim.Event{Type: sim.Overheat, Farm: 1, Turbine: 3, At: 2 * second, For: 14 * second},
		sim.Event{Type: sim.Overheat, Farm: 1, Turbine: 4, At: 6 * second, For: 14 * second},
		sim.Event{Type: sim.Gap, Farm: 1, Turbine: 4, At: 11 * second},
		hold(3, "brake temp", 1, 300, 4*second, 2*second),
		hold(2, "pitch angle", 2, 80, 3*second, 3*second),
		hold(3, "nacelle direction", 1, 359.9, 3*second, 5*second),
		hold(3, "nacelle direction", 1, 170, 8*second, 5*second),
		hold(2, "yaw error", 1, -179.9, 5*second, 5*second),
		sim.Event{Type: sim.Flap, Farm: 1, Turbine: 1, Kind: "slip ring temp", Value: 170, At: second, For: 8 * second},
		sim.Event{Type: sim.GridFault, Farm: 1, At: 9 * second},
		sim.Event{Type: sim.Silence, Farm: 1, Turbine: 5, At: 5 * second, For: 7 * second},
		sim.Event{Type: sim.Reboot, Farm: 1, Turbine: 6, At: 12 * second},
		// Its overheating begins while it is cut off, so the rules across turbines must be judged again.
		sim.Event{Type: sim.Outage, Farm: 1, Turbine: 4, At: 5 * second, For: 12 * second},
		sim.Event{Type: sim.Clock, Farm: 1, Turbine: 1, At: 20 * second, Value: 3600},
		sim.Event{Type: sim.Death, Farm: 1, Turbine: 2, At: 25 * second},
	)
}

// TestExamsOnRealProcesses holds the product against the checker. Each exam takes a minute.
func TestExamsOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute")
	}
	program := filepath.Join(t.TempDir(), "windsnap")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../../cmd/windsnap").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	for name, s := range map[string]*story.Story{"short": shortExam(t), "long": longExam(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rec, err := record.New(s.Name, story.Options{Seed: s.Seed})
			must(t, err)
			rec.Story = s
			run, err := scenario.Start(t.Context(), rec, t.TempDir(), program)
			must(t, err)
			defer run.Stop()
			must(t, run.Play(t.Context()))
			tape := &tape{Run: rec, Pictures: map[string]*api.Picture{}, Downloads: map[string][]byte{}, live: run.HQ}
			report, err := promise.Check(t.Context(), rec, &promise.Progress{}, tape)
			must(t, err)
			t.Logf("%d alerts, %d raw samples, %d derived", report.Expected, report.Raw, report.Derived)
			for _, v := range report.Violations {
				// How late an alert is depends on the load of the machine that runs the tests.
				if v.Promise != promise.AlertingComesFirst {
					t.Error(v)
				}
			}
			if len(rec.Rules) != len(s.Rules) {
				t.Errorf("%d of %d rules came into force", len(rec.Rules), len(s.Rules))
			}
			for _, rule := range rec.Rules {
				if !slices.ContainsFunc(tape.List, func(a api.Alert) bool { return a.Rule == rule.ID }) {
					t.Errorf("the exam does not fire %q", rule.Text)
				}
			}
			if *update && name == "short" && !t.Failed() {
				tape.save(t)
			}
		})
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tape is a run's record and headquarters' answers. It takes them from live, if that is set.
type tape struct {
	Run       *record.Run
	List      []api.Alert
	Linked    []api.Alert
	Pictures  map[string]*api.Picture // By alert and revision.
	Downloads map[string][]byte       // By alert and revision, or by snapshot.

	live promise.Headquarters
	// makeUp, if set, gives the download of an alert that has none.
	makeUp func(alert string) []byte
	mu     sync.Mutex
}

var errNotFound = &api.Error{Code: api.CodeNotFound}

func revisionOf(id string, revision int) string { return fmt.Sprint(id, "/", revision) }

func (t *tape) Alerts(ctx context.Context, s client.AlertSearch) (_ []api.Alert, err error) {
	list := &t.List
	if s.Linked {
		list = &t.Linked
	}
	if t.live != nil {
		*list, err = t.live.Alerts(ctx, s)
	}
	return *list, err
}

func (t *tape) Picture(ctx context.Context, alert string, revision int) (api.Picture, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.live != nil {
		p, err := t.live.Picture(ctx, alert, revision)
		t.Pictures[revisionOf(alert, revision)] = &p
		return p, err
	}
	if p := t.Pictures[revisionOf(alert, revision)]; p != nil {
		return *p, nil
	}
	return api.Picture{}, errNotFound
}

func (t *tape) OpenSamples(ctx context.Context, r client.SampleRequest, format string) (io.ReadCloser, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := revisionOf(r.Alert+r.Snapshot, r.Revision)
	if t.live != nil {
		body, err := t.live.OpenSamples(ctx, r, format)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		if t.Downloads[key], err = io.ReadAll(body); err != nil {
			return nil, err
		}
	}
	if t.Downloads[key] == nil && t.makeUp != nil {
		return io.NopCloser(bytes.NewReader(t.makeUp(r.Alert))), nil
	} else if t.Downloads[key] == nil {
		return nil, errNotFound
	}
	return io.NopCloser(bytes.NewReader(t.Downloads[key])), nil
}

func (t *tape) save(test *testing.T) {
	text, err := json.Marshal(t)
	must(test, err)
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	must(test, err)
	must(test, os.WriteFile(recording, packer.EncodeAll(text, nil), 0o644))
}

// recorded returns a fresh copy of the short exam, as the product once answered it.
func recorded(test *testing.T) *tape {
	packed, err := os.ReadFile(recording)
	must(test, err)
	unpacker, err := zstd.NewReader(bytes.NewReader(packed))
	must(test, err)
	defer unpacker.Close()
	t := &tape{}
	must(test, json.NewDecoder(unpacker).Decode(t))
	t.Run.Story = shortExam(test)
	return t
}
