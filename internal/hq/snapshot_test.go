package hq_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	gearboxRule = "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95 | snapshot only power, pitch angles"
	oilRule     = "read gearbox oil temp | alert if above 95 | snapshot only power"
	promptly    = 500 * time.Millisecond
)

var always = snapshottest.Always

func after(t sample.Time) sample.Span   { return sample.Span{From: t, To: sample.Forever} }
func through(t sample.Time) sample.Span { return sample.Span{To: t} }

func reasons(p *assemble.Picture) string {
	var out []string
	for _, m := range p.Missing {
		out = append(out, string(m.Reason))
	}
	slices.Sort(out)
	return strings.Join(slices.Compact(out), " ")
}

func (r *rig) connected(id int) *farm {
	f := r.farm(id)
	f.connect(r.any(), records.Hello{})
	return f
}

func TestCompleteNeedsEveryPieceAndTheSeal(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		// A window includes both its ends, so the count below needs an alert at a known phase.
		scope := r.alert(r.rule(gearboxRule), 1, 2, sample.At(time.Now().Truncate(100*time.Millisecond)))
		f := r.connected(1)
		f.raise(scope)
		f.send(records.Up{Pieces: r.pieces(scope, 1, through(scope.Alert.Time))})
		f.seal(scope, scope.Alert.Time)
		f.wait(30 * time.Second)
		if p := r.picture(r.any(), scope, 0); reasons(p) != "marker_not_arrived not_arrived" || r.served(p) == 0 {
			r.Errorf("while it fills, it lacks %+v", p.Missing)
		}
		tail := r.pieces(scope, 1, after(scope.Alert.Time))
		f.send(records.Up{Pieces: tail[1:]})
		f.wait(time.Second)
		f.noVerdict(scope)
		f.send(records.Up{Pieces: tail[:1]})
		f.wait(time.Second)
		f.noVerdict(scope)
		f.seal(scope, scope.Window.To)
		f.awaitVerdict(scope, records.Complete, 1, promptly)

		// 7 temperatures from 43.1 s before, 4 streams at 50 Hz, and the mean.
		const want = 7*732 + 4*3001 + 601
		p := r.picture(r.any(), scope, 1)
		if n := r.served(p); !p.Complete() || n != want {
			r.Errorf("%d samples, want %d; missing %+v", n, want, p.Missing)
		}

		scope.Alert.Seals, scope.Alert.Rev, scope.Alert.Cleared = nil, 9, sample.Now()
		f.raise(scope)
		f.send(records.Up{Pieces: []records.Piece{{Group: tail[0].Group, Span: tail[0].Span, Gaps: []records.Gap{{Span: tail[0].Span, Reason: records.DiskFailed}}}}})
		f.wait(10 * time.Minute)
		if a, _ := r.any().Alert(r.Context(), scope.Alert.ID()); a.Revision != 1 || a.Cleared == 0 || len(a.Seals) != 1 || !r.picture(r.any(), scope, 0).Complete() {
			r.Errorf("the complete record changed: %+v", a)
		}
	})
}

func TestAPlantedLossIsNeverComplete(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(gearboxRule), r.connected(1)
		rng := rand.New(rand.NewPCG(3, 4))
		for round := range 24 {
			scope := r.alert(rule, 1, 1, sample.Now()-sample.Hour+sample.Time(round)*2*sample.Minute+sample.Time(rng.Int64N(1e9)))
			f.seal(scope, scope.Window.To)
			groups, pieces := scope.Groups(), r.pieces(scope, 1, always)
			i := round % len(groups)
			run := snapshottest.Run(r.cat, groups[i].Place, groups[i].Span)
			row := []int{0, run.Count - 1, rng.IntN(run.Count)}[round%3]
			pieces[i] = snapshottest.Piece(groups[i].Group, groups[i].Span, run.Rows(0, row), run.Rows(row+1, run.Count))
			f.send(records.Up{Pieces: pieces})
			f.awaitVerdict(scope, records.Partial, 1, promptly)
			p := r.picture(r.any(), scope, 1)
			if m := p.Missing[0]; m.Place() != groups[i].Place || !m.Span.Has(run.Time(row)) || m.Span.Len() >= 2*run.Step {
				r.Fatalf("row %d of %+v was dropped, and the record lacks %+v", row, groups[i], p.Missing)
			}
			r.served(p)
		}
	})
}

