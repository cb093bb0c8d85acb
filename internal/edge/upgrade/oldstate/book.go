package oldstate

import "github.com/windsnap/windsnap/internal/sample"

// Book is the last values of report-on-change sensors on MQTT and line protocol, by turbine.
type Book map[int]Page

// Page is one turbine's last values.
type Page struct {
	Turbine int
	// Writer follows the clock of the edge that wrote it, and Revision rises with each of that edge's changes.
	Writer   uint64
	Revision int
	// Until is a source time, PageLead beyond the periodic samples that had come.
	Until sample.Time
	// Renews says that only Until is new, and the rest left out.
	Renews bool    `cbor:",omitempty"`
	Values []Value `cbor:",omitempty"`
}

// PageLead is how far a page's Until is beyond the samples.
const PageLead = 3 * sample.Second

// Value is one sensor's last sample. It has no Time if it changed too often to be stored.
type Value struct {
	_       struct{} `cbor:",toarray"`
	Kind    sample.KindID
	Sensor  int
	Time    sample.Time // Source time.
	Bits    uint64
	Quality sample.Quality
}

// Apply takes a page that was proposed at a time, unless it is from an earlier writer.
func (b Book) Apply(p *Page, now sample.Time) {
	const wrongClock = 10 * sample.Second
	have := b[p.Turbine]
	switch {
	case p.Renews && (have.Writer != p.Writer || have.Revision != p.Revision):
		return
	case p.Renews:
		have.Until = p.Until
	case p.Writer == have.Writer && p.Revision < have.Revision:
		return
	case p.Writer < have.Writer && sample.Time(have.Writer) <= now+wrongClock:
		return
	default:
		have = *p
	}
	b[p.Turbine] = have
}
