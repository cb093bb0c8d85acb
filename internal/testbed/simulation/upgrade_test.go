package simulation

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// atWork has the folders that release 0.1.0 left when a farm of two turbines on line protocol lost power.
// Its rules are:
//
//  1. read nacelle temp | only while tap position above 0.5 | alert if above 70 | snapshot only power
//  2. read tap position | alert if above 2.5 | snapshot only power
//  3. read gearbox oil temp | rolling mean 10s | alert if above 95 | snapshot only power
//
// The tap, which reports on change, went to 1 at 5 s. Rule 1 was stalled from 15 s, so only the hold shows
// that the nacelle was hot at 22 s. The link failed at 45 s. The oil was hot from 50 s, and rule 3 fired at 58.6 s.
// The power went at 75 s, with those alerts active, their windows open, and 40 s of samples only in memory.
const (
	atWork        = "testdata/upgrades/0.1.0-at-work.zip"
	atWorkStopped = 75 * second
	// After the upgrade the oil cools, and the nacelle is hot again.
	oilCools, hotAgain = 120 * second, 150 * second
)

type atWorkInventory struct {
	Origin    sample.Time
	Token     string
	Snapshots map[string]string // By alert.
}

func TestUpgradeOfAFarmAtWork(t *testing.T) {
	t.Parallel()
	// The power may also go during the upgrade, whose syncs here take 20 ms each.
	for _, cutAfter := range []time.Duration{0, 30 * time.Millisecond, 110 * time.Millisecond, 170 * time.Millisecond, 4 * time.Second} {
		t.Run(fmt.Sprint("power cut after ", cutAfter), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { upgradeAtWork(t, cutAfter) })
		})
	}
}

func upgradeAtWork(t *testing.T, cutAfter time.Duration) {
	r, finish := newRun(t, small())
	defer finish()
	r.build()
	folders, err := zip.OpenReader(atWork)
	r.check(err)
	defer folders.Close()
	var was atWorkInventory
	text, err := fs.ReadFile(folders, inventoryFile)
	r.check(err)
	r.check(json.Unmarshal(text, &was))

	r.token, r.origin = was.Token, was.Origin
	machines := slices.Concat(r.groups[0].machines, r.groups[1].machines)
	for _, m := range machines {
		r.halt(m, true)
		r.install(m, folders)
	}
	r.sleepUntil(atWorkStopped + 20*second)
	for _, m := range machines {
		r.bootAndCut(m, cutAfter)
	}
	for turbine := 1; turbine <= 2; turbine++ {
		creds := r.storedGateway(folders)
		r.work.Go(func() { r.sendBacklogAndOn(creds, turbine) })
	}
	r.sleepUntil(hotAgain + 90*second)
	r.checkUpgraded(&was)
}

// bootAndCut starts a machine. Unless cutAfter is zero, it is started again from its disk as that was some time into the start.
func (r *run) bootAndCut(m *machine, cutAfter time.Duration) {
	if cutAfter == 0 || m.farm == 0 {
		r.boot(m)
		return
	}
	disk, left := m.disk, m.disk
	disk.Slow(20 * time.Millisecond)
	cut := make(chan struct{})
	time.AfterFunc(cutAfter, func() {
		left = disk.Crash(rand.New(rand.NewPCG(uint64(cutAfter), 0)))
		close(cut)
	})
	r.boot(m)
	<-cut
	r.halt(m, true)
	m.disk = left
	r.boot(m)
}

func (r *run) storedGateway(folders fs.FS) *trust.Credentials {
	folder, err := fs.Sub(folders, "gateways")
	r.check(err)
	dir := r.TempDir()
	r.check(os.CopyFS(dir, folder))
	creds, err := trust.Load(dir)
	r.check(err)
	return creds
}

// sendBacklogAndOn sends all that 0.1.0 had not acknowledged, and then goes on. It never repeats the tap.
func (r *run) sendBacklogAndOn(creds *trust.Credentials, turbine int) {
	host := r.net.Host(fmt.Sprint("old-gateway-", turbine), creds.Identity())
	defer host.Close()
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		conn, err := host.Dial(ctx, addr, influxService, anyone)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: 1})), nil
	}
	web := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DialTLSContext: dial}}
	post := func(body []byte) bool {
		response, err := web.Post("https://"+ipOf(1, turbine)+port+"/write", "text/plain", bytes.NewReader(body))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusNoContent
	}
	for at := atWorkStopped + 100*milli; r.ctx.Err() == nil; {
		var body []byte
		for end := at + 500*milli; at < end; at += 100 * milli {
			nacelle, oil := 20, 101
			if hotAgain <= at && at < hotAgain+second {
				nacelle = 85
			}
			if at > oilCools {
				oil = 60
			}
			body = fmt.Appendf(body, "scada,turbine=%d nacelle_temp=%d,gearbox_oil_temp=%d,power=1500 %d\n", turbine, nacelle, oil, r.origin+at)
		}
		r.sleepUntil(at)
		for r.ctx.Err() == nil && !post(body) {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (r *run) checkUpgraded(was *atWorkInventory) {
	hq := r.groups[0].api
	var got []string
	for _, a := range r.list(r.groups[0]) {
		at := sample.Time(a.Time) - r.origin
		got = append(got, fmt.Sprintf("rule %d, turbine %d, %.1f s", a.Rule, a.Turbine, at.Seconds()))
		if id, old := was.Snapshots[a.ID]; old && id != a.Snapshot || a.Active || a.Standing != api.Confirmed || a.Revision == 0 {
			r.Errorf("an alert has a new snapshot, or is not cleared, confirmed and saved: %+v", a)
		}
		d, err := hq.Download(r.ctx, client.SampleRequest{Alert: a.ID})
		r.check(err)
		d.Close()
		// Only what 0.1.0 had in memory alone may be missing, and the source is not to blame.
		inMemory := sample.Span{From: r.origin + atWorkStopped - 45*second, To: r.origin + atWorkStopped + second}
		for _, m := range d.Manifest.Picture.Missing {
			span, reason := spanOf(m.Span), records.Reason(m.Reason)
			if at > 30*second && m.Stream.Step == 0 && (span.Clip(inMemory) != span || reason != records.CopiesLost) {
				r.Errorf("%s lacks %s, %s: %s", got[len(got)-1], m.Name, r.relative(span), m.Reason)
			}
		}
	}
	slices.Sort(got)
	want := []string{
		"rule 1, turbine 1, 150.0 s", "rule 1, turbine 1, 22.0 s", "rule 1, turbine 2, 150.0 s", "rule 1, turbine 2, 22.0 s",
		"rule 3, turbine 1, 58.6 s", "rule 3, turbine 2, 58.6 s",
	}
	if !slices.Equal(got, want) {
		r.Errorf("the alerts are %q, want %q", got, want)
	}
}
