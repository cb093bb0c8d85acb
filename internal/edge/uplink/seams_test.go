package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// seamed is a driver that has shipped a window up to t0. One sensor lacks its last sample of that, and the rest is an open gap.
func seamed() (d *driver, gap sample.Span) {
	d = drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
	p := d.ask()[0]
	gap = sample.Span{From: t0, To: p.span.To}
	piece := records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{
		{Span: gap, Reason: records.SourceSilent, Open: true},
		records.NoteOn(1, 1, sample.Span{From: t0 - 20*sample.Millisecond, To: t0}, records.Silent),
	}}
	d.pulled(p, &piece, 0, d.now)
	d.saved(&piece, 0)
	return d, gap
}

// fillFor answers each pull with all its samples for some seconds, and returns the pieces that are sent.
func (d *driver) fillFor(seconds int, edition uint64) (sent []records.Piece) {
	for range seconds {
		for _, p := range d.ask() {
			if piece := (records.Piece{Group: p.group, Span: p.span}); d.pulled(p, &piece, edition, d.now) {
				sent = append(sent, piece)
			}
		}
	}
	return sent
}

func TestAGapIsFilledOnlyAfterTheSeamBeforeIt(t *testing.T) {
	d, gap := seamed()
	if sent := d.fillFor(5, 0); len(sent) > 0 {
		t.Fatalf("before the ledger lists the late samples, it sends %v", sent[0].Span)
	}
	c := cutOf("a", 1, 0, 1)
	late := reopened(true).Wants[0]
	late.Span = sample.Span{From: t0 - second, To: gap.To}
	c.Rev, c.Wants = lateEdition, []cut.Want{c.Wants[0], late}
	d.reopenAs(c)
	sent := d.fillFor(60, lateEdition)
	if len(sent) != 1 || sent[0].Span.To != t0 {
		t.Fatalf("until the seam is saved, it sends %v", sent)
	}
	d.saved(&sent[0], lateEdition)
	if sent = d.fillFor(2, lateEdition); len(sent) != 1 || sent[0].Span != gap {
		t.Errorf("then it sends %v, want %v", sent, gap)
	}
}

func TestAGapNextToATrueSilenceIsFilledInTheEnd(t *testing.T) {
	d, gap := seamed()
	if sent := d.fillFor(40, 0); len(sent) != 1 || sent[0].Span != gap {
		t.Errorf("it sends %v, want %v", sent, gap)
	}
}

// The farm reads half a second of a backlog each second. The ledger lists each of those, and the source stage gives ten seconds at a time.
func TestABacklogThatIsListedInSliversCrossesInFewPieces(t *testing.T) {
	c := cutOf("a", 1, 0, 1)
	window := c.Wants[0].Span
	d := drive(sample.Minute, nil, c)
	d.run(second, records.Gap{Span: window, Reason: records.SourceSilent, Open: true})
	pieces := 0
	for step := range uint64(140) {
		read := window.From + sample.Time(step+1)*second/2
		if late := reopened(true).Wants[0]; read <= window.To {
			late.Span, late.Edition = sample.Span{From: read - second/2, To: read + 8*second}.Clip(window), step+1
			c = &cut.Cut{ID: c.ID, Rev: c.Rev + 1, Wants: append(c.Wants, late)}
			d.reopenAs(c)
		}
		for _, p := range d.ask() {
			piece := records.Piece{Group: p.group, Span: p.span.Clip(sample.Span{To: read - 2*second})}
			if piece.Span != p.span && piece.Span.Len() < 10*second {
				piece.Span, piece.Gaps = p.span, []records.Gap{{Span: p.span, Reason: assemble.NotArrived, Open: true}}
			}
			if d.measure(p, &piece, d.now); d.pulled(p, &piece, step+1, d.now) {
				d.saved(&piece, step+1)
				pieces++
			}
		}
	}
	if saved := d.group(sample.Group{Turbine: 1}).saved; pieces > 30 || !saved.Covers(window) {
		t.Errorf("it has saved %v of %v, in %d pieces", saved, window, pieces)
	}
	t.Log(pieces, "pieces")
}

// A source stage can have an edition before the scheduler hears of it. Any second pull is put off here.
func TestAnEditionThatWasSentBeforeItWasWantedIsAnswered(t *testing.T) {
	for _, savedFirst := range []bool{true, false} {
		d := drive(sample.Minute, nil, cutOf("a", 1, 0, 1))
		p := d.ask()[0]
		piece := records.Piece{Group: p.group, Span: p.span}
		d.pulled(p, &piece, lateEdition, d.now)
		d.reopenAs(reopened(true))
		again := d.ask()
		if savedFirst {
			d.saved(&piece, lateEdition)
		}
		for _, p := range again {
			putOff := records.Piece{Group: p.group, Span: p.span, Gaps: []records.Gap{{Span: p.span, Reason: assemble.NotArrived, Open: true}}}
			d.pulled(p, &putOff, lateEdition, d.now)
			d.saved(&putOff, lateEdition)
		}
		if !savedFirst {
			d.saved(&piece, lateEdition)
		}
		for _, sent := range d.fillFor(60, lateEdition) {
			d.saved(&sent, lateEdition)
		}
		if !d.hasAnswered(owedSpan{p.group, lateSpan}) {
			t.Errorf("saved first: %v; its alert is checking for ever", savedFirst)
		}
		later := reopened(true)
		later.Rev, later.Wants[0].Edition = lateEdition+1, lateEdition+1
		d.reopenAs(later)
		if sent := d.fillFor(60, lateEdition+1); len(sent) != 1 {
			t.Errorf("saved first: %v; a later edition crosses in %d pieces", savedFirst, len(sent))
		}
	}
}

func TestAGapWaitsForNoEditionThatLeavesItsSeamAsItIs(t *testing.T) {
	d, gap := seamed()
	c := reopened(false)
	c.Wants[0].Span = sample.Span{From: t0 - second, To: gap.To}
	d.reopenAs(c)
	if sent := d.fillFor(40, lateEdition); len(sent) != 1 || sent[0].Span != gap {
		t.Errorf("it sends %v, want %v", sent, gap)
	}
}

func TestANewConnectionFillsAGapOnlyAfterItsSeam(t *testing.T) {
	old, gap := seamed()
	group := sample.Group{Turbine: 1}
	d := drive(sample.Minute, []records.Have{{Group: group, Spans: old.group(group).saved}}, cutOf("a", 1, 0, 1))
	d.noteSeams([]records.Seam{old.group(group).seams[0].Seam}, 0)
	if slices.ContainsFunc(d.fillFor(5, 0), func(p records.Piece) bool { return p.Span == gap }) {
		t.Error("it fills the gap before its seam")
	}
}
