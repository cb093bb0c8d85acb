package main

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// fileSamples splits a large slice, so that its files are written in parallel and
	// cross while others are written.
	fileSamples = 500_000
	// writers is a farm's threads: ten edges with two each.
	writers = 20
)

// largeCuts are for snapshots that keep the link busy until after their deadline.
// More slices would only make them compress worse.
var largeCuts = []time.Duration{0, 15 * time.Second, 25 * time.Second, window}

// file is one Parquet file. Its times count from the origin.
type file struct {
	farm    int
	pieces  []piece
	samples int
	first   *snapshot     // Of those that need it, the one with the earliest deadline.
	cut     time.Duration // When its last sample was taken.

	data  []byte
	took  time.Duration // To write it.
	ready time.Duration // When it has been written.
	// synced is when headquarters had it on disk. It is zero if that never happened.
	synced atomic.Int64
}

type piece struct {
	place
	span sample.Span
}

// slice cuts each snapshot at the given times after its alert, and returns the files by
// rising time. No sample goes twice for alerts of one class.
func slice(model *sim.Model, snapshots []*snapshot, cuts []time.Duration) (files []*file) {
	type cut struct {
		of *snapshot
		at time.Duration
	}
	var all []cut
	for _, s := range snapshots {
		own := cuts
		if len(cuts) > 1 && (s.class == story.Wide || s.class == story.WholeFarm) {
			own = largeCuts
		}
		for _, after := range own {
			all = append(all, cut{s, s.at + after})
		}
	}
	slices.SortStableFunc(all, func(a, b cut) int { return cmp.Compare(a.at, b.at) })

	taken := map[story.Class]map[place]sample.Spans{}
	for _, c := range all {
		if taken[c.of.class] == nil {
			taken[c.of.class] = map[place]sample.Spans{}
		}
		for _, f := range deal(model, c.of.take(c.at, taken[c.of.class])) {
			f.first, f.cut = c.of, c.at
			files = append(files, f)
		}
	}
	for _, s := range snapshots {
		s.claim(files)
	}
	return files
}

// take returns what the snapshot needs of the samples so far, apart from those already
// taken, with like kinds together. It adds them to taken.
func (s *snapshot) take(now time.Duration, taken map[place]sample.Spans) (pieces []piece) {
	places := slices.SortedFunc(maps.Keys(s.scope), func(a, b place) int {
		return cmp.Or(a.farm-b.farm, int(a.Kind)-int(b.Kind), a.Turbine-b.Turbine)
	})
	for _, p := range places {
		span := s.scope[p]
		span.To = min(span.To, origin+sample.Time(now))
		for _, hole := range taken[p].Holes(span) {
			pieces = append(pieces, piece{p, hole})
		}
		taken[p] = taken[p].Add(span)
	}
	return pieces
}

// deal puts pieces into files.
func deal(model *sim.Model, pieces []piece) (files []*file) {
	var f *file
	for _, p := range pieces {
		samples := 0
		for run := range model.Turbine(p.farm, p.Turbine).Layout(p.Kind, p.span) {
			samples += run.Count * run.Sensors
		}
		if samples == 0 {
			continue
		}
		if f == nil || f.farm != p.farm || f.samples >= fileSamples {
			f = &file{farm: p.farm}
			files = append(files, f)
		}
		f.pieces = append(f.pieces, p)
		f.samples += samples
	}
	return files
}

// claim notes the files that the snapshot needs, and brings their deadlines forward to its own.
func (s *snapshot) claim(files []*file) {
	needed := func(p piece) bool { return !s.scope[p.place].Clip(p.span).Empty() }
	for _, f := range files {
		if f.first.class != s.class || !slices.ContainsFunc(f.pieces, needed) {
			continue
		}
		s.files = append(s.files, f)
		if s.at < f.first.at {
			f.first = s
		}
	}
}

// schedule makes each of a farm's files ready when a free thread would have written it.
func schedule(files []*file) {
	var free [writers]time.Duration
	for _, f := range files {
		thread := slices.Index(free[:], slices.Min(free[:]))
		free[thread] = max(free[thread], f.cut) + f.took
		f.ready = free[thread]
	}
}
