//go:build releases && linux

package releases

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
)

// commits has each earlier release's. Programs are named by their releases, and lie in programs.
var (
	commits  = map[string]string{refused: "0e656414", previous: "6faf387b", last: "cbaa4004"}
	programs string
)

// Today's program works beside the last release in every way. It works beside the one previous to that, but for edges of one farm.
const refused, previous, last, today = "0.4.0", "0.5.0", "0.6.0", "today"

func TestMain(m *testing.M) {
	programs = must.Get(os.MkdirTemp("", "releases-"))
	var builds errgroup.Group
	builds.Go(func() error { return shell(`go build -o "$1" ./cmd/windsnap`, filepath.Join(programs, today)) })
	for release, commit := range commits {
		builds.Go(func() error {
			return shell(`git archive --prefix=source/ "$2" | tar -x --one-top-level="$1.d" && go -C "$1.d/source" build -o "$1" ./cmd/windsnap`, filepath.Join(programs, release), commit)
		})
	}
	status := 1
	if err := builds.Wait(); err != nil {
		log.Print(err)
	} else {
		status = m.Run()
	}
	must.Do(os.RemoveAll(programs))
	os.Exit(status)
}

// shell runs a script in the project's root.
func shell(script string, args ...string) error {
	cmd := exec.Command("bash", append([]string{"-o", "pipefail", "-c", script, "bash"}, args...)...)
	cmd.Dir = "../../.."
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return nil
}

const (
	port       = 9400
	influxPort = 9403
	sensors    = "name,component,count,unit,hz,min,max,kind\noil temp,gearbox,1,°C,10,-50,200,\npower,grid,1,kW,10,-100,3000,\nwind speed,nacelle,1,m/s,0.5,0,60,\n"
	layout     = "farm,turbine,power curve\n1,1,3=0; 6=300; 8=880; 12=2000\n"
)

// fleet is set up with init and join. Each machine has a loopback address of its own.
type fleet struct {
	*testing.T
	subnet    string
	hq, edges []*machine
}

type machine struct {
	*client.API
	name, address, dir, role string
	test                     *testing.T
	process                  *exec.Cmd
	ended                    chan error
}

// newFleet starts a fleet of a release, with one turbine and a rule on its oil temp.
func newFleet(t *testing.T, release string, hq int) *fleet {
	t.Parallel()
	// The addresses are this test's for as long as it holds the port that names them.
	claim := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { claim.Close() })
	number := claim.Addr().(*net.TCPAddr).Port
	f := &fleet{T: t, subnet: fmt.Sprintf("127.%d.%d.", number>>8, number&255)}
	for range hq {
		f.hq = append(f.hq, f.add(release, "hq", len(f.hq)))
	}
	must.Get(f.hq[0].ImportCatalog(t.Context(), api.CatalogImport{Sensors: []byte(sensors), Layout: []byte(layout)}))
	must.Get(f.hq[0].AddRule(t.Context(), api.RuleRequest{Text: "read oil temp | alert if above 95 | clear below 90 for 0.5 s", Confirm: true}))
	for range 3 {
		f.edges = append(f.edges, f.add(release, "edge", len(f.edges)))
	}
	f.eventually("every machine works", func() bool {
		got, err := f.hq[0].Fleet(t.Context())
		return err == nil && live(got.HQ) == hq && live(got.Farms[0].Edges) == len(f.edges)
	})
	return f
}

func live(machines []api.Machine) (count int) {
	for _, m := range machines {
		if m.State == "live" {
			count++
		}
	}
	return count
}

