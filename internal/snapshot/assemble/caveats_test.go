package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// Two irregular samples are neighbours in one world, and have lost one between them in the other.
func TestAStreamWithNoNumbersSaysThatALossCouldHide(t *testing.T) {
	for _, lost := range []uint64{0, 1} {
		l, rng := newLone(t, false), rand.New(rand.NewPCG(5, 6))
		rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) { r.time += 20*ms + sample.Time(rng.Int64N(int64(10*ms))) })
		middle := len(rows) / 2
		rows[middle-1].time, rows[middle+1].time = rows[middle].time-70*ms, rows[middle].time+70*ms
		rows = slices.Delete(rows, middle, middle+1)
		for i := middle; i < len(rows); i++ {
			rows[i].seq += lost - 1
		}
		numbered := assembled(t, l.Scope, store{l.place: {l.piece(rel(-31*second, 31*second), rows)}})
		if numbered.Complete() != (lost == 0) || numbered.CheckedByTiming() != nil {
			t.Errorf("with numbers and %d lost: missing %q", lost, describe(numbered.Missing))
		}
		if p := assembled(t, l.Scope, store{l.place: {l.piece(l.Window, withoutNumbers(rows))}}); !p.Complete() || len(p.CheckedByTiming()) != 1 {
			t.Errorf("with no numbers and %d lost: missing %q, unnumbered %v", lost, describe(p.Missing), p.Unnumbered)
		}
	}
}

func TestARecordHasTheTimingOfThePieceThatCounts(t *testing.T) {
	l := newLone(t, false)
	numbered := regular(100*ms, l.Window)
	field, shift := withoutNumbers(slices.Clone(numbered)), func(r *row) { r.offset = -8 * second }
	piece := func(edition uint64, rows []row, timings ...records.Timing) records.Piece {
		p := l.piece(l.Window, rows)
		for _, timing := range timings {
			p.Gaps = append(p.Gaps, records.Caveats{{Count: 1, Span: l.Window, Timing: timing}}.Notes()...)
		}
		return snapshottest.Marked(p, edition)
	}
	late := piece(1, field, records.AsSent, records.Unverified)
	for name, c := range map[string]struct {
		pieces []records.Piece
		want   records.Timing
	}{
		"a batch gateway":                 {[]records.Piece{piece(1, numbered)}, records.AsSent},
		"a batch gateway with an offset":  {[]records.Piece{piece(1, changed(slices.Clone(numbered), -sample.Hour, shift))}, records.Measured},
		"a farm of release 0.3.0":         {[]records.Piece{piece(1, field)}, assemble.NotRecorded},
		"a late source":                   {[]records.Piece{late}, records.Unverified},
		"a resend of what came on time":   {[]records.Piece{piece(0, field, records.AsSent), late}, records.AsSent},
		"late samples that were re-dated": {[]records.Piece{late, piece(2, changed(slices.Clone(field), -sample.Hour, shift), records.AsSent, records.Estimated)}, records.Estimated},
	} {
		p := assembled(t, l.Scope, store{l.place: c.pieces})
		for _, r := range numbered {
			got := p.Timing
			if i := slices.IndexFunc(p.Caveats, func(c assemble.Caveat) bool { return c.Span.Has(r.time) }); i >= 0 {
				got = p.Caveats[i].Timing
			}
			if got != c.want {
				t.Fatalf("%s: a sample is %s, want %s", name, got, c.want)
			}
		}
	}
}

// A reboot that sets a clock back leaves no pause in its stamps, however many samples it has cost.
func TestAPauseAcrossAFieldClocksStepIsListed(t *testing.T) {
	l := newLone(t, false)
	rows := changed(withoutNumbers(regular(100*ms, l.Window)), 0, func(r *row) { r.offset = 12 * second })
	lost := rel(-second, 2*second)
	rows = slices.DeleteFunc(rows, func(r row) bool { return lost.Has(r.time) })
	p := assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows)}})
	if len(p.Missing) != 1 || p.Missing[0].Reason != assemble.SourceRestarted || p.Missing[0].Span.Clip(lost) != lost {
		t.Errorf("missing %q", describe(p.Missing))
	}
}
