package dating

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// Tolerance is how far from its arrival a sample may be dated, and be on time.
	Tolerance = 2 * sample.Second
	// A piece is live if its lag, within steadyWithin, stays the least for liveAfter.
	steadyWithin, liveAfter = 500 * sample.Millisecond, 10 * sample.Second
	// A step back gets a first answer after likelyAfter. Stamps with no break get another offset
	// only after sureAfter, since a backlog that drains slowly looks live for a while.
	// Flushes that are 2 s apart must do, whichever of them jitter has delayed.
	likelyAfter, sureAfter = 1950 * sample.Millisecond, 30 * sample.Second
	// A live source that is later than FarBack, and two of its steps, has a slow clock.
	FarBack = 10 * sample.Minute
	// doubtful is the offset of stamps that are kept, though the error that their clock had would explain them as well. It has them shown as estimated.
	doubtful = sample.Millisecond
)

// Terms are the farm's decisions that bear on a sensor's times.
type Terms struct {
	Sensor records.SensorID
	Clocks []records.Clock // Its turbine's.
	// What had arrived by Settled keeps the offset that it has.
	Settled sample.Time
	// What arrived after Dated, if that is set, keeps its offset too. A look at later samples has given it that.
	Dated sample.Time
	// Echoes is what the turbine's sensors show of resent messages, and may be nil.
	Echoes Echoes
	// Yield, if set, is called between sensors, so that other work can go first.
	Yield func()
	// period is the sensor's declared one.
	period sample.Time
	// isStepUnknown says that gaps can't be told from steps: the sensor seems slow, but may have sent only part of a shuffled backlog.
	isStepUnknown bool
	// hasResends says that the pieces are an outline, which lacks the values by which to leave those out.
	hasResends bool
}

// IsDated reports whether some arrival lies after Dated.
func (t Terms) IsDated(arrived sample.Time) bool { return t.Dated != 0 && arrived > t.Dated }

// Pause calls Yield.
func (t Terms) Pause() {
	if t.Yield != nil {
		t.Yield()
	}
}

// offsetBy returns the offset that the ledger had for the sensor at some time.
func (t Terms) offsetBy(at sample.Time) (offset sample.Time) {
	for _, c := range t.Clocks {
		if c.At <= at && c.Has(t.Sensor) {
			offset = c.Offset
		}
	}
	return offset
}

// stepsSince returns the offsets of the steps back from one that a turbine's sensors have shown since some time.
func stepsSince(clocks []records.Clock, since, from sample.Time) (offsets []sample.Time) {
	for _, c := range clocks {
		if !c.ForAll() && c.At >= since && c.Offset > from+Tolerance {
			offsets = append(offsets, c.Offset)
		}
	}
	return offsets
}

// Shared returns the offset to use for one that has been measured: an earlier measurement of the same error, if there is one.
// Sensors that share a clock then keep their order, and a resend gets the time that it had.
func Shared(clocks []records.Clock, measured sample.Time) sample.Time {
	for _, less := range []sample.Time{sample.Second, Tolerance - 1} {
		for _, c := range clocks {
			if distance(c.Offset, 0) >= Tolerance && c.Offset >= measured-less && c.Offset <= measured+sample.Second {
				return c.Offset
			}
		}
	}
	return measured / sample.Millisecond * sample.Millisecond
}

// OnTime reports whether a lag is that of a sample which came at once, from a clock with some offset.
func OnTime(lag, offset sample.Time) bool { return distance(lag, offset) <= Tolerance }

// InFuture reports whether an offset would date a sample with some lag after its arrival.
func InFuture(lag, offset sample.Time) bool { return offset > lag+Tolerance }

func distance(a, b sample.Time) sample.Time { return max(a-b, b-a) }

func instant(t sample.Time) sample.Span { return sample.Span{From: t - 1, To: t} }

// agree reports whether two offsets may be measurements of one error.
func agree(a, b sample.Time) bool { return (&records.Clock{Offset: a}).Agrees(b) }

