package simulation

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/influx"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const (
	influxService = "influx/1"
	lineStep      = 100 * milli
)

// The rules of a fieldStory, by their ids.
const (
	whileTapped = 1 + iota
	tapIsHigh
	oilIsHot
)

var fieldRules = []string{
	"read nacelle temp | only while tap position above 0.5 | alert if above 70 | snapshot only power",
	"read tap position | alert if above 2.5 | snapshot only power",
	"read gearbox oil temp | rolling mean 10s | alert if above 95 | snapshot only power",
}

// tap is a value that the report-on-change sensor takes.
type tap struct {
	at    sample.Time
	value float64
}

// fieldStory is a farm whose turbines all send the same by line protocol, one request at a time.
// Its times count from the origin.
type fieldStory struct {
	edges  int
	taps   []tap
	hot    []sample.Time // The nacelle is hot for a second after each.
	hotOil sample.Span
	faults []fault
	// drops makes the gateways give up on a request that fails, and on what they read meanwhile.
	drops bool
	// roams makes them send each request to the next edge.
	roams bool
	// whole says that a copy of everything survives, so no snapshot may lack anything.
	whole bool
	// alerts is when each rule must raise one on every turbine.
	alerts map[int][]sample.Time
}

type fieldRun struct {
	*run
	fieldStory
	tapKind int
}

func (s *fieldStory) tapAt(at sample.Time) (value float64) {
	for _, t := range s.taps {
		if t.at <= at {
			value = t.value
		}
	}
	return value
}

// lines returns what a turbine reads in the step that ends at a time.
func (f *fieldRun) lines(out []byte, turbine int, at sample.Time) []byte {
	nacelle, oil := 20, 60
	if slices.ContainsFunc(f.hot, func(from sample.Time) bool { return from <= at && at < from+second }) {
		nacelle = 85
	}
	if f.hotOil.Has(at) {
		oil = 101
	}
	for _, t := range f.taps {
		if at-lineStep < t.at && t.at <= at {
			out = fmt.Appendf(out, "scada,turbine=%d tap_position=%g %d\n", turbine, t.value, f.origin+t.at)
		}
	}
	return fmt.Appendf(out, "scada,turbine=%d nacelle_temp=%d,gearbox_oil_temp=%d,power=1500 %d\n", turbine, nacelle, oil, f.origin+at)
}

// send is a turbine's gateway. It sends a second at most in a request, and the same again to the next edge if that fails.
func (f *fieldRun) send(turbine int, from sample.Time) {
	id := trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateways"}
	creds, err := f.authority.Issue(id)
	if err != nil {
		f.Error(err)
		return
	}
	host, config := f.net.Host(gatewayAddr(1, turbine), id), creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: 1})
	defer host.Close()
	web := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		conn, err := host.Dial(ctx, addr, influxService, anyone)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, config), nil
	}}}
	post := func(edge int, body []byte) bool {
		response, err := web.Post("https://"+ipOf(1, 1+edge%f.edges)+port+"/write", "text/plain", bytes.NewReader(body))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNoContent {
			f.log.of("gateways").Info("refused", "turbine", turbine, "answer", text)
		}
		return response.StatusCode < http.StatusInternalServerError
	}
	for edge, next := turbine, from; f.ctx.Err() == nil; {
		if f.sleepUntil(next); f.roams {
			edge++
		}
		var body []byte
		for end := min(f.now(), next+second-1); next <= end; next += lineStep {
			body = f.lines(body, turbine, next)
		}
		for f.ctx.Err() == nil && !post(edge, body) {
			edge++
			if time.Sleep(50 * time.Millisecond); f.drops {
				next = (f.now()/lineStep + 1) * lineStep
				break
			}
		}
	}
}

