package replay

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/rule/replay/recording"
	"github.com/windsnap/windsnap/internal/sample"
)

// FromRecording returns a recorded CSV file as a source.
func FromRecording(r *recording.Recording) Source { return &csvSource{file: r} }

type csvSource struct {
	file    *recording.Recording
	stretch Stretch
	rows    []recording.Row // The latest stretch's, after the last one of the stretch before.
}

func (s *csvSource) Describe() Description {
	return Description{Catalog: s.file.Catalog, Farm: recording.Farm, Start: s.file.Start, Absolute: s.file.Absolute}
}

func (s *csvSource) Select(groups []sample.Group) {
	s.file.Select(func(kind sample.KindID) bool {
		return slices.Contains(groups, sample.Group{Turbine: recording.Turbine, Kind: kind})
	})
}

func (s *csvSource) Next() (*Stretch, error) {
	b, err := s.file.Next()
	if err != nil {
		return nil, err
	}
	s.rows = append(slices.Delete(s.rows, 0, max(0, len(s.rows)-1)), b.Rows...)
	s.stretch = Stretch{Through: b.Rows[len(b.Rows)-1].Time, Runs: s.stretch.Runs[:0]}
	for _, r := range b.Runs {
		s.stretch.Runs = append(s.stretch.Runs, Run{recording.Turbine, r})
	}
	return &s.stretch, nil
}

func (s *csvSource) Locate(t sample.Time) (row, line int) {
	r := s.rows[max(0, sort.Search(len(s.rows), func(i int) bool { return s.rows[i].Time > t })-1)]
	return r.Number, r.Line
}
