package replay

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay/recording"
	"github.com/windsnap/windsnap/internal/sample"
)

// FromRecording returns a recorded CSV file as a source.
func FromRecording(r *recording.Recording) Source { return &csvSource{file: r} }

type csvSource struct {
	file    *recording.Recording
	stretch Stretch
	rows    []recording.Row // The latest batch's, after the last one of the batch before.
	holders []*holder
}

func (s *csvSource) Describe() Description {
	return Description{Catalog: s.file.Catalog, Farm: recording.Farm, Start: s.file.Start, Absolute: s.file.Absolute}
}

func (s *csvSource) Notes() []string { return s.file.Notes() }

func (s *csvSource) Select(groups []sample.Group) {
	s.file.Select(func(kind sample.KindID) bool {
		return slices.Contains(groups, sample.Group{Turbine: recording.Turbine, Kind: kind})
	})
}

func (s *csvSource) Next() (*Stretch, error) {
	const longest = 24 * sample.Hour // Of a stretch with restatements, so that a sparse batch needs little memory.
	from := s.stretch.Through
	s.stretch = Stretch{Runs: s.stretch.Runs[:0]}
	if len(s.rows) == 0 {
		from = s.file.Start
	}
	if len(s.rows) == 0 || from == s.rows[len(s.rows)-1].Time {
		if err := s.readBatch(); err != nil {
			return nil, err
		}
	}
	s.stretch.Through = s.rows[len(s.rows)-1].Time
	if len(s.holders) > 0 {
		s.stretch.Through = min(s.stretch.Through, from+longest)
	}
	for _, h := range s.holders {
		if run, restated := h.through(s.stretch.Through); run.Count > 0 {
			s.stretch.Runs, s.stretch.Restated = append(s.stretch.Runs, Run{recording.Turbine, run}), s.stretch.Restated+restated
		}
	}
	return &s.stretch, nil
}

// readBatch puts the next batch's periodic samples in the stretch, and gives its changes to their holders.
func (s *csvSource) readBatch() error {
	b, err := s.file.Next()
	if err != nil {
		return err
	}
	s.rows = append(slices.Delete(s.rows, 0, max(0, len(s.rows)-1)), b.Rows...)
	for _, r := range b.Runs {
		if !s.file.Catalog.Kinds[r.Kind].OnChange {
			s.stretch.Runs = append(s.stretch.Runs, Run{recording.Turbine, r})
			continue
		}
		sensor := catalog.Sensor{Kind: r.Kind, Index: r.First}
		i := slices.IndexFunc(s.holders, func(h *holder) bool { return h.sensor == sensor })
		if i < 0 {
			i, s.holders = len(s.holders), append(s.holders, &holder{sensor: sensor, changed: sample.Forever})
		}
		s.holders[i].ahead, s.holders[i].next = r, 0
	}
	return nil
}

func (s *csvSource) Locate(t sample.Time) (row, line int) {
	r := s.rows[max(0, sort.Search(len(s.rows), func(i int) bool { return s.rows[i].Time > t })-1)]
	return r.Number, r.Line
}
