package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
			a.checkEarlierTimes(all[i-1])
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

// dated is a reading, with the time and the word for it that some revision had.
type dated struct {
	*reading
	then   sample.Time
	timing string
}

// datedIn returns a sensor's readings in a revision, apart from restated ones.
func (a *audit) datedIn(rec *record, s *sensor) (all []dated) {
	for _, got := range rec.samples[s.Stream] {
		d := dated{then: sample.Time(got.Time)}
		for _, x := range a.byStamp(s)[sample.Time(got.Source)] {
			isSame := x.sent != 0 && float64(x.value) == float64(got.Value) && x.keptQuality() == got.Quality
			if isSame && (d.reading == nil || distance(x.at, d.then) < distance(d.at, d.then)) {
				d.reading = x
			}
		}
		if d.reading != nil {
			d.timing, _ = rec.timingOf(&got)
			all = append(all, d)
		} else if got.Quality&api.Restated == 0 {
			a.failIn(rec, "promise 6, not sent", "has %v = %v at %s, and no such sample was sent", s, float64(got.Value), a.when(d.then))
		}
	}
	return all
}

func (a *audit) twinsIn(rec *record, s *sensor) map[twin]bool {
	has := map[twin]bool{}
	for _, d := range a.datedIn(rec, s) {
		has[d.twin()] = true
	}
	return has
}

// overlapsIn returns where a revision itself has two runs of a sensor's samples. One may since have moved.
func (a *audit) overlapsIn(rec *record, s *sensor) sample.Spans {
	all, then := a.datedIn(rec, s), sensor{gateway: s.gateway}
	slices.SortStableFunc(all, func(a, b dated) int { return cmp.Compare(a.taken, b.taken) })
	for _, d := range all {
		x := *d.reading
		x.at = d.then
		then.insert(&x)
	}
	return then.overlaps
}

// checkEarlierTimes wants a mark on each wrong time in a revision that another has replaced (promise 6).
func (a *audit) checkEarlierTimes(rec *record) {
	for _, s := range a.sensorsOf(rec.Raw...) {
		if !s.gateway.isDatedByFarm() {
			continue
		}
		for _, d := range a.datedIn(rec, s) {
			if d.needsAMark(d.then) && !records.Timing(d.timing).IsDoubtful() {
				a.failIn(rec, "promise 6, unmarked earlier", "calls %s a sample at %s: %s", d.timing, a.when(d.then), a.tell(d.reading))
				return
			}
		}
	}
}

// checkNothingGoes lets a sample go only if the next revision is not of its time, or not of the time to which it has moved for good.
func (a *audit) checkNothingGoes(rec, next *record) {
	for _, part := range next.Raw {
		span := spanOf(part.Span)
		for _, s := range a.sensorsOf(part) {
			has := a.twinsIn(next, s)
			for _, d := range a.datedIn(rec, s) {
				if span.Has(d.then) && span.Has(d.at) && !has[d.twin()] {
					a.failIn(next, "promise 4, erased", "lacks what the one before had at %s: %s", a.when(d.then), a.tell(d.reading))
					return
				}
			}
		}
	}
}
