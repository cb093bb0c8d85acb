package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// outrun makes more entries than a leader sends to an edge that acknowledges none.
func (r *run) outrun() {
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() {
			for range 200 {
				r.insist(func() error {
					_, err := r.client(r.groups[1].machines[0]).SignInLink(r.Context(), "/")
					return err
				})
			}
		})
	}
	all.Wait()
}

func TestARevokedTokenChangesNothingAtAnEdgeThatIsBehind(t *testing.T) {
	for _, kind := range []faultKind{fullDisk, isolate} {
		t.Run(string(kind), func(t *testing.T) {
			s := everyRule(40 * second)
			s.add(fault{kind: kind, at: second, length: 20 * second, farm: 1, machine: 3})
			play(t, s, func(r *run) {
				hq, ctx := r.groups[0].api, r.Context()
				var token api.Token
				r.at(0, func() { token = r.addContractor() })
				r.at(5*second, r.outrun)
				r.at(10*second, func() { r.check(hq.RevokeToken(ctx, token.Name)) })
				r.at(19*second, func() { // The fault ends while the request waits.
					if _, err := r.thirdEdgeAs(token.Secret).Shelve(ctx, api.Shelf{Turbine: 1, Reason: "none", Until: api.Time(r.origin + 35*second)}); err == nil {
						r.Error("the shelf was accepted")
					}
				})
				r.at(30*second, func() {
					if shelves, err := hq.Shelves(ctx); err != nil || len(shelves) > 0 {
						r.Errorf("headquarters has the shelves %+v (%v)", shelves, err)
					}
				})
			}, nil)
		})
	}
}

// In some orders the edge goes on getting the ledger, and in others it falls behind.
func TestAnEdgeWithAFullDiskAnswersNoRevokedToken(t *testing.T) {
	s := everyRule(40 * second)
	s.add(fault{kind: fullDisk, at: second, length: 50 * second, farm: 1, machine: 3})
	play(t, s, func(r *run) {
		var token api.Token
		answers := func(secret *string, want bool) func() {
			return func() {
				if _, err := r.thirdEdgeAs(*secret).Shelves(r.Context()); (err == nil) != want {
					r.Errorf("it should answer: %v; its error is %v", want, err)
				}
			}
		}
		r.at(-2*second, func() { token = r.addContractor() })
		r.at(9*second, answers(&token.Secret, true))
		r.at(10*second, r.outrun)
		r.at(40*second, func() { r.check(r.groups[0].api.RevokeToken(r.Context(), token.Name)) })
		r.at(45*second, answers(&token.Secret, false))
		r.at(60*second, answers(&r.token, true))
	}, nil)
}

func (r *run) addContractor() api.Token {
	token, err := r.groups[0].api.AddToken(r.Context(), api.Token{Name: "contractor", Role: api.Responder})
	r.check(err)
	return token
}

func (r *run) thirdEdgeAs(token string) *client.API {
	edge, err := client.NewAPI(client.APIOptions{Token: token, Transport: r.webTransport(), Addresses: []string{r.groups[1].machines[2].addr()}})
	r.check(err)
	return edge
}

func TestAFarmWithNoQuorumKeepsItsLinkAndFollowsRevocations(t *testing.T) {
	for _, dead := range [][]int{{1, 4, 5}, {2, 4, 5}} { // With the edge that has the link, and without.
		t.Run(fmt.Sprint(dead), func(t *testing.T) { revokeWithNoQuorum(t, dead) })
	}
}

func revokeWithNoQuorum(t *testing.T, dead []int) {
	s := everyRule(60 * second)
	s.edges = 5
	for _, machine := range dead {
		s.add(fault{kind: kill, at: second, length: 59 * second, farm: 1, machine: machine})
	}
	play(t, s, func(r *run) {
		hq, ctx := r.groups[0].api, r.Context()
		var token api.Token
		r.at(-2*second, func() { token = r.addContractor() })
		r.at(20*second, func() {
			_, err := hq.AddToken(ctx, api.Token{Name: "another"})
			r.check(err)
		})
		r.at(30*second, func() { r.check(hq.RevokeToken(ctx, token.Name)) })
		r.at(40*second, func() {
			if _, err := r.thirdEdgeAs(token.Secret).Shelves(ctx); err == nil {
				r.Error("the revoked token works")
			}
			_, err := r.thirdEdgeAs(r.token).Shelves(ctx)
			r.check(err)
		})
		wasUp := false
		for at := 19 * second; at < 58*second; at += 2 * second {
			r.at(at, func() {
				isUp := must.Get(hq.Fleet(ctx)).Farms[0].LinkUp
				if wasUp && !isUp {
					r.Errorf("at %.0f s, the link is shown as down", at.Seconds())
				}
				wasUp = isUp
			})
		}
	}, nil)
}

