package hq_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// status asks a machine with a token that nobody has, so 401 says that it trusts its own list.
func (m *machine) status(path string) int { return m.get("unknown", path).Code }

func (m *machine) get(token, path string) *httptest.ResponseRecorder {
	answer, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	req.Header.Set("Authorization", "Bearer "+token)
	m.Handler().ServeHTTP(answer, req)
	return answer
}

func TestAMachineThatFallsBehindRefusesUntilItHasCaughtUp(t *testing.T) {
	for name, fault := range map[string]func(r *rig, m *machine) (repair func()){
		"cut off": func(r *rig, m *machine) func() {
			for _, other := range r.machines {
				if other != m {
					r.world.Partition([]string{r.peers[m.name]}, []string{r.peers[other.name]})
				}
			}
			return r.world.Heal
		},
		"a full disk": func(_ *rig, m *machine) func() {
			m.disk.SetFree(1 << 20)
			return func() { m.disk.SetFree(100 << 30) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
				leader, behind := r.roles()
				f.connect(leader, records.Hello{})
				repair := fault(r, behind)
				f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
				f.raise(scope)
				f.wait(3 * time.Second)
				if _, err := behind.Alert(r.Context(), scope.Alert.ID()); err == nil {
					r.Fatal("the fault did not hold the machine back")
				}
				for _, path := range []string{"/readyz", "/api/v1/alerts", "/api/v1/feed"} {
					if got := behind.status(path); got != http.StatusServiceUnavailable {
						r.Errorf("%s gives %d", path, got)
					}
				}
				if got := leader.status("/api/v1/alerts"); got != http.StatusUnauthorized {
					r.Errorf("the leader gives %d", got)
				}
				repair()
				r.await("it to serve again", 2*time.Minute, func() bool { return behind.status("/api/v1/alerts") == http.StatusUnauthorized })
				_, err := behind.Alert(r.Context(), scope.Alert.ID())
				r.check(err)
			})
		})
	}
}

func TestALoneMachineWithAFullDiskSaysSoAndStillAnswers(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		m := r.any()
		m.disk.SetFree(1 << 20)
		time.Sleep(time.Minute)
		if m.status("/readyz") != http.StatusServiceUnavailable || m.status("/api/v1/alerts") != http.StatusUnauthorized {
			r.Errorf("it is not ready because %v, and not current because %v", m.Ready(), m.Current(r.Context()))
		}
	})
}

func TestAMachineWithAFullDiskIsNotCalledDown(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		leader, full := r.roles()
		full.disk.SetFree(1 << 20)
		time.Sleep(2 * time.Minute)
		machines := must.Get(leader.Fleet(r.Context())).HQ
		m := machines[slices.IndexFunc(machines, func(m records.EdgeHealth) bool { return m.Name == full.name })]
		if m.State == "down" || !strings.Contains(strings.Join(m.Problems, " "), "full") {
			r.Errorf("the others say %+v", m)
		}
	})
}

func TestANewMachineIsReadyOnlyOnceItHasAVote(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		leader, replaced := r.roles()
		for delay := range 10 {
			r.powerOff(replaced)
			time.Sleep(5*time.Second + time.Duration(delay)*110*time.Millisecond)
			replaced.disk = memdisk.New()
			r.boot(replaced)
			r.await("it to be ready", time.Minute, func() bool { return replaced.Ready() == nil })
			for _, m := range must.Get(leader.Fleet(r.Context())).HQ {
				if m.Name == replaced.name && m.State == "joining" {
					r.Fatal("it is ready with no vote")
				}
			}
		}
	})
}