// playField runs a story, and checks its alerts and their snapshots.
func playField(t *testing.T, story fieldStory) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &script{seed: 1, hq: 1, farms: 1, edges: story.edges, turbines: 6, faults: story.faults, switchings: []sample.Time{}, sync: 2 * time.Millisecond}
		ctx, cancel := context.WithCancel(t.Context())
		f := &fieldRun{&run{origin: sample.Now() + setUp}, story, len(s.catalog().Kinds)}
		f.world = &world{
			T: t, script: s, ctx: ctx, rng: rand.New(rand.NewPCG(s.seed, 1)), log: &logbook{origin: f.origin.UTC()},
			traffic: traffic{saved: map[place][]savedSpans{}},
		}
		f.booted = func(m *machine, host *memnet.Host, e *edge.Edge) {
			l := host.Listen(influxService, anyone)
			f.work.Go(func() { influx.Serve(ctx, l, field.TLS(m.creds), e.Inputs()) })
		}
		defer f.finish(cancel)
		f.build()
		hq := f.groups[0].api
		f.check(hq.WaitReady(ctx))
		_, err := hq.SetCatalog(ctx, s.wholeCatalog())
		f.check(err)
		for i, text := range fieldRules {
			_, err := hq.AddRule(ctx, api.RuleRequest{Name: fmt.Sprint("rule ", i+1), Text: text, Confirm: true})
			f.check(err)
		}
		f.sleepUntil(0)
		for _, m := range f.groups[1].machines {
			f.at(5*second, func() { m.oldDisk = m.disk.Crash(nil) })
		}
		for turbine := 1; turbine <= s.turbines; turbine++ {
			f.work.Go(func() { f.send(turbine, 0) })
		}
		f.perform()
		last := f.now()
		for _, times := range story.alerts {
			last = max(last, slices.Max(times))
		}
		f.sleepUntil(last + 45*second)
		f.checkAlerts()
	})
}

func (f *fieldRun) checkAlerts() {
	var err error
	f.run.alerts, err = f.groups[0].api.Alerts(f.ctx, client.AlertSearch{})
	f.check(err)
	slices.Reverse(f.run.alerts)
	got := map[[2]int][]sample.Time{}
	for _, a := range f.run.alerts {
		got[[2]int{a.Rule, a.Turbine}] = append(got[[2]int{a.Rule, a.Turbine}], sample.Time(a.Time)-f.origin)
		if f.checkSnapshot(a); a.Active {
			f.Errorf("promise 8: %s has not cleared", f.describe(a))
		}
	}
	for rule := 1; rule <= len(fieldRules); rule++ {
		for turbine := 1; turbine <= f.turbines; turbine++ {
			if times := got[[2]int{rule, turbine}]; !slices.Equal(times, f.fieldStory.alerts[rule]) {
				f.Errorf("promise 8: rule %d has alerts on turbine %d at %v, want %v", rule, turbine, times, f.fieldStory.alerts[rule])
			}
		}
	}
}

// checkSnapshot wants no gap blamed on a source that lost nothing, no outdated value, and an export that verifies.
func (f *fieldRun) checkSnapshot(a api.Alert) {
	hq, request := f.groups[0].api, client.SampleRequest{Alert: a.ID}
	d, err := hq.Download(f.ctx, request)
	f.check(err)
	defer d.Close()
	for _, m := range d.Manifest.Picture.Missing {
		span, reason := spanOf(m.Span), records.Reason(m.Reason)
		dropped := f.drops && m.Stream.Kind != f.tapKind && (reason == records.SourceSilent || reason == assemble.SequenceGap)
		if (f.whole || reason != records.CopiesLost && reason != assemble.CauseMissing) && span.To > f.origin+second && !dropped {
			f.Errorf("promise 4: %s lacks %s, %s: %s", f.describe(a), m.Name, f.relative(span), m.Reason)
		}
	}
	f.check(d.Each(func(s *api.Sample) error {
		if at := sample.Time(s.Time) - f.origin; s.Stream.Step == 0 && s.Stream.Kind == f.tapKind &&
			(float64(s.Value) != f.tapAt(at) || !slices.Contains(f.taps, tap{sample.Time(s.Source) - f.origin, float64(s.Value)})) {
			f.Errorf("promise 6: %s has the tap at %v at %.3f s", f.describe(a), s.Value, at.Seconds())
		}
		return nil
	}))
	if problems := f.verify(request); len(problems) > 0 {
		f.Errorf("%s doesn't verify: %v", f.describe(a), problems)
	}
}

// verify does what "windsnap verify" would with an export.
func (w *world) verify(request client.SampleRequest) (problems []string) {
	body, err := w.groups[0].api.Export(w.ctx, request, client.ExportOptions{Format: export.CSV})
	w.check(err)
	defer body.Close()
	data, err := io.ReadAll(body)
	w.check(err)
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	w.check(err)
	opened, err := export.OpenFS(files)
	w.check(err)
	verdict, err := opened.Verify(w.ctx)
	w.check(err)
	return verdict.Problems
}

// losing returns faults of some edges, which strike just after the samples of 40 s are sent.
func losing(kind faultKind, length sample.Time, machines ...int) (faults []fault) {
	for _, m := range machines {
		faults = append(faults, fault{kind: kind, at: 40*second + 30*milli, length: length, farm: 1, machine: m})
	}
	return faults
}