func TestARevocationReachesAFarmThatGetsNoRulesAfterARestore(t *testing.T) {
	for name, lacksFarm := range map[string]bool{"the backup lacks the farm": true, "the farm has no quorum": false} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			if s.farms = 2; !lacksFarm {
				s.add(away(kill, 1, 30_000, 120_000), away(kill, 2, 30_000, 120_000))
			}
			playUnchecked(t, s, func(r *run) {
				hq, tokens := r.groups[0].api, map[string]string{}
				setFarms := func(farms []catalog.Farm) {
					cat := must.Get(hq.Catalog(r.ctx))
					cat.Farms = farms
					must.Get(hq.SetCatalog(r.ctx, cat))
				}
				farms := must.Get(hq.Catalog(r.ctx)).Farms
				if lacksFarm {
					r.at(5*second, func() { setFarms(farms[1:]) })
					r.at(15*second, func() { setFarms(farms) })
				}
				for _, name := range []string{"kept", "before", "after"} {
					tokens[name] = must.Get(hq.AddToken(r.ctx, api.Token{Name: name})).Secret
				}
				r.loseSite(10*second, 35*second, 40*second)
				r.at(20*second, func() { r.check(hq.RevokeToken(r.ctx, "before")) })
				r.at(80*second, func() { r.check(hq.RevokeToken(r.ctx, "after")) })
				r.at(90*second, func() {
					for _, m := range r.groups[1].machines {
						for name, secret := range tokens {
							status := r.try(m, leaver{header: "Authorization", secret: "Bearer " + secret}, "GET /api/v1/shelves", "").StatusCode
							if m.process != nil && (status == http.StatusOK) != (name == "kept") {
								r.Errorf("%s answers the token %q with %d", m.name, name, status)
							}
						}
					}
				})
			}, func(*run) {})
		})
	}
}

func TestARestoreRevivesNoTokenThatOnlyALoneEdgeKnowsToBeRevoked(t *testing.T) {
	for name, quorumAt := range map[string]sample.Time{"the quorum returns first": 58 * second, "headquarters does": 110 * second} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			for machine := range 2 {
				s.add(fault{kind: kill, at: 10 * second, length: quorumAt - 10*second, farm: 1, machine: machine + 1})
			}
			wantRevoked := func(r *run) {
				for _, m := range []*machine{r.groups[0].machines[0], r.groups[1].machines[2]} {
					if slices.ContainsFunc(must.Get(m.api.Tokens(r.ctx)), func(t api.Token) bool { return t.Name == "contractor" }) {
						r.Errorf("%s has the token again", m.name)
					}
				}
			}
			playUnchecked(t, s, func(r *run) {
				r.addContractor()
				r.loseSite(5*second, 55*second, 70*second)
				r.at(48*second, func() { r.check(r.groups[0].api.RevokeToken(r.ctx, "contractor")) })
				r.at(100*second, func() { wantRevoked(r) })
			}, wantRevoked)
		})
	}
}

// Headquarters is put back at 70 s, and changes its accounts again at 100 s.
func TestADiskImageRevivesNoTokenThatOnlyALoneEdgeKnowsToBeRevoked(t *testing.T) {
	for name, faults := range map[string][]fault{
		"the quorum returns first":  {away(kill, 1, 10_000, 58_000), away(kill, 2, 10_000, 58_000)},
		"headquarters does":         {away(kill, 1, 10_000, 130_000), away(kill, 2, 10_000, 130_000)},
		"that edge returns at last": {away(kill, 1, 10_000, 58_000), away(kill, 2, 10_000, 58_000), away(kill, 3, 56_000, 110_000)},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.add(faults...)
			wantOnlyLater := func(r *run) {
				for _, m := range []*machine{r.groups[0].machines[0], r.groups[1].machines[2]} {
					has := map[string]bool{}
					for _, token := range must.Get(m.api.Tokens(r.ctx)) {
						has[token.Name] = true
					}
					if has["contractor"] || !has["later"] {
						r.Errorf("%s has the tokens %v", m.name, has)
					}
				}
			}
			playUnchecked(t, s, func(r *run) {
				var image *memdisk.Disk
				hq := r.groups[0].api
				r.addContractor()
				r.at(5*second, func() { image = r.groups[0].machines[0].disk.Crash(nil) })
				r.at(48*second, func() {
					for i := range 5 { // Its version is then ahead of any that the image soon gives out.
						must.Get(hq.AddToken(r.ctx, api.Token{Name: fmt.Sprint("lost", i)}))
					}
					r.check(hq.RevokeToken(r.ctx, "contractor"))
				})
				r.putBack(55*second, 70*second, func() *memdisk.Disk { return image })
				r.at(100*second, func() { must.Get(hq.AddToken(r.ctx, api.Token{Name: "later"})) })
				r.at(125*second, func() { wantOnlyLater(r) })
			}, wantOnlyLater)
		})
	}
}
