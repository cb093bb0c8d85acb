package ingest

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// Kinds returns the kinds of sensor that a source may send, with its turbine's rates. Some may have left its components.
func (s Source) Kinds(cat *catalog.Catalog, farm int) ([]catalog.Kind, error) {
	if cat == nil || len(cat.Farms) == 0 { // Headquarters begins with an empty one.
		return nil, ErrNotReady
	}
	turbine := cat.Farm(farm).Turbine(s.Turbine)
	if turbine == nil {
		return nil, batchproto.Errorf(batchproto.CodeUnknownSource, "the catalogue has no turbine %d in farm %d", s.Turbine, farm)
	}
	var kinds []catalog.Kind
	for _, id := range cat.Models[turbine.Model].Kinds {
		if k := cat.Kinds[id]; s.hasHad(&k) {
			k.Hz = cat.Hz(turbine, id)
			kinds = append(kinds, k)
		}
	}
	for _, name := range s.Components {
		isOf := func(k catalog.Kind) bool { return k.Component == name || slices.Contains(k.FormerComponents, name) }
		// An import may have emptied the component. The source goes on, if it has anything left to send.
		hasGone := func(k catalog.Kind) bool {
			return isOf(k) && (len(kinds) > 0 || s.formerKinds(cat, farm)(k.ID) != nil)
		}
		if !slices.ContainsFunc(kinds, isOf) && !slices.ContainsFunc(cat.Kinds, hasGone) {
			return nil, batchproto.Errorf(batchproto.CodeUnknownSource, "turbine %d has no component called %q", s.Turbine, name)
		}
	}
	return kinds, nil
}

// checker holds one connection's batches to the rules of Batch.
type checker struct {
	through sample.Time                 // The end of the last batch; zero before the first.
	kinds   []progress                  // By id. One that is not the source's has no sensors.
	rows    []catalog.Kind              // The catalogue's, by id.
	former  func(sample.KindID) *former // May be nil.
	leases  map[sample.KindID]lease
	gone    []sample.KindID // Those of leases that it no longer has.
	// sent has the kinds of the last batch's runs.
	sent []sample.KindID
}

// progress is how far a kind's sensors have come.
type progress struct {
	all, any sample.Time   // Each has come at least as far as all, and none further than any.
	each     []sample.Time // Those that are further than all.
}

// advance reports whether a run comes after its sensors' last. Most have a whole kind,
// and touch nothing for each sensor.
func (p *progress) advance(r *sample.Run, end sample.Time) bool {
	if r.Sensors == len(p.each) {
		rises := p.any < r.Start
		p.all, p.any = end, end
		return rises
	}
	for i := r.First; i < r.First+r.Sensors; i++ {
		if max(p.all, p.each[i]) >= r.Start {
			return false
		}
		p.each[i] = end
	}
	p.any = max(p.any, end)
	return true
}

func (c *checker) setKinds(kinds []catalog.Kind) {
	c.kinds = nil
	for _, k := range kinds {
		c.kinds = append(c.kinds, make([]progress, int(k.ID)+1-len(c.kinds))...)
		c.kinds[k.ID].each = make([]sample.Time, k.Places())
	}
}

// check refuses a batch with err, or accepts it. From one that it accepts it removes, in
// place, the runs of sensors that the source doesn't have, and reports the first as stray. It adds those of heirs.
func (c *checker) check(b *batchproto.Batch, now sample.Time) (stray, err *batchproto.Error) {
	switch span := b.Span; {
	case span.From <= 0 || span.To < span.From:
		return nil, malformed("a batch's span must start after 1970 and not run backwards")
	case span.To > now+batchproto.MaxAhead:
		return nil, batchproto.Errorf(batchproto.CodeFuture,
			"the batch ends %.1f s ahead of this edge machine's clock: set the gateway's clock, or give its runs an offset", (span.To - now).Seconds())
	case span.From < c.through || span.From > c.through && c.through != 0 && b.Before == "":
		return nil, malformed("the batch starts at %d, but the last one ended at %d", span.From, c.through)
	}
	var r sample.Run
	var inherited []byte
	kept := 0
	c.sent = c.sent[:0]
	for at := 0; at < len(b.Runs); {
		size, parseErr := r.Parse(b.Runs[at:])
		if parseErr != nil {
			return nil, malformed("the run at byte %d is cut short, is empty or has unknown flags", at)
		}
		isWhole := c.has(&r)
		var heirs []sample.Run
		if !isWhole {
			heirs, isWhole = c.heirsOf(&r)
			then := c.leases[r.Kind]
			isWhole = isWhole || r.Start <= then.through && r.First+r.Sensors <= then.sensors
		}
		if !isWhole && stray == nil {
			stray = batchproto.Errorf(batchproto.CodeUnknownSensor,
				"this source has no sensor with index %d of kind %d; the other runs were kept", r.First+r.Sensors-1, r.Kind)
		}
		for i := range heirs {
			inherited, c.sent = heirs[i].Append(inherited), append(c.sent, heirs[i].Kind)
		}
		if isWhole || len(heirs) > 0 {
			c.sent = append(c.sent, r.Kind)
			if problem := c.checkRun(&r, b.Span); problem != "" {
				return nil, malformed("the run at byte %d, of kind %d, %s", at, r.Kind, problem)
			}
			if kept != at {
				copy(b.Runs[kept:], b.Runs[at:at+size])
			}
			kept += size
		}
		at += size
	}
	inherited = append(inherited, c.outlasting(b.Runs[:kept], b.Span)...)
	b.Runs, c.through = flagNoValues(append(b.Runs[:kept:kept], inherited...), c.rows), b.Span.To
	return stray, nil
}

func (c *checker) has(r *sample.Run) bool {
	return int(r.Kind) < len(c.kinds) && r.First+r.Sensors <= len(c.kinds[r.Kind].each)
}

func (c *checker) heirsOf(r *sample.Run) (runs []sample.Run, isWhole bool) {
	if c.former == nil {
		return nil, false
	}
	if f := c.former(r.Kind); f != nil && r.First+r.Sensors <= f.sensors {
		return f.heirs.Runs(r)
	}
	return nil, false
}

func (c *checker) checkRun(r *sample.Run, span sample.Span) (problem string) {
	const outside, notRising = "has times outside the batch's span", "has times that don't rise"
	if !span.Has(r.Start) {
		return outside
	}
	if r.Times == nil && r.Count > 1 {
		if r.Step <= 0 {
			return notRising
		}
		if r.Step > (span.To-r.Start)/sample.Time(r.Count-1) {
			return outside
		}
	}
	for row := 1; r.Times != nil && row < r.Count; row++ {
		if r.Time(row) <= r.Time(row-1) {
			return notRising
		}
	}
	end := r.End()
	if end > span.To {
		return outside
	}
	for _, q := range r.Quality {
		if sample.Quality(q) >= sample.Restated<<1 {
			return "has unknown quality flags"
		}
	}
	if c.has(r) && !c.kinds[r.Kind].advance(r, end) {
		return notRising
	}
	return ""
}

func malformed(format string, args ...any) *batchproto.Error {
	return batchproto.Errorf(batchproto.CodeMalformed, format, args...)
}
