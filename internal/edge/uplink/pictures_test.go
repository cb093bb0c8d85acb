package uplink

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These give the rig 90 turbines, whose pieces are as large as the test bed's. So pictures are timed over the real transport, in virtual time.

const (
	rigTurbines = 90
	// A storm's kinds are the first few, and a lone picture's those that follow.
	stormKinds, loneKinds = 3, 14
	// The whole farm's upload has one more.
	uploadKind = stormKinds + loneKinds
)

var pictureSeeds = flag.Int("picture-seeds", 3, "how many times to play each story that times pictures")

// bytesOf returns a kind's for each piece, and for each second.
func bytesOf(kind sample.KindID) (fixed, rate float64) {
	switch {
	case kind == 0:
		return 70, 1250
	case kind < stormKinds:
		return 25, 60
	case kind < uploadKind:
		return 85, 235
	}
	return 500, 20_000
}

func (r *rig) Rate(g sample.Group) float64 {
	_, rate := bytesOf(g.Kind)
	return rate
}

func (r *rig) Led() bool { return true }

// PullOn answers as each gateway's batch of 100 ms comes.
func (r *rig) PullOn(ctx context.Context, g sample.Group, span sample.Span, through sample.Time, _ uint64) (records.Piece, records.Mark, error) {
	const batch = 100 * milli
	frontier := func(t sample.Time) sample.Time { return t - (t+sample.Time(g.Turbine)*batch/rigTurbines)%batch }
	if !chans.Sleep(ctx, time.Duration(frontier(span.To+batch-1)+2*milli-sample.Now())) {
		return records.Piece{}, records.Mark{}, ctx.Err()
	}
	span.To = max(span.To, min(through, frontier(sample.Now())))
	fixed, rate := bytesOf(g.Kind)
	mark := records.Mark{Digest: rand.Uint64(), By: fmt.Sprint("f1-edge-", g.Turbine%10), Opened: span.From - rand.N(milli), Closed: sample.Now() - rand.N(milli)}
	return records.Piece{Group: g, Span: span, Data: make([]byte, int(fixed+rate*span.Len().Seconds()))}, mark, nil
}

// want opens a cut with an alert at each of some times from now, on a turbine of its own. It returns their pictures.
func (r *rig) want(times []sample.Time, from, to sample.KindID, isWholeFarm bool) (pictures []plan.Part) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &cut.Cut{ID: fmt.Sprint("c", len(r.state.Cuts)), Rev: 1}
	for i, at := range times {
		want := cut.Want{Part: plan.Part{Farm: 1, Turbines: []int{1 + i*rigTurbines/len(times)}, Span: plan.Window(sample.Now() + at), Exact: true}, Rule: 1 + i%5}
		for kind := from; kind < to; kind++ {
			want.Kinds = append(want.Kinds, kind)
		}
		if isWholeFarm {
			want.Turbines, want.Rule = nil, 1
			for turbine := range rigTurbines {
				want.Turbines = append(want.Turbines, 1+turbine)
			}
		}
		for _, kind := range want.Kinds {
			want.Weight += int64(r.Rate(sample.Group{Kind: kind})*want.Span.Len().Seconds()) * int64(len(want.Turbines))
		}
		c.Wants, pictures = cut.AddWant(c.Wants, want), append(pictures, want.Part)
	}
	r.state.Catalogs[1], r.state.Cuts[c.ID] = catalog.Reference(1, rigTurbines), c
	r.uplink.Changed()
	return pictures
}

// took returns how long after its end each picture had arrived at any machine, from the quickest on.
func (r *rig) took(pictures []plan.Part) (list []sample.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range pictures {
		var last sample.Time
		for _, g := range r.state.Groups(&p) {
			var have sample.Spans
			at := slices.IndexFunc(r.pieces[g], func(a arrival) bool { have = have.Add(a.span); return have.Covers(p.Span) })
			if at < 0 {
				r.t.Fatalf("%v has only %v", g, have)
			}
			last = max(last, r.pieces[g][at].at)
		}
		list = append(list, last-p.Span.To)
	}
	slices.Sort(list)
	return list
}

