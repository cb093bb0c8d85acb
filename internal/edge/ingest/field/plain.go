package field

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Nearly every sample is plain: it is live or replayed, has a likely time, and is of a periodic sensor that no former catalogue bears on.

// Memo remembers what one name means, for a caller that keeps the name. The zero Memo is ready for use.
type Memo struct {
	among      *spellings
	kind       sample.KindID
	sensor     uint16
	isPeriodic bool
}

// plainAfter returns the source time after which a part's samples may be plain.
func (w *Write) plainAfter(p *Part) sample.Time {
	eras := w.index.eras
	switch n := len(eras); {
	case p.index != w.index:
	case n == 1:
		return year1990
	case len(p.clocks) == 0 && w.Arrived > eras[n-2].through+series.Outlasts:
		return max(year1990, eras[n-2].through+series.Outlasts)
	}
	return sample.Forever
}

// Add adds a reading of the sensor with a name or tag.
func (w *Write) Add(place int, p *Part, name []byte, r Reading) {
	if w.willOf != 0 {
		r.Time = NoTime // It was written before its connection began.
	}
	if !w.addPlain(p, &p.index.spellingOf(p, name).Memo, &r) {
		w.addAny(place, p, name, r)
	}
}

// AddAgain is Add for a name that has a Memo.
func (w *Write) AddAgain(place int, p *Part, name []byte, memo *Memo, r *Reading) {
	if memo.among != p.spellings {
		*memo = p.index.spellingOf(p, name).Memo
	}
	if !w.addPlain(p, memo, r) {
		w.addAny(place, p, name, *r)
	}
}

// addPlain reports false, and adds nothing, for a sample that is not.
func (w *Write) addPlain(p *Part, of *Memo, r *Reading) bool {
	if !of.isPeriodic || r.Mode != Live && r.Mode != Replayed || r.Time <= p.plainAfter || r.Time > year2200 || p.misnamed || w.refusing || w.mayBeReplay || r.Guess == undeclaredZero || w.count >= MaxReadings {
		return false
	}
	w.count++
	w.samples++
	if !p.times.Has(r.Time) {
		p.times = p.times.Hull(instant(r.Time))
	}
	list := &p.readings[of.kind]
	*list = append(*list, series.Reading{})
	kept := &(*list)[len(*list)-1] // It is filled in place, since copying a value that was just written stalls the processor.
	kept.Time, kept.Value, kept.Source, kept.Sensor, kept.Quality = r.Time, r.Value, r.Source.id|uint32(r.Age), of.sensor, p.rows[of.kind].QualityOf(r.Value, r.Quality)
	kept.Status, kept.Session, kept.Catalog, kept.Guess = r.Status, r.Session, p.catalog, r.Guess
	if p.sources |= r.Source.id; r.Mode == Replayed {
		p.noteReplayed(r.Time)
	}
	return true
}