// piece is samples of one sensor that came together, and whose stamps follow on.
type piece struct {
	first, last, arrived sample.Time
	offset               sample.Time // It is given if the piece is settled, and else worked out.
	settled              bool
	leads                sample.Time // If set, it is the fast clock's offset that a later look has proved for it.
	flushed              sample.Time // If set, it came then, and arrived is when a flush that ended with it would have.
	paced                bool        // The farm decided when it came.
	inOrder              bool        // Its gateway is declared to send oldest first.
	final                bool        // Its gateway is declared never to correct a sample.
	overwrites           bool        // It is final, and has a stamp of an earlier piece.
	worth                worth

	live  bool // Its offset is its own, and not its chain's or borrowed.
	chain *chain
	place int  // In its chain.
	weak  bool // Its link to the piece before is not the only one possible, spans a gap, or goes against a message's order.
	// outOfTurn says that it came after one which lies well after it, or alone before the one that it follows.
	outOfTurn  bool
	afterGap   bool // Its chain lacks samples just before it.
	bridged    bool // That is one sample, which some other piece has.
	stated     bool // It may be such a sample.
	unverified bool // Another offset fits it too.
}

func (p *piece) lag() sample.Time { return p.arrived - p.last }

// run is a part of a chain that has one offset.
type run []*piece

func (r run) offset() sample.Time { return r[0].offset }

func (r run) setOffset(offset sample.Time) {
	for _, p := range r {
		p.offset = offset
	}
}

// under returns the farm times that an offset gives it.
func (r run) under(offset sample.Time) sample.Span {
	return sample.Span{From: r[0].first + offset - 1, To: r[len(r)-1].last + offset}
}

func (r run) span() sample.Span { return r.under(r.offset()) }

func (r run) leastLag() sample.Time {
	least := sample.Forever
	for _, p := range r {
		least = min(least, p.lag())
	}
	return least
}

// Course is how one periodic sensor's clock has run.
type Course struct {
	runs  []run // By the end of their farm times.
	step  sample.Time
	terms Terms
	// proved is the last piece that is live beyond doubt, or nil.
	proved *piece
	latest *piece // The last to come.
	// unstacked is the farm times of samples that have left their runs.
	unstacked sample.Spans
	// showsStep says that the last pieces of a declared gateway show a step back, as far as an outline can.
	showsStep bool
}

// PiecesDated, if a test has set it before any work, counts those that watches and looks date.
var PiecesDated *atomic.Int64

// date gives each piece its offset. They are in order of arrival, and their stamps are usually a step apart.
func date(pieces []piece, step sample.Time, terms Terms) Course {
	if PiecesDated != nil {
		PiecesDated.Add(int64(len(pieces)))
	}
	chains := link(pieces, step)
	c := Course{terms: terms, step: step}
	c.proved, c.showsStep = dateLive(pieces, chains, step, terms)
	if len(pieces) > 0 {
		c.latest = &pieces[len(pieces)-1]
	}
	var others []run
	for _, ch := range chains {
		led, rest := ch.spread(chains)
		c.runs = append(c.runs, led...)
		others = append(others, rest...)
	}
	c.runs = borrow(others, c.runs, pieces, step, terms)
	slices.SortStableFunc(c.runs, func(a, b run) int { return cmp.Compare(a.span().To, b.span().To) })
	c.markUnverified()
	return c
}

// head is the run that has got furthest.
func (c *Course) head() run { return c.runs[len(c.runs)-1] }

// Clock returns the offset for the sensor's next samples, and the first stamp that it is for.
func (c *Course) Clock() (_ records.Clock, found bool) {
	if len(c.runs) == 0 {
		return records.Clock{}, false
	}
	return records.Clock{From: c.head()[0].first, Offset: c.head().offset()}, true
}

// MayMove reports whether the newest samples are late, and may get another offset if more come as late. There must be a Clock.
func (c *Course) MayMove() bool {
	last := c.head()[len(c.head())-1]
	isOverlaid := c.latest.arrived > last.arrived+Tolerance
	return !c.isSettled() && !OnTime(last.lag(), last.offset) || isOverlaid
}

// isSettled reports whether the newest samples have their offset for good.
func (c *Course) isSettled() bool {
	head := c.head()
	return slices.Contains(head, c.proved) && !mayBePutRight(head[len(head)-1])
}

// mayBePutRight reports whether a fast clock's piece would be on time with no offset.
func mayBePutRight(p *piece) bool {
	return p.offset < 0 && OnTime(p.lag(), 0) && !OnTime(p.lag(), p.offset)
}
