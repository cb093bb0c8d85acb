package simulation

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// download fetches one revision with its samples. Zero is the latest.
func (r *run) download(alert string, revision int) (*record, error) {
	d, err := r.groups[0].api.Download(r.ctx, client.SampleRequest{Alert: alert, Revision: revision})
	if err != nil {
		return nil, err
	}
	defer d.Close()
	rec := &record{Picture: d.Manifest.Picture, samples: map[api.Stream][]api.Sample{}, readings: map[api.Stream][]*reading{}}
	return rec, d.Each(func(s *api.Sample) error {
		rec.samples[s.Stream] = append(rec.samples[s.Stream], *s)
		return nil
	})
}

// checkRevisions wants each revision to agree with itself, and to keep the samples of the one before (promise 4).
func (a *audit) checkRevisions(latest *record) {
	all := append(slices.Clip(latest.before), latest)
	for i, rec := range all {
		a.checkAgreesWithItself(rec)
		if i > 0 {
			a.checkNothingGoes(all[i-1], rec)
		}
	}
}

// checkAgreesWithItself looks for a value that is restated after another, with no change back to it and nothing listed.
func (a *audit) checkAgreesWithItself(rec *record) {
	for _, stream := range rec.streams() {
		samples, listed := rec.samples[stream], rec.listed(stream)
		for i := 1; i < len(samples) && stream.Step == 0; i++ {
			last, s := &samples[i-1], &samples[i]
			since := sample.Span{From: sample.Time(last.Time) - 1, To: sample.Time(s.Time)}
			if s.Quality&api.Restated != 0 && s.Source != last.Source && !listed.Meets(since) {
				a.failIn(rec, "promise 6, mixed", "restates in revision %d a %v of %s at %s, after one of %s", rec.Alert.Revision,
					stream, a.when(sample.Time(s.Source)), a.when(sample.Time(s.Time)), a.when(sample.Time(last.Source)))
				return
			}
		}
	}
}

// checkNothingGoes lets a sample go only if the next revision is not of its time, or its clock was wrong, so that it may have moved.
func (a *audit) checkNothingGoes(rec, next *record) {
	type identity struct {
		source int64
		value  uint64
	}
	for _, part := range next.Raw {
		for _, sensor := range a.sensorsOf(part) {
			has := map[identity]bool{}
			for _, s := range next.samples[sensor.Stream] {
				has[identity{s.Source, math.Float64bits(float64(s.Value))}] = true
			}
			for _, s := range rec.samples[sensor.Stream] {
				isDue := s.Quality&api.Restated == 0 && spanOf(part.Span).Has(sample.Time(s.Time))
				if !isDue || has[identity{s.Source, math.Float64bits(float64(s.Value))}] {
					continue
				}
				if !slices.ContainsFunc(a.byStamp(sensor)[sample.Time(s.Source)], func(x *reading) bool { return !x.wandered.Empty() }) {
					a.failIn(next, "promise 4, erased", "lacks in revision %d the %v of %s, which the one before had", next.Alert.Revision, s.Stream, a.when(sample.Time(s.Time)))
					return
				}
			}
		}
	}
}