func (f *fleet) add(release, role string, others int) *machine {
	m := &machine{name: fmt.Sprint(role, others+1), role: role, address: fmt.Sprint(f.subnet, len(f.hq)+len(f.edges)+1), dir: f.TempDir(), test: f.T}
	cmd := m.command(context.Background(), release, "init")
	if len(f.hq) > 0 {
		request := api.JoinCode{HQ: true}
		cmd = m.command(context.Background(), release, "join", "--hq", fmt.Sprint(f.hq[0].address, ":", port))
		if role == "edge" {
			request, cmd.Args = api.JoinCode{Farm: 1}, append(cmd.Args, "--farm", "1")
		}
		cmd.Stdin = strings.NewReader(must.Get(f.hq[0].AddJoinCode(f.Context(), request)).Code)
	}
	cmd.Args = append(cmd.Args, "--name", m.name, "--address", m.address, "--port", fmt.Sprint(port), "--data", filepath.Join(m.dir, "data"))
	if out, err := cmd.CombinedOutput(); err != nil {
		f.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
	if role == "edge" {
		path := filepath.Join(m.dir, "edge.toml")
		must.Do(os.WriteFile(path, fmt.Appendf(nil, "influx = '%s:%d'\n%s", m.address, influxPort, must.Get(os.ReadFile(path))), 0o600))
	}
	m.API = must.Get(client.NewAPI(must.Get(must.Get(client.LoadProfile(filepath.Join(m.dir, install.ProfileFile))).Options())))
	f.Cleanup(func() {
		if m.stop(); f.Failed() {
			f.Logf("%s:\n%s", m.name, must.Get(os.ReadFile(filepath.Join(m.dir, "log"))))
		}
	})
	m.run(release)
	f.ready(m)
	return m
}

func (m *machine) command(ctx context.Context, release string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(programs, release), args...)
	cmd.Env = []string{"WINDSNAP_DIR=" + m.dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// run stops the machine, and starts it with a release.
func (m *machine) run(release string) {
	m.stop()
	out := must.Get(os.OpenFile(filepath.Join(m.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer out.Close()
	m.process = m.command(context.Background(), release, m.role)
	m.process.Stdout, m.process.Stderr = out, out
	must.Do(m.process.Start())
	m.ended = make(chan error, 1)
	go func() { m.ended <- m.process.Wait() }()
}

// stop fails the test if the machine has ended by itself.
func (m *machine) stop() {
	if m.process == nil {
		return
	}
	select {
	case err := <-m.ended:
		m.test.Errorf("%s ended by itself: %v", m.name, err)
	default:
		_ = m.process.Process.Signal(syscall.SIGTERM) // It may be ending.
		if err := <-m.ended; err != nil {             // One that has only just started ends by the signal.
			m.test.Logf("%s stopped: %v", m.name, err)
		}
	}
	m.process = nil
}

// refusesToGoBack stops a machine, and wants an earlier release to say that a newer one wrote its data, and to end.
func (f *fleet) refusesToGoBack(m *machine, release string) {
	f.Helper()
	m.stop()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	out, err := m.command(ctx, release, m.role).CombinedOutput()
	if err == nil || ctx.Err() != nil || !regexp.MustCompile("(newer|later) release").Match(out) || strings.Contains(string(out), "panic") {
		f.Errorf("%s went back to %s: %v\n%s", m.name, release, err, out)
	}
}

func (f *fleet) ready(machines ...*machine) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	for _, m := range machines {
		if err := m.WaitReady(ctx); err != nil {
			f.Fatalf("%s: %v", m.name, err)
		}
	}
}

func (f *fleet) eventually(what string, done func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("never saw that %s", what)
		}
	}
}

// send plays a gateway on line protocol until the test ends. It keeps each line until an edge has acknowledged it.
func (f *fleet) send(fields func(time.Time) string) {
	token := must.Get(f.hq[0].AddToken(f.Context(), api.Token{Name: "gateway", Role: api.Gateway, Farm: 1})).Secret
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must.Get(os.ReadFile(filepath.Join(f.hq[0].dir, install.AuthorityFile))))
	web := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}}}
	write := func(to *machine, lines string) bool {
		req := must.Get(http.NewRequest(http.MethodPost, fmt.Sprintf("https://%s:%d/api/v2/write", to.address, influxPort), strings.NewReader(lines)))
		req.Header.Set("Authorization", "Token "+token)
		answer, err := web.Do(req)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusNoContent
	}
	const period = 100 * time.Millisecond
	go func() {
		var unsent strings.Builder
		for next, edge := time.Now().Truncate(period), 0; f.Context().Err() == nil; time.Sleep(period) {
			for ; next.Before(time.Now()); next = next.Add(period) {
				fmt.Fprintf(&unsent, "scada,turbine=1 %s %d\n", fields(next), next.UnixNano())
			}
			if write(f.edges[edge], unsent.String()) {
				unsent.Reset()
			} else {
				edge = (edge + 1) % len(f.edges)
			}
		}
	}()
}

// alerts waits until a machine has some alerts that pass a test, and no others.
func (f *fleet) alerts(m *machine, count int, passes func(api.Alert) bool) (found []api.Alert) {
	f.Helper()
	defer func() {
		for i := 0; f.Failed() && i < len(found); i++ {
			picture, _ := m.Picture(f.Context(), found[i].ID, 0)
			f.Logf("%s of rule %d at %v is %s, and lacks %+v", found[i].ID, found[i].Rule, found[i].Time, found[i].State, picture.Missing)
		}
	}()
	f.eventually(fmt.Sprint(m.name, " has ", count, " such alerts"), func() bool {
		found, _ = m.Alerts(f.Context(), client.AlertSearch{})
		for _, a := range found {
			if !passes(a) {
				return false
			}
		}
		return len(found) == count
	})
	return found
}
