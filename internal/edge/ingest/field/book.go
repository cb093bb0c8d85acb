package field

import (
	"context"
	"errors"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrSuperseded says that a later home has written to a turbine's page.
var ErrSuperseded = errors.New("another edge machine now stores this turbine's values")

// Ledger is the farm's ledger, which has a Book. Its methods wait for a quorum.
type Ledger interface {
	// Page returns a turbine's page, with all that was stored before the call.
	Page(ctx context.Context, turbine int) (Page, error)
	// Store applies a page to the Book. It returns ErrSuperseded if the Book doesn't then hold it.
	Store(ctx context.Context, p *Page) error
}

// Page is the last values of one turbine's report-on-change sensors. They outlast a blackout.
type Page struct {
	Turbine int
	// Writer is the home's ingest.Position.Writer, and Revision rises with each change that it makes.
	Writer   uint64
	Revision int
	// Until is a source time. No change is acknowledged without being on the page, unless the
	// periodic samples have passed this. So a source that resumes before it has no other values.
	Until sample.Time
	// Renews says that only Until is new, and the rest left out.
	Renews bool    `cbor:",omitempty"`
	Values []Value `cbor:",omitempty"`
	Lost   []Lost  `cbor:",omitempty"`
}

// Value is one sensor's last sample. It has no Time if it changes too often to be stored.
type Value struct {
	_       struct{} `cbor:",toarray"`
	Kind    sample.KindID
	Sensor  int
	Time    sample.Time // Source time.
	Bits    uint64
	Quality sample.Quality
}

// Lost is a span in which the farm had lost a sensor's value. It lasts for ever until the sensor reports.
type Lost struct {
	Kind sample.KindID
	records.Unknown
}

// Book is the ledger's pages, by turbine. Callers do the locking. A page is replaced, never changed.
type Book map[int]Page

// wrongClock is more than the clocks of a farm's working edges differ by.
const wrongClock = 10 * sample.Second

// Apply takes a page that was proposed at a time, unless it is from an earlier home. It is safe to repeat.
func (b *Book) Apply(p *Page, now sample.Time) {
	have := (*b)[p.Turbine]
	switch {
	case p.Renews && !b.Holds(p):
		return
	case p.Renews:
		have.Until = p.Until
	case p.Writer == have.Writer && p.Revision < have.Revision:
		return
	case p.Writer < have.Writer && sample.Time(have.Writer) <= now+wrongClock: // Writers follow the clock.
		return
	default:
		have = *p
	}
	if *b == nil {
		*b = Book{}
	}
	(*b)[p.Turbine] = have
}

// Holds reports whether the book has a page's values.
func (b *Book) Holds(p *Page) bool {
	have := (*b)[p.Turbine]
	return have.Writer == p.Writer && have.Revision == p.Revision
}

// Explain adds to a piece the spans in which its sensors have no value because the farm lost it.
func (b *Book) Explain(piece *records.Piece) {
	for _, lost := range (*b)[piece.Group.Turbine].Lost {
		if lost.Span = lost.Span.Clip(piece.Span); lost.Kind == piece.Group.Kind && !lost.Span.Empty() {
			piece.Gaps = append(piece.Gaps, records.Gap{Reason: records.CopiesLost, Unknown: &lost.Unknown})
		}
	}
}
