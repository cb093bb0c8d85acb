//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

const directSensors = `name,unit,hz,on change,node,register,register type
counter,,50,yes,nsu=urn:example:turbine;s=Counter
door,,1,yes,ns=2;s=Door
ticks,,50,,ns=2;s=Counter
sampled,,50,yes,ns=2;s=Sampled
broken,,1,yes,ns=2;s=Broken
uptime,s,2,,,input 0,uint16
`

// directFarm has three edges, each of which owns the connections to one turbine. The turbines share their servers.
type directFarm struct {
	*launch.Cluster
	t              *testing.T
	hq             *client.API
	server, device *peers.Server
}

// prepareToKeep returns a fleet's folder. If the test fails, that is left in place, and its machines' logs are printed.
func prepareToKeep(t *testing.T, fleet launch.Fleet) *launch.Layout {
	dir := must.Get(os.MkdirTemp("", "windsnap-direct-")) //nolint:usetesting // It must outlast a test that fails.
	layout := must.Get(launch.Prepare(dir, fleet))
	t.Cleanup(func() {
		if layout.Release(); !t.Failed() {
			must.Do(os.RemoveAll(dir))
			return
		}
		for _, node := range layout.Nodes {
			log, _ := os.ReadFile(layout.Path(node, launch.LogFile))
			t.Logf("%s, whose data is kept in %s:\n%s", node.Name, dir, log)
		}
	})
	return layout
}

func startDirectFarm(t *testing.T) *directFarm {
	fleet := launch.Default()
	fleet.Edges, fleet.Relays, fleet.Link.Off = 3, true, true
	layout := prepareToKeep(t, fleet)
	var certificates [][]byte
	for _, edge := range layout.Find(launch.Edge, 1) {
		own := opcua.Client{Folder: opcua.FolderIn(layout.Path(edge, "data"))}
		certificates = append(certificates, must.Get(own.Identity()).Certificate)
		must.Do(os.WriteFile(filepath.Join(own.Folder, "login.toml"), []byte(peers.Login), 0o600))
	}
	f := &directFarm{t: t, server: peers.OPCUA(t, must.Get(layout.TakePort()), certificates...), device: peers.Modbus(t, must.Get(layout.TakePort()))}
	f.Cluster = must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(f.Stop)
	f.hq = must.Get(layout.API(layout.Find(launch.HQ, 0)...))
	must.Do(f.hq.WaitReady(t.Context()))
	turbines := "farm,turbine,address,certificate\n"
	for id := 1; id <= 3; id++ {
		turbines += fmt.Sprintf("1,%d,opc.tcp://%s;modbus://%s/3,%s\n", id, f.server.Host, f.device.Host, f.server.Fingerprint)
	}
	turbines += fmt.Sprintf("1,4,opc.tcp://%s,\n", must.Get(layout.TakePort())) // It is off.
	must.Get(f.hq.ImportCatalog(t.Context(), api.CatalogImport{Sensors: []byte(directSensors), Layout: []byte(turbines)}))
	f.awaitConnections()
	return f
}

// awaitConnections returns once each edge writes for a turbine, and another stands by.
func (f *directFarm) awaitConnections() {
	eventually(f.t, "every owner and standby to connect", func() bool {
		connected, writing := 0, map[string]int{}
		for turbine := 1; turbine <= 3; turbine++ {
			got, _ := f.hq.Reception(f.t.Context(), 1, fmt.Sprint(turbine))
			for _, c := range got.Connections {
				if c.Connected {
					connected++
				}
				if c.Writing {
					writing[c.Edge]++
				}
			}
		}
		return connected == 12 && writing["f1-edge-1"] == 2 && writing["f1-edge-2"] == 2 && writing["f1-edge-3"] == 2
	})
}

// save returns headquarters' record of some sensors, from a time until now.
func (f *directFarm) save(sensors string, since time.Time) api.Picture {
	request := api.SnapshotRequest{Turbines: []int{1, 2, 3}, Sensors: sensors, At: api.Time(since.UnixNano()), BeforeSeconds: new(0.0), AfterSeconds: new(time.Since(since).Seconds())}
	order := must.Get(f.hq.TakeSnapshot(f.t.Context(), request))
	var picture api.Picture
	eventually(f.t, "the snapshot of "+sensors, func() bool {
		picture, _ = f.hq.Picture(f.t.Context(), order.Alert.ID, 0)
		isOnItsWay := func(m api.Missing) bool { return strings.Contains(m.Reason, "not_arrived") }
		return picture.Alert.Saved != 0 || len(picture.Missing) > 0 && !slices.ContainsFunc(picture.Missing, isOnItsWay)
	})
	return picture
}

// reported returns each stream's samples, but for those that only restate a value.
func (f *directFarm) reported(picture api.Picture) map[api.Stream][]api.Sample {
	download, streams := must.Get(f.hq.Download(f.t.Context(), client.SampleRequest{Alert: picture.Alert.ID})), map[api.Stream][]api.Sample{}
	defer download.Close()
	must.Do(download.Each(func(s *api.Sample) error {
		if s.Quality == 0 {
			streams[s.Stream] = append(streams[s.Stream], *s)
		}
		return nil
	}))
	if len(streams) != 3 {
		f.t.Fatalf("%d streams have samples, and not one of each turbine", len(streams))
	}
	return streams
}