func TestAPartialRecordIsOnTimeAndLaterCompleted(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(oilRule), 1, 2, sample.Now())
		at, f := scope.Alert.Time, r.connected(1)
		f.raise(scope)
		f.send(records.Up{Pieces: r.pieces(scope, 1, through(at))})
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Health: &records.Health{BacklogBytes: 90e6}}})
		f.wait(290 * time.Second)
		f.noVerdict(scope)
		f.wait(7 * time.Second)
		f.awaitVerdict(scope, records.Partial, 1, 0)
		first := r.picture(r.any(), scope, 1)
		if reasons(first) != "not_arrived" || !strings.Contains(first.Missing[0].Detail, "90 MB") || !first.Missing[0].Open {
			r.Errorf("missing %+v", first.Missing)
		}
		count := r.served(first)

		f.wait(time.Hour)
		f.awaitVerdict(scope, records.Partial, 1, 0)
		f.send(records.Up{Pieces: r.pieces(scope, 1, sample.Span{From: at, To: at + 10*sample.Second})})
		f.awaitVerdict(scope, records.Partial, 2, grace+time.Second)
		f.send(records.Up{Pieces: r.pieces(scope, 1, after(at+10*sample.Second))})
		f.awaitVerdict(scope, records.Complete, 3, promptly)

		again, second := r.picture(r.any(), scope, 1), r.picture(r.any(), scope, 2)
		if r.served(again) != count || !reflect.DeepEqual(again.Missing, first.Missing) || r.served(second) != count+600 {
			r.Errorf("revision 1 had %d samples and now has %d, and revision 2 has %d", count, r.served(again), r.served(second))
		}
		if revisions, _ := r.any().Revisions(r.Context(), scope.Alert.ID()); len(revisions) != 3 {
			r.Errorf("revisions %+v", revisions)
		}
	})
}

func TestTheFiveMinutesStartWhenTheLinkReturns(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(oilRule), 1, 2, sample.Now())
		time.Sleep(20 * time.Minute)
		f := r.connected(1)
		f.wait(10 * time.Second)
		f.raise(scope)
		r.check(f.pipe.Close())
		time.Sleep(100 * time.Second)
		f.connect(r.any(), records.Hello{}) // Coming back once more buys no time.
		r.check(f.pipe.Close())
		time.Sleep(180 * time.Second)
		f.noVerdict(scope)
		time.Sleep(7 * time.Second)
		if p := r.picture(r.any(), scope, 1); reasons(p) != "farm_unreachable" || !strings.Contains(p.Missing[0].Detail, "down since 2000-01-01 00:21:") {
			r.Errorf("missing %+v", p.Missing)
		}
		f.connect(r.any(), records.Hello{Waiting: []records.AlertID{scope.Alert.ID()}})
		f.awaitVerdict(scope, records.Partial, 1, promptly)
	})
}

func TestGapsEndTheWait(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		withGap := func(turbine int, open bool) *assemble.Scope {
			scope := r.alert(rule, 1, turbine, sample.Now()-30*sample.Second)
			pieces := r.pieces(scope, 1, always)
			pieces[1].Gaps = []records.Gap{{Span: after(scope.Alert.Time).Clip(scope.Window), Reason: records.CopiesLost, Detail: "e3 and e4 are down.", Open: open}}
			f.raise(scope)
			f.send(records.Up{Pieces: pieces})
			return scope
		}
		final := withGap(1, false)
		f.awaitVerdict(final, records.Partial, 1, promptly)
		if m := r.picture(r.any(), final, 1).Missing; len(m) != 1 || m[0].Detail != "e3 and e4 are down." || m[0].Open {
			r.Errorf("missing %+v", m)
		}

		f.send(records.Up{Pieces: r.pieces(final, 1, after(final.Alert.Time))}) // A copy turned up after all.
		f.awaitVerdict(final, records.Complete, 2, promptly)

		blip, slow := withGap(2, true), withGap(3, true)
		f.wait(5 * time.Second)
		f.send(records.Up{Pieces: r.pieces(blip, 1, after(blip.Alert.Time))})
		f.awaitVerdict(blip, records.Complete, 1, promptly)
		f.awaitVerdict(slow, records.Partial, 1, 6*time.Second)
		f.send(records.Up{Pieces: r.pieces(slow, 1, always)}) // It overlaps what is there.
		f.awaitVerdict(slow, records.Complete, 2, promptly)
	})
}