func TestReportOnChangeOutlastsBothCopies(t *testing.T) {
	// A change at 39.9 s is acknowledged just before the loss, one at 40 s is under way, and one at 41 s comes during it.
	for name, c := range map[string]struct {
		edges  int
		faults []fault
		closes []sample.Time
	}{
		"a blackout":                   {3, losing(powerOff, 10*second, 1, 2, 3), []sample.Time{39900 * milli, 40 * second, 41 * second}},
		"a blackout, and a disk wiped": {3, slices.Concat(losing(wipe, 10*second, 1), losing(powerOff, 10*second, 2, 3)), []sample.Time{41 * second}},
		"a blackout, and an old disk":  {3, slices.Concat(losing(oldDisk, 10*second, 2), losing(powerOff, 10*second, 1, 3)), []sample.Time{39900 * milli}},
		"two of five":                  {5, losing(kill, 8*second, 3, 5), []sample.Time{39900 * milli}},
		"three of five":                {5, losing(powerOff, 12*second, 2, 3, 4), []sample.Time{41 * second}},
	} {
		t.Run(name+": the gate stays open", func(t *testing.T) {
			hot := []sample.Time{10 * second, 30 * second, 65 * second}
			playField(t, fieldStory{
				edges: c.edges, faults: c.faults, taps: []tap{{0, 0}, {20 * second, 1}}, hot: hot,
				alerts: map[int][]sample.Time{whileTapped: hot[1:]},
			})
		})
		for _, at := range c.closes {
			t.Run(fmt.Sprint(name, ": the gate closes at ", at.Seconds()), func(t *testing.T) {
				playField(t, fieldStory{
					edges: c.edges, faults: c.faults, taps: []tap{{0, 1}, {at, 0}, {62 * second, 3}, {64 * second, 1}},
					hot:    []sample.Time{20 * second, 46 * second, 58 * second, 66 * second},
					alerts: map[int][]sample.Time{whileTapped: {20 * second, 66 * second}, tapIsHigh: {62 * second}},
				})
			})
		}
	}
}

// The value may have changed in what the gateway dropped, so it stays unknown. The last alert's
// snapshot starts long after the blackout, and must still give that as the reason.
func TestReportOnChangeIsNotRestoredOverAGatewaysLoss(t *testing.T) {
	playField(t, fieldStory{
		edges: 3, faults: losing(powerOff, 10*second, 1, 2, 3), drops: true, taps: []tap{{0, 1}, {44 * second, 0}, {100 * second, 1}},
		hot:    []sample.Time{20 * second, 65 * second, 105 * second},
		alerts: map[int][]sample.Time{whileTapped: {20 * second, 105 * second}},
	})
}

// With no quorum, the two edges that are left number and hold the samples. The others then return
// with notes that are out of date, and with homes that don't know that they were replaced.
func TestFieldSamplesOfAFarmWithNoQuorum(t *testing.T) {
	for _, kind := range []faultKind{pause, isolate} {
		t.Run(string(kind), func(t *testing.T) {
			playField(t, fieldStory{
				edges: 5, faults: losing(kind, 14*second, 1, 3, 4), taps: []tap{{0, 1}, {50 * second, 0}, {70 * second, 3}, {71 * second, 1}},
				hot: []sample.Time{65 * second}, alerts: map[int][]sample.Time{tapIsHigh: {70 * second}},
			})
		})
	}
}

// A home that is cut off still gets some of a roaming gateway's requests, and must not take the rest for lost.
func TestRoamingGatewayAndAHomeThatIsCutOff(t *testing.T) {
	playField(t, fieldStory{
		edges: 3, faults: losing(isolate, 14*second, 1), roams: true, taps: []tap{{0, 1}, {45 * second, 0}, {60 * second, 3}, {61 * second, 1}},
		hot: []sample.Time{58 * second}, alerts: map[int][]sample.Time{tapIsHigh: {60 * second}},
	})
}

// These pairs hold both copies of some turbines' oil temperatures, and are not those turbines' homes.
func TestRollingStepOutlastsBothHolders(t *testing.T) {
	for name, faults := range map[string][]fault{"paused": losing(pause, 12*second, 3, 4), "dead": losing(powerOff, never, 1, 2)} {
		t.Run(name, func(t *testing.T) {
			f := fieldStory{edges: 5, faults: faults, taps: []tap{{0, 1}}, hotOil: sample.Span{From: 40 * second, To: minute}}
			f.alerts = map[int][]sample.Time{oilIsHot: {48600 * milli}}
			playField(t, f)
		})
	}
}
