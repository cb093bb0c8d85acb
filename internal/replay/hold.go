package replay

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	restateEvery = plan.Stale - plan.Tick
	// longestPart bounds how many restatements are in memory at once.
	longestPart = sample.Hour
)

// holder restates the samples of sensors that were recorded too slowly to stay
// fresh, such as ten-minute averages, for one and a half of their usual intervals.
type holder struct {
	cat     *catalog.Catalog
	farm    int
	sensors map[plan.Key]*held
}

type held struct {
	lasts     sample.Time    // How long a sample is restated for.
	waiting   []sample.Point // Not yet given.
	last      sample.Point
	next, end sample.Time // The times of last's next and final restatements.
}

// hold gives a stretch in parts: the time that each goes up to, and its runs.
func (h *holder) hold(s *Stretch) iter.Seq2[sample.Time, []Run] {
	var runs []Run
	for _, r := range s.Runs {
		interval := sample.Time(float64(sample.Second) / h.cat.Hz(h.cat.Farm(h.farm).Turbine(r.Turbine), r.Kind))
		if h.cat.Kinds[r.Kind].OnChange || interval < plan.Stale/2 {
			runs = append(runs, r)
			continue
		}
		for sensor := r.First; sensor < r.First+r.Sensors; sensor++ {
			key := plan.Key{Turbine: r.Turbine, Kind: r.Kind, Sensor: sensor + 1}
			if h.sensors[key] == nil {
				h.sensors[key] = &held{lasts: interval * 3 / 2, next: sample.Forever}
			}
			h.sensors[key].waiting = r.AppendPoints(h.sensors[key].waiting, sensor)
		}
	}
	return func(yield func(sample.Time, []Run) bool) {
		for {
			through := s.Through
			for _, sensor := range h.sensors {
				through = min(through, sensor.due()+longestPart)
			}
			for key, sensor := range h.sensors {
				runs = append(runs, Run{key.Turbine, sensor.take(key, through)})
			}
			if !yield(through, runs) || through == s.Through {
				return
			}
			runs = runs[:0]
		}
	}
}

// due is the time of the next sample or restatement.
func (s *held) due() sample.Time {
	if len(s.waiting) > 0 {
		return min(s.next, s.waiting[0].Time)
	}
	return s.next
}

// take returns the samples and restatements up to a time. Stages ignore its sequence numbers.
func (s *held) take(key plan.Key, through sample.Time) sample.Run {
	r := sample.Run{Kind: key.Kind, First: key.Sensor - 1, Sensors: 1, Wide: true, Start: s.due()}
	for t := s.due(); t <= through; t = s.due() {
		quality := s.last.Quality | sample.Restated
		if len(s.waiting) > 0 && s.waiting[0].Time == t {
			s.last, s.waiting = s.waiting[0], s.waiting[1:]
			quality, s.end = s.last.Quality, t+s.lasts
		}
		if s.next = t + restateEvery; s.next > s.end {
			s.next = sample.Forever
		}
		r.Times = binary.LittleEndian.AppendUint64(r.Times, uint64(t))
		r.Values = binary.LittleEndian.AppendUint64(r.Values, math.Float64bits(s.last.Value))
		r.Quality, r.Count = append(r.Quality, byte(quality)), r.Count+1
	}
	return r
}
