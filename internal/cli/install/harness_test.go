//go:build linux

package install_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/quick"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/cli/doctor"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	quick.Only("TestACodeAdmitsOnlyWhatItWasMadeFor", "TestABackupIsRestoredOnAMachineThatJoined", "TestTheAuthorityOutlivesTheFirstMachine")
	os.Exit(m.Run())
}

// site runs machines on real sockets and disks, each at a loopback address of its own.
type site struct {
	*testing.T
	subnet string
	count  int
	hq     *machine
}

type machine struct {
	install.Machine
	api  *client.API
	stop func()
}

func newSite(t *testing.T) *site {
	t.Parallel()
	// The addresses are this test's for as long as it holds the port that names them.
	claim := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { claim.Close() })
	port := claim.Addr().(*net.TCPAddr).Port
	s := &site{T: t, subnet: fmt.Sprintf("127.%d.%d.", port>>8, port&255)}
	s.hq = s.machine("hq1", 0)
	must.Get(install.Init(s.hq.Machine))
	s.start(s.hq)
	s.ready(s.hq)
	must.Get(s.hq.api.ImportCatalog(t.Context(), api.CatalogImport{Layout: []byte("farm,turbine\n1,1\n1,2\n2,1\n")}))
	return s
}

func (s *site) machine(name string, farm int) *machine {
	s.count++
	dir := s.TempDir()
	return &machine{Machine: install.Machine{
		Name: name, Farm: farm, Address: fmt.Sprint(s.subnet, s.count), Port: 9400, Dir: filepath.Join(dir, "etc"), Data: filepath.Join(dir, "data"),
	}}
}

func (m *machine) at(offset int) string { return fmt.Sprint(m.Address, ":", m.Port+offset) }

func (m *machine) creds() *trust.Credentials { return must.Get(trust.Load(m.Data)) }

// notCurrent is how headquarters puts a request off, before it has looked at it. It does so for
// a moment after each election, and whenever its process or its disk has stood still for 2 s.
var notCurrent = regexp.MustCompile("this headquarters machine (is not keeping up with|cannot reach most of) the others")

// answerTo returns the first answer to a request that headquarters did not put off.
func answerTo[T any](s *site, request func() (T, error)) (answer T, err error) {
	s.Helper()
	s.eventually("headquarters is current", func() bool {
		answer, err = request()
		return err == nil || !notCurrent.MatchString(err.Error())
	})
	return answer, err
}

func (s *site) code(request api.JoinCode) enrol.Code {
	made := must.Get(answerTo(s, func() (api.JoinCode, error) { return s.hq.api.AddJoinCode(s.Context(), request) }))
	return must.Get(enrol.ParseCode(made.Code))
}

func (s *site) admit(m *machine, code enrol.Code, replace bool) (install.Result, error) {
	return answerTo(s, func() (install.Result, error) {
		return install.Join(s.Context(), m.Machine, code, []string{s.hq.at(0)}, replace)
	})
}

func (s *site) join(m *machine, code enrol.Code, replace bool) error {
	_, err := s.admit(m, code, replace)
	return err
}

// add joins a machine, without starting it.
func (s *site) add(name string, farm int) *machine {
	m := s.machine(name, farm)
	if err := s.join(m, s.code(api.JoinCode{Farm: farm, HQ: farm == 0}), false); err != nil {
		s.Fatal(err)
	}
	return m
}

func (s *site) start(machines ...*machine) {
	for _, m := range machines {
		in := must.Get(install.Find(m.Dir))
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			var err error
			if in.Role == trust.HQ {
				err = hq.Run(ctx, must.Get(settings.Load[settings.HQ](in.File)))
			} else {
				err = edge.Run(ctx, in.Edge, nil)
			}
			if err != nil {
				s.Errorf("%s: %v", m.Name, err)
			}
		})
		m.api = must.Get(client.NewAPI(must.Get(must.Get(client.LoadProfile(filepath.Join(m.Dir, install.ProfileFile))).Options())))
		m.stop = func() { cancel(); running.Wait() }
		s.Cleanup(m.stop)
	}
}

func (s *site) ready(machines ...*machine) {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	for _, m := range machines {
		if err := m.api.WaitReady(ctx); err != nil {
			s.Fatal(err)
		}
	}
}

func (s *site) eventually(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("never saw that %s", what)
		}
	}
}

func (s *site) refused(err error, words string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		s.Errorf("want a refusal with %q, got %v", words, err)
	}
}

// farm is an edge's view of its farm, and zero if it gives none.
func (s *site) farm(m *machine) (farm api.Farm, live []string) {
	if fleet, err := m.api.Fleet(s.Context()); err == nil && len(fleet.Farms) > 0 {
		farm = fleet.Farms[0]
	}
	for _, e := range farm.Edges {
		if e.State == "live" {
			live = append(live, e.Name)
		}
	}
	return farm, live
}

// diagnose returns the doctor's findings that are not good, one a line. How long a sync takes is not the tests' to judge.
func (s *site) diagnose(m *machine) string {
	var text strings.Builder
	doctor.Run(s.Context(), doctor.Options{Dir: m.Dir, Report: func(f doctor.Finding) {
		busyMachine := f.Check == "disk sync" && strings.Contains(f.Text, " takes ")
		if f.Level != doctor.Good && !busyMachine {
			if fmt.Fprintln(&text, f.Level, f.Check, f.Text); f.Fix == "" {
				s.Errorf("%q does not say what to do", f.Text)
			}
		}
	}})
	return text.String()
}
