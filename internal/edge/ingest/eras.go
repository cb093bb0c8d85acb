package ingest

import (
	"iter"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog is taken by the catalogue of its time, since that is what the rules and snapshots of that time read.

// lease is until when a source had a kind, with how many sensors.
type lease struct {
	sensors int
	through sample.Time
}

// leases returns those that some former catalogues give a source. It has those of kinds whose heirs are its own, whatever their component then was.
func (s Source) leases(formers []catalog.Former, farm int, formerOf func(sample.KindID) *former) map[sample.KindID]lease {
	leases := map[sample.KindID]lease{}
	for _, era := range formers {
		own, _ := s.Kinds(era.Catalog, farm) // It has none in a catalogue that lacks it.
		all, _ := Source{Turbine: s.Turbine}.Kinds(era.Catalog, farm)
		moved := slices.DeleteFunc(all, func(k catalog.Kind) bool { return s.has(k.Component) || formerOf(k.ID) == nil })
		for _, k := range append(own, moved...) {
			leases[k.ID] = lease{k.Count, era.Through}
		}
	}
	return leases
}

// lastKinds is Kinds by the last former catalogue that has the source. It returns the end of that one too, or zero.
func (s Source) lastKinds(formers []catalog.Former, farm int) (_ []catalog.Kind, through sample.Time) {
	for _, era := range slices.Backward(formers) {
		if kinds, err := s.Kinds(era.Catalog, farm); err == nil {
			return kinds, era.Through
		}
	}
	return nil, 0
}

// stillRead yields the former ids that earlier alerts' windows may still read in a span.
func (c *checker) stillRead(span sample.Span) iter.Seq2[sample.KindID, *former] {
	return func(yield func(sample.KindID, *former) bool) {
		for _, id := range c.gone {
			if span.From >= c.leases[id].through+series.Outlasts {
				continue
			}
			if f := c.former(id); f != nil && len(f.forerunners) > 0 && !yield(id, f) {
				return
			}
		}
	}
}

// withFormerIDs adds those to the kinds that a batch speaks for, but not where their heirs are left to another source.
func (c *checker) withFormerIDs(spoken sample.Kinds, span sample.Span) sample.Kinds {
	for id, f := range c.stillRead(span) {
		for heir := range f.forerunners {
			if spoken.Has(heir) {
				spoken = spoken.Or(sample.KindsOf(id))
			}
		}
	}
	return spoken
}

// outlasting returns a batch's runs under those ids.
func (c *checker) outlasting(runs []byte, span sample.Span) (old []byte) {
	for id, f := range c.stillRead(span) {
		for r := range sample.Runs(runs) {
			if r.Kind == id {
				continue
			}
			present, _ := c.heirsOf(r)
			for _, run := range append(present, *r) {
				old = f.forerunners[run.Kind].Append(old, &run)
			}
		}
	}
	return old
}

func (c *checker) setLeases(leases map[sample.KindID]lease) {
	c.leases = leases
	c.gone = slices.DeleteFunc(slices.Sorted(maps.Keys(leases)), func(id sample.KindID) bool { return c.has(&sample.Run{Kind: id, Sensors: 1}) })
}