// spread returns some times in the last so long.
func spread(count int, length sample.Time) (times []sample.Time) {
	for i := range sample.Time(count) {
		times = append(times, (i-sample.Time(count))*length/sample.Time(count))
	}
	return times
}

// slowestOf plays a story on some seeds, and returns the median of their slowest pictures.
func slowestOf(t *testing.T, story func(*rig) []plan.Part) sample.Time {
	var medians, slowest []sample.Time
	var bytes int
	for seed := range uint64(*pictureSeeds) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, seed, 3, 0.005)
			time.Sleep(5 * time.Second)
			took := r.took(story(r))
			medians, slowest = append(medians, took[len(took)/2]/milli), append(slowest, took[len(took)-1]/milli)
			r.mu.Lock()
			defer r.mu.Unlock()
			bytes += r.bytes
		})
	}
	slices.Sort(medians)
	slices.Sort(slowest)
	t.Logf("medians %d ms, slowest %d, in %d kB", medians[len(medians)/2], slowest, bytes / *pictureSeeds / 1000)
	return slowest[len(slowest)/2] * milli
}

func TestAStormsPicturesTakeLittleMoreThanABatchAndACrossing(t *testing.T) {
	for name, uploads := range map[string]bool{"alone": false, "beside an upload": true} {
		t.Run(name, func(t *testing.T) {
			if slowestOf(t, func(r *rig) []plan.Part {
				if uploads {
					r.want([]sample.Time{-10 * second}, uploadKind, uploadKind+1, true)
				}
				defer time.Sleep(33 * time.Second)
				return r.want(spread(30, 300*milli), 0, stormKinds, true)
			}) > 480*milli {
				t.Fail()
			}
		})
	}
}

func TestTheLossOfAMachineCostsLoneEndsLittle(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint(dies), func(t *testing.T) {
			if slowestOf(t, func(r *rig) []plan.Part {
				r.want([]sample.Time{-10 * second}, uploadKind, uploadKind+1, true)
				pictures := r.want(spread(20, 500*milli), stormKinds, uploadKind, false)
				if time.Sleep(time.Duration(plan.After - 500*milli)); dies {
					r.machines[r.greeted()[0]].Pause(true)
				}
				time.Sleep(6 * time.Second)
				return pictures
			}) > 560*milli {
				t.Fail()
			}
		})
	}
}

func TestOnlyAMachineThatKnowsRoundsGetsThem(t *testing.T) {
	for _, release := range []int{records.OldestPeer, records.Release} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, 1, 0)
			r.mu.Lock()
			r.release = release
			r.mu.Unlock()
			for _, m := range r.machines { // The farm then connects again.
				m.Pause(true)
				time.Sleep(5 * time.Second)
				m.Pause(false)
			}
			time.Sleep(10 * time.Second)
			pictures := r.want([]sample.Time{0}, stormKinds, uploadKind, false)
			time.Sleep(32 * time.Second)
			r.took(pictures)
			r.mu.Lock()
			defer r.mu.Unlock()
			if (r.rounds > 0) != (release >= records.Release6) {
				t.Errorf("release %d has had %d rounds", release, r.rounds)
			}
		})
	}
}

func TestCopiesDoNotMakeTheLinkSeemSlower(t *testing.T) {
	for _, length := range []sample.Time{50 * milli, 200 * milli, 350 * milli} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, 3, 0)
			time.Sleep(5 * time.Second)
			r.want([]sample.Time{-10 * second}, uploadKind, uploadKind+1, true)
			r.want(spread(30, length), stormKinds, uploadKind, false)
			time.Sleep(29 * time.Second)
			for range 12 {
				if time.Sleep(250 * time.Millisecond); r.uplink.Link().Bits < 3.8e6 {
					t.Fatalf("after ends within %d ms, it seems to have %.0f bits a second", length/milli, r.uplink.Link().Bits)
				}
			}
		})
	}
}
