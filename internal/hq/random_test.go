package hq_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// Overlapping alerts and their pieces come in any order, with repeats, overlaps, gaps,
// lost samples, long pauses and a machine that keeps losing power. The judge works in
// steps and shares them; it must end where checking each alert from nothing does.
func TestRecordsAgreeWithCheckingFromNothing(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, []int{3, 1, 1, 1}[seed%4], 1, func(r *rig) { randomStory(r, rand.New(rand.NewPCG(seed, 9))) })
		})
	}
}

func randomStory(r *rig, rng *rand.Rand) {
	upTo := func(t sample.Time) sample.Time { return sample.Time(rng.Int64N(int64(t))) }
	rules := []*records.Rule{r.rule(gearboxRule), r.rule(oilRule + " from whole farm")}
	var scopes []*assemble.Scope
	var ups []records.Up
	for range 16 {
		scope := r.alert(rules[rng.IntN(2)], 1, 1+rng.IntN(3), sample.Now()+upTo(150*sample.Second))
		ups = append(ups, records.Up{Alerts: []records.Alert{*scope.Alert}})
		if len(scope.Rule.Plan.Steps) > 0 && rng.IntN(8) > 0 {
			scope.Alert.Rev, scope.Alert.Seals = 1, snapshottest.Seals(scope, always, scope.Window.To)
			ups = append(ups, records.Up{Alerts: []records.Alert{*scope.Alert}})
		}
		scopes = append(scopes, scope)
	}
	for _, g := range assemble.Union(scopes).Groups() {
		for from := g.Span.From; from < g.Span.To; {
			span := sample.Span{From: from, To: from + sample.Second + upTo(40*sample.Second)}
			piece, run := snapshottest.Whole(r.cat, g.Place, span), snapshottest.Run(r.cat, g.Place, span)
			gap := records.Piece{Group: g.Group, Span: span, Gaps: []records.Gap{{Span: span, Reason: records.CopiesLost, Open: true}}}
			pieces := []records.Piece{piece}
			switch rng.IntN(60) {
			case 0:
				pieces = nil
			case 1:
				pieces[0] = snapshottest.Piece(g.Group, span, run.Rows(0, 3), run.Rows(4, run.Count))
			case 2:
				gap.Gaps[0].Open = false
				pieces[0] = gap
			case 3, 4, 5, 6:
				pieces = append(pieces, gap, piece)
			case 7, 8, 9, 10:
				pieces = append(pieces, snapshottest.Whole(r.cat, g.Place, sample.Span{From: span.From + sample.Second/2, To: span.To + sample.Second/2}))
			}
			for _, p := range pieces {
				ups = append(ups, records.Up{Pieces: []records.Piece{p}})
			}
			from = span.To
		}
	}
	rng.Shuffle(len(ups), func(i, j int) { ups[i], ups[j] = ups[j], ups[i] })

	f := r.connected(1)
	for some := range slices.Chunk(ups, 8) {
		for _, up := range some[1:] {
			f.post(up)
		}
		f.send(some[0])
		r.await("acknowledgements", time.Minute, func() bool { return len(f.unsaved()) == 0 })
		switch rng.IntN(8) {
		case 0, 1:
			f.wait(time.Duration(upTo(3 * sample.Minute)))
		case 2:
			leader, _ := r.roles()
			r.powerOff(leader)
			r.boot(leader)
			r.settle()
			f.connect(r.any(), records.Hello{})
		}
	}
	f.wait(10 * time.Minute)

	for _, scope := range scopes {
		now, err := r.any().Survey(r.Context(), scope)
		r.check(err)
		revisions, _ := r.any().Revisions(r.Context(), scope.Alert.ID())
		count := 0
		for _, revision := range revisions {
			p := r.picture(r.any(), scope, revision.Number)
			if p.Complete() != (revision.State == records.Complete) || p.Complete() && revision.Number < len(revisions) {
				r.Fatalf("revision %+v of %d lacks %+v", revision, len(revisions), p.Missing)
			}
			count = r.served(p)
		}
		last := r.picture(r.any(), scope, len(revisions))
		if len(revisions) == 0 || last.Complete() != now.Complete() || count != r.served(now) {
			r.Errorf("after %d revisions the record lacks %+v, and the archive %+v", len(revisions), last.Missing, now.Missing)
		}
	}
}

func (f *farm) unsaved() (out []uint64) {
	for n := range f.sent {
		if !f.isSaved(n + 1) {
			out = append(out, n+1)
		}
	}
	return out
}