func TestALateSealCompletesAPartialRecord(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope := r.alert(r.rule(gearboxRule), 1, 2, sample.Now())
		f := r.connected(1)
		f.seal(scope, scope.Alert.Time)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Partial, 1, 297*time.Second)
		if m := r.picture(r.any(), scope, 1).Missing; len(m) != 1 || m[0].Reason != assemble.MarkerMissing || m[0].Span.From != scope.Alert.Time {
			r.Errorf("missing %+v", m)
		}
		f.wait(time.Minute)
		f.seal(scope, scope.Window.To)
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

// Each alert of a storm has its own window, so a flaw at the edge spoils only some.
func TestAStormsAlertsAreJudgedEachByItsOwnWindow(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule := r.rule("read converter module voltages | critical if below 620 | snapshot only power from whole farm")
		f, start := r.connected(1), sample.Now()/sample.Second*sample.Second
		var storm []*assemble.Scope
		for i := range 3 * 64 {
			scope := r.alert(rule, 1, 1+i%3, start+sample.Time(i)*sample.Millisecond)
			scope.Alert.Key.Sensor = 1 + i/3
			storm = append(storm, scope)
		}
		f.raise(storm...)
		union := assemble.Union(storm)
		groups, pieces := union.Groups(), r.pieces(union, 1, always)
		i := slices.IndexFunc(groups, func(g assemble.Group) bool { return g.Kind == snapshottest.Kind(r.cat, "power") })
		run := snapshottest.Run(r.cat, groups[i].Place, groups[i].Span)
		lost := run.RowsThrough(start+30100*sample.Millisecond) - 1
		pieces[i] = snapshottest.Piece(groups[i].Group, groups[i].Span, run.Rows(0, lost), run.Rows(lost+1, run.Count))
		f.send(records.Up{Pieces: pieces})
		for i, scope := range storm {
			state := records.Complete
			if i >= 100 {
				state = records.Partial
			}
			f.awaitVerdict(scope, state, 1, promptly)
			if p := r.picture(r.any(), scope, 1); p.Complete() != (i < 100) {
				r.Fatalf("alert %d is %s, and lacks %+v", i, state, p.Missing)
			}
		}
	})
}

func TestPowerLossKeepsAllThatWasAcknowledged(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			inBubble(t, machines, 1, func(r *rig) {
				rule, f := r.rule(gearboxRule), r.connected(1)
				done, half := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
				f.seal(done, done.Window.To)
				f.seal(half, half.Window.To)
				f.send(records.Up{Pieces: slices.Concat(r.pieces(done, 1, always), r.pieces(half, 1, through(half.Alert.Time)))})
				f.awaitVerdict(done, records.Complete, 1, promptly)
				count := r.served(r.picture(r.any(), done, 1))
				r.powerOff(r.machines...)
				for _, m := range r.machines {
					r.boot(m)
				}
				r.settle()

				welcome := f.connect(r.any(), records.Hello{Wanted: sample.Spans{half.Window}, Waiting: []records.AlertID{done.Alert.ID()}})
				for _, g := range half.Groups() {
					want := records.Have{Group: g.Group, Spans: sample.Spans{half.Window.Clip(through(half.Alert.Time))}}
					if !slices.ContainsFunc(welcome.Have, func(h records.Have) bool { return reflect.DeepEqual(h, want) }) {
						r.Errorf("the welcome lacks %+v", want)
					}
				}
				if r.served(r.picture(r.any(), done, 1)) != count {
					r.Error("the saved snapshot changed")
				}
				f.send(records.Up{Pieces: r.pieces(half, 1, after(half.Alert.Time))})
				f.awaitVerdict(half, records.Complete, 1, promptly)
			})
		})
	}
}