func TestACounterReachesHeadquartersWhileEachEdgeFails(t *testing.T) {
	long(t)
	for fault, cure := range map[string]string{"kill": "restart", "pause": "resume", "cut-off": "reconnect"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f := startDirectFarm(t)
			time.Sleep(time.Duration(plan.Lead) + time.Second) // A record needs its values from that long before its window.
			began := time.Now()
			for _, edge := range f.Find(launch.Edge, 1) {
				time.Sleep(6 * time.Second)
				t.Log(time.Now().UTC().Format(time.StampMilli), fault, edge.Name)
				must.Do(f.Do(fault + " " + edge.Name))
				time.Sleep(5 * time.Second)
				must.Do(f.Do(cure + " " + edge.Name))
				f.awaitConnections()
			}

			changes := f.save("counter, door", began)
			if changes.Alert.State != "complete" || len(changes.Unsure) > 0 {
				t.Errorf("the record is %s, lacks %+v, and is unsure of %+v", changes.Alert.State, changes.Missing, changes.Unsure)
			}
			for _, sensors := range []string{"counter", "ticks", "sampled"} {
				picture := f.save(sensors, began)
				for stream, samples := range f.reported(picture) {
					if sensors == "ticks" {
						samples = withoutSteady(samples)
					}
					for i := 1; i < len(samples); i++ {
						if samples[i].Value != samples[i-1].Value+1 {
							t.Errorf("%s, %v: %+v follows %+v", sensors, stream, samples[i], samples[i-1])
						}
					}
				}
			}
			for stream, samples := range f.reported(f.save("uptime", began)) {
				for i := 1; i < len(samples); i++ {
					if step := time.Duration(samples[i].Time - samples[i-1].Time); step < 500*time.Millisecond || samples[i].Value < samples[i-1].Value {
						t.Errorf("uptime, %v: %+v follows %+v", stream, samples[i], samples[i-1])
					}
				}
			}
			f.checkOnlyRead()
		})
	}
}

// withoutSteady leaves out the samples that a periodic sensor gets once its value has stood for a second, as when its server is starved.
// The first value may have stood since before the record. They come once a second, so one that is doubled stays.
func withoutSteady(samples []api.Sample) (changes []api.Sample) {
	for i, s := range samples {
		n := len(changes)
		isDoubled := i > 0 && time.Duration(s.Time-samples[i-1].Time) < time.Second/2
		if n == 0 || s.Value != changes[n-1].Value || isDoubled || n > 1 && time.Duration(s.Time-changes[n-1].Time) < time.Second {
			changes = append(changes, s)
		}
	}
	return changes
}

func (f *directFarm) checkOnlyRead() {
	harmless := strings.Fields("GetEndpoints CreateSession ActivateSession CloseSession Read CreateSubscription CreateMonitoredItems Publish Republish")
	requests := f.server.Requests()
	for _, request := range requests {
		if !slices.Contains(harmless, strings.TrimSuffix(request, "Request")) {
			f.t.Errorf("the server got a %s", request)
		}
	}
	if codes := f.device.Requests(); !slices.Contains(requests, "PublishRequest") || !slices.Equal(codes, []string{"4"}) {
		f.t.Errorf("the server saw %v, and the device the function codes %v", requests, codes)
	}
	for _, node := range f.Nodes {
		if log, _ := os.ReadFile(f.Path(node, launch.LogFile)); strings.Contains(string(log), peers.Password) {
			f.t.Errorf("%s has logged the password", node.Name)
		}
	}
}

func TestAServersRestartIsANamedGap(t *testing.T) {
	long(t)
	f := startDirectFarm(t)
	awaitTroubles := func(turbines ...int) {
		eventually(t, fmt.Sprint("health to name the turbines ", turbines), func() bool {
			troubles := must.Get(f.hq.Fleet(t.Context())).Farms[0].Troubles
			return troubles != nil && slices.Equal(troubles.Turbines, turbines) && strings.Contains(troubles.Lines()[0], "connection refused")
		})
	}
	began := time.Now()
	awaitTroubles(4)
	f.server.Kill()
	off := api.Time(time.Now().UnixNano())
	awaitTroubles(1, 2, 3, 4)
	f.server.Start()
	f.awaitConnections()
	back := api.Time(time.Now().UnixNano())
	time.Sleep(2 * time.Second)
	for _, edge := range f.Find(launch.Edge, 1) { // Then no process is left that saw the gap.
		must.Do(f.Do("kill " + edge.Name))
		must.Do(f.Do("restart " + edge.Name))
		time.Sleep(time.Second)
		f.awaitConnections()
	}

	codes := f.save("broken, door", began).StatusCodes
	if len(codes) < 3 || slices.ContainsFunc(codes, func(c api.StatusCode) bool { return c.Name != "BadSensorFailure" || c.Code != 0x808C0000 }) {
		t.Errorf("the status codes are %+v", codes)
	}
	named := map[api.Stream]bool{}
	for _, m := range f.save("counter, door", began).Missing {
		named[m.Stream] = named[m.Stream] || m.After <= off && off < m.Through && m.Detail == string(direct.ServerRestarted)
		if t.Logf("%+v", m); m.Through > back {
			t.Error("that is after the server came back")
		}
	}
	if len(named) != 6 || strings.Contains(fmt.Sprint(named), "false") {
		t.Errorf("these streams have a gap that names the restart: %v", named)
	}
}
