package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

// Three admins lose their access while a machine is in trouble, and then try every route there.

// leaver is one of them.
type leaver struct {
	how, header, secret string
	mayView             bool
}

// guardedRoutes returns those of the API that need signing in, and whether a viewer may use each.
func guardedRoutes() map[string]bool {
	var spec struct {
		Paths map[string]map[string]struct{ Description string }
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile("../../../docs/openapi.json")), &spec))
	routes := map[string]bool{"GET /metrics": true, "GET /debug/pprof/heap": false}
	for path, methods := range spec.Paths {
		for method, route := range methods {
			if _, role, isGuarded := strings.Cut(route.Description, "It needs the role "); isGuarded {
				routes[strings.ToUpper(method)+" "+api.Prefix+regexp.MustCompile(`\{\w+}`).ReplaceAllString(path, "1")] = strings.HasPrefix(role, "viewer")
			}
		}
	}
	return routes
}

// try returns an answer without its body. Its status is zero if none came.
func (r *run) try(m *machine, who leaver, route, body string) http.Response {
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	method, path, _ := strings.Cut(route, " ")
	req := must.Get(http.NewRequestWithContext(ctx, method, "https://"+m.addr()+path, strings.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	if who.header != "" {
		req.Header.Set(who.header, who.secret)
	}
	answer, err := r.webTransport().RoundTrip(req)
	if err != nil {
		return http.Response{}
	}
	answer.Body.Close()
	return *answer
}

// admitLeavers signs them in at a machine, and returns what takes their access away.
func (r *run) admitLeavers(m *machine) (leavers []leaver, dismiss func()) {
	const password = "correct horse battery"
	hq := r.client(r.groups[0].machines[0])
	token := must.Get(hq.AddToken(r.ctx, api.Token{Name: "revoked", Role: api.Admin}))
	leavers = []leaver{{"revoked", "Authorization", "Bearer " + token.Secret, false}}
	for _, name := range []string{"demoted", "signed-out"} {
		must.Get(hq.AddUser(r.ctx, api.User{Name: name, Role: api.Admin, Password: password}))
		time.Sleep(3 * time.Second)
		answer := r.try(m, leaver{}, "POST /api/v1/session", fmt.Sprintf(`{"name":%q,"password":%q}`, name, password))
		cookie, _, _ := strings.Cut(answer.Header.Get("Set-Cookie"), ";")
		leavers = append(leavers, leaver{name, "Cookie", cookie, name == "demoted"})
	}
	return leavers, func() {
		r.insist(func() error { return hq.RevokeToken(r.ctx, token.Name) })
		must.Get(hq.ChangeUser(r.ctx, api.User{Name: "demoted", Role: api.Viewer}))
		if status := r.try(m, leavers[2], "DELETE /api/v1/session", "").StatusCode; status/100 != 2 {
			leavers[2].header = "" // With no quorum, nobody can sign out.
		}
	}
}

// walk wants every route to refuse them. A cut-off edge can't have heard of a sign-out, but it says that it may be behind, and changes nothing.
func (r *run) walk(m *machine, leavers []leaver, isLoneEdge bool) {
	changes := map[string]string{
		"POST /api/v1/shelves":   string(must.Get(json.Marshal(api.Shelf{Farm: 1, Turbine: 1, Reason: "none", Until: api.Time(r.origin + 60*minute)}))),
		"POST /api/v1/snapshots": `{"farm":1}`,
	}
	routes := guardedRoutes()
	if len(routes) < 70 {
		r.Errorf("there are only %d routes", len(routes))
	}
	var all sync.WaitGroup
	for route, isViewers := range routes {
		for _, who := range leavers {
			if who.mayView && isViewers {
				continue
			}
			all.Go(func() {
				answer := r.try(m, who, route, cmp.Or(changes[route], "{}"))
				isRefused := slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable}, answer.StatusCode)
				if !isRefused && (!isLoneEdge || who.how != "signed-out" || changes[route] != "" || answer.Header.Get(api.ProblemHeader) == "") {
					r.Errorf("%s gets %d for %s", who.how, answer.StatusCode, route)
				}
			})
		}
	}
	all.Wait()
}

func TestNoRouteServesALeaverAtAMachineInTrouble(t *testing.T) {
	const from, length = 12 * second, 65 * second
	type trouble struct {
		farm, hq int
		faults   []fault
	}
	troubles := map[string]trouble{
		"the retired one of two": {0, 2, []fault{{kind: retire, at: from, length: never, machine: 2}}},
		"restarted with no quorum or link": {1, 1, []fault{
			away(kill, 1, 12_000, 77_000), away(kill, 2, 12_000, 77_000), away(linkDown, 0, 55_000, 77_000), away(powerOff, 3, 56_000, 57_000),
		}},
	}
	for farm := range 2 {
		for _, f := range []fault{{kind: fullDisk, length: length}, {kind: slowDisk, length: length, value: 65}, {kind: isolate, length: length}, {kind: retire, length: never}} {
			f.at, f.farm, f.machine = from, farm, 3
			troubles[fmt.Sprint(f.kind, " ", farm)] = trouble{farm, 3, []fault{f}}
		}
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.hq = trouble.hq
			s.add(trouble.faults...)
			playUnchecked(t, s, func(r *run) {
				machines := r.groups[trouble.farm].machines
				last := machines[len(machines)-1]
				var leavers []leaver
				var dismiss func()
				r.at(0, func() { leavers, dismiss = r.admitLeavers(machines[0]) })
				r.at(from-second, func() {
					for _, who := range leavers {
						if status := r.try(last, who, "GET /api/v1/users", "").StatusCode; status != http.StatusOK {
							r.Errorf("%s gets %d at first", who.how, status)
						}
					}
				})
				r.at(30*second, func() { dismiss() })
				r.at(60*second, func() { r.walk(last, leavers, trouble.farm == 1 && trouble.faults[0].kind == isolate) })
			}, func(r *run) {
				if shelves := must.Get(r.groups[0].api.Shelves(r.ctx)); len(shelves) > 0 {
					r.Errorf("there are the shelves %+v", shelves)
				}
			})
		})
	}
}