func TestTheLeaderDiesAtAnyMoment(t *testing.T) {
	for _, delay := range []time.Duration{0, 150, 250, 350, 450, 550, 650, 2000} {
		t.Run(fmt.Sprint(delay*time.Microsecond), func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				rule, f := r.rule(gearboxRule), r.farm(1)
				leader, other := r.roles()
				f.connect(other, records.Hello{})
				scope, starved := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
				f.raise(starved)
				f.seal(scope, scope.Window.To)
				n := f.post(records.Up{Pieces: r.pieces(scope, 1, always)})
				time.Sleep(delay * time.Microsecond)
				r.powerOff(leader)
				f.awaitVerdict(scope, records.Complete, 1, 2500*time.Millisecond)
				r.await("the acknowledgement", promptly, func() bool { return f.isSaved(n) })
				if f.pipe.isClosed() {
					r.Error("the farm lost its connection")
				}
				r.boot(leader)
				r.settle()
				r.served(r.picture(leader, scope, 1))
				if v := f.awaitVerdict(starved, records.Partial, 1, 5*time.Minute); v.Saved > starved.Alert.Time+297*sample.Second {
					r.Errorf("the partial record is late: %+v", v)
				}
			})
		})
	}
}

func TestAMachineThatIsCutOffAcknowledgesNothing(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
		leader, other := r.roles()
		f.connect(leader, records.Hello{})
		for _, m := range r.machines {
			if m != leader {
				r.world.Partition([]string{r.peers[leader.name]}, []string{r.peers[m.name]})
			}
		}
		up := records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)}
		n := f.post(up)
		r.await("the farm to be sent away", 6*time.Second, f.pipe.isClosed)
		if f.isSaved(n) || f.verdict(scope).Revision != 0 {
			r.Error("a lone machine acknowledged")
		}
		f.connect(other, records.Hello{})
		f.send(up)
		f.awaitVerdict(scope, records.Complete, 1, promptly)
	})
}

func TestAFullDiskStillTakesAlertsAndSaysSo(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule), r.connected(1)
		r.any().disk.SetFree(400 << 20)
		scope := r.alert(rule, 1, 1, sample.Now()-280*sample.Second)
		n := f.post(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.wait(10 * time.Second)
		f.raise(scope)
		for f.verdict(scope).Revision == 0 {
			if f.wait(2 * time.Second); f.pipe.isClosed() {
				f.connect(r.any(), records.Hello{})
			}
		}
		if missing := r.picture(r.any(), scope, 1).Missing; f.isSaved(n) || !strings.Contains(missing[0].Detail, "At headquarters, the disk is full") {
			r.Errorf("pieces were acknowledged, or the record lacks %+v", missing)
		}
		r.any().disk.SetFree(1 << 40)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 2, promptly)
	})
}

func TestStepsThatLookBackAnHourAreSaved(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule := r.rule("read gearbox bearing temps | rolling mean 1s | group by farm | take highest | change over 59 min | warn if above 5 | snapshot only power")
		scope, f := r.alert(rule, 1, 0, sample.Now()), r.connected(1)
		f.seal(scope, scope.Window.To)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		// Far more than fits in one part of a blob: 18 sensors and their means, for an hour.
		if n := r.served(r.picture(r.any(), scope, 1)); n < 2*18*36_000 {
			r.Errorf("%d samples", n)
		}
	})
}

func TestAHundredFarmsReturnAtOnce(t *testing.T) {
	inBubble(t, 3, 100, func(r *rig) {
		rule := r.rule(oilRule)
		scopes := map[*farm][]*assemble.Scope{}
		for id := 1; id <= 100; id++ {
			f := r.farm(id)
			f.dial(r.machines[id%3])
			f.post(records.Up{Hello: &records.Hello{}})
			for i := range sample.Time(4) {
				scope := r.alert(rule, id, 1, sample.Now()-sample.Hour+i*20*sample.Second)
				scopes[f] = append(scopes[f], scope)
				f.post(records.Up{Pieces: r.pieces(scope, id, always)})
				f.post(records.Up{Alerts: []records.Alert{*scope.Alert}})
			}
		}
		for f, backlog := range scopes {
			for _, scope := range backlog {
				f.awaitVerdict(scope, records.Complete, 1, 10*time.Second)
			}
		}
		if all, err := r.any().Alerts(r.Context(), model.Query{}); len(all) != 400 {
			r.Errorf("%d alerts: %v", len(all), err)
		}
	})
}
