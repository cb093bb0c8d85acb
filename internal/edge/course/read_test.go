package course

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const second = sample.Second

// rig reads the curve of one alert of the nacelle temp, which has a sample each second. Times count from the test's start.
type rig struct {
	*testing.T
	t0    sample.Time
	job   job
	alert state.Alert
	was   state.Following
	value func(at sample.Time) float64
	lost  series.Hole
	// secondLacks is when turbine 2, if there is one, has no samples.
	secondLacks sample.Span
}

func withRig(t *testing.T, text string, at sample.Time, value func(sample.Time) float64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 1)
		checked := lang.Check("read nacelle temp | "+text, cat, nil)
		if checked.Plan == nil {
			t.Fatalf("%+v", checked)
		}
		r := &rig{T: t, t0: sample.Now(), job: job{cond: &checked.Plan.Condition, cat: cat, farm: 1}, value: value}
		r.alert.Alert = records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: checked.Plan.Read[0].Kind, Sensor: 1}, Severity: plan.Alert, Time: r.t0 + at}
		r.was.Reads = sample.Span{From: r.alert.Time - checked.Plan.WarmUp(), To: sample.Forever}
		test(r)
	})
}

func (r *rig) fetch(_ context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	stretch := series.Stretch{Span: span}
	if r.lost.Reason != "" {
		stretch.Holes = []series.Hole{r.lost}
	}
	for t := span.From/second*second + second; t <= span.To; t += second {
		if !r.lost.Span.Has(t) && (g.Turbine != 2 || !r.secondLacks.Has(t)) {
			values := binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(r.value(t-r.t0))))
			stretch.Runs = (&sample.Run{Kind: g.Kind, Sensors: 1, Count: 1, Start: t, Seq: uint64(t / second), Values: values}).Append(stretch.Runs)
		}
	}
	return stretch, nil
}

func (r *rig) span(from, to sample.Time) sample.Span {
	return sample.Span{From: r.t0 + from, To: r.t0 + to}
}

// readAt carries the curve on at some time, as the ledger would have it.
func (r *rig) readAt(at sample.Time) records.Curve {
	r.Helper()
	time.Sleep(time.Duration(r.t0 + at - sample.Now()))
	f := New(Options{Fetch: r.fetch})
	j := r.job
	j.at = cmp.Or(j.at, sample.Now())
	j.drafts = []*draft{newDraft(1, new(r.alert), r.was, j.cond)}
	read := f.read(r.Context(), &j)
	if len(read) != 1 {
		r.Fatal("it could not be read")
	}
	r.alert.Course, r.was.ReadAt, r.was.Stale, r.was.Away = &records.Course{Curve: read[0].Curve}, sample.Now(), nil, read[0].Away
	return read[0].Curve
}

// afresh reads the curve in one go.
func (r *rig) afresh() records.Curve {
	fresh := *r
	fresh.alert.Course, fresh.was.ReadAt = nil, 0
	return fresh.readAt(sample.Now() - r.t0)
}

func (r *rig) want(what string, got records.TestedValue, at sample.Time, value float64) {
	r.Helper()
	if got != (records.TestedValue{Time: r.t0 + at, Value: value}) {
		r.Errorf("the %s is %v at %v s, want %v at %v s", what, got.Value, (got.Time - r.t0).Seconds(), value, at.Seconds())
	}
}

// hill passes 30 after 100 s, and has its top of 530 at 600 s.
func hill(at sample.Time) float64 { return 530 - math.Abs(at.Seconds()-600) }

func TestOnsetsAndWorstValues(t *testing.T) {
	pulses := func(at sample.Time) float64 {
		return map[bool]float64{true: 50}[at >= 100*second && at%(50*second) == 0]
	}
	for text, c := range map[string]struct {
		value            func(sample.Time) float64
		at, onset, worst sample.Time
	}{
		"alert if above 30 for 3 min":                  {hill, 281, 101, 600},
		"alert if below -30 for 1 min":                 {func(at sample.Time) float64 { return -hill(at) }, 161, 101, 600},
		"alert if outside -100 to 30 for 1 min":        {hill, 161, 101, 600},
		"alert if above 30 3 times in 2 min":           {pulses, 200, 100, 100},
		"alert if stuck for 1 min":                     {func(at sample.Time) float64 { return min(at.Seconds(), 120) }, 180, 120, 0},
		"alert if above 30 for 1 min | clear manually": {hill, 400, 0, 600}, // It was raised again, long after the onset.
	} {
		t.Run(text, func(t *testing.T) {
			withRig(t, text, c.at*second, c.value, func(r *rig) {
				since := func(t sample.Time) sample.Time { return max(0, t-r.t0) / second }
				if curve := r.readAt(700 * second); since(curve.Onset) != c.onset || since(curve.Worst.Time) != c.worst {
					r.Errorf("the onset is at %d s, and the worst value at %d s", since(curve.Onset), since(curve.Worst.Time))
				}
			})
		})
	}
}

func TestACurveIsTheSameHoweverOftenItIsCarriedOn(t *testing.T) {
	for _, text := range []string{"alert if above 30 for 3 min", "rolling max 20s | alert if above 30 for 3 min"} {
		withRig(t, text, 281*second, hill, func(r *rig) {
			for at := 320 * second; at < 1100*second; at += 37*second + 123 {
				if got, want := r.readAt(at), r.afresh(); !reflect.DeepEqual(got, want) || len(got.Points) > mostPoints {
					r.Fatalf("%s: at %v s it is\n%+v, want\n%+v", text, at.Seconds(), got, want)
				}
			}
		})
	}
}

func TestACurveEndsWhereItsAlertTurnsOutToHave(t *testing.T) {
	withRig(t, "alert if above 30", 101*second, hill, func(r *rig) {
		r.readAt(700 * second)
		r.alert.Cleared = r.t0 + 555*second
		curve := r.readAt(710 * second)
		r.want("worst", curve.Worst, 555*second, 485)
		r.want("latest", curve.Latest, 555*second, 485)
	})
}

func TestAReadingThatHasWaitedGoesNoFurtherThanItsAlertWasKnownToLast(t *testing.T) {
	withRig(t, "alert if above 30", 101*second, hill, func(r *rig) {
		r.job.at = r.t0 + 200*second
		if got := r.readAt(400 * second).Span.To; got != r.job.at-settled {
			t.Errorf("it reads on to %v s", (got - r.t0).Seconds())
		}
	})
}

func TestLateSamplesCanTakeAWorstValueBack(t *testing.T) {
	withRig(t, "alert if above 30", 101*second, hill, func(r *rig) {
		r.alert.Cleared = r.t0 + 1110*second
		r.readAt(1200 * second)
		r.value = func(at sample.Time) float64 { return min(hill(at), 500) }
		r.was.Stale = []state.Stale{{Span: r.span(569*second, 631*second)}}
		if got, want := r.readAt(1300*second), r.afresh(); !reflect.DeepEqual(got, want) {
			r.Errorf("it is\n%+v, want\n%+v", got, want)
		}
		r.want("worst", r.alert.Course.Curve.Worst, 570*second, 500)
	})
}

func TestWhatIsOutOfReachIsSaidAndReadLater(t *testing.T) {
	withRig(t, "alert if above 30", 101*second, hill, func(r *rig) {
		r.lost = series.Hole{Span: r.span(590*second, 620*second), Reason: records.EdgesAway, Open: true}
		curve := r.readAt(700 * second)
		if r.want("worst", curve.Worst, 590*second, 520); !reflect.DeepEqual(curve.Unread, sample.Spans{r.lost.Span}) {
			r.Errorf("%v is unread", curve.Unread)
		}
		r.lost = series.Hole{}
		curve = r.readAt(800 * second)
		if r.want("worst", curve.Worst, 600*second, 530); len(curve.Unread)+len(r.was.Away) > 0 {
			r.Errorf("%v is still unread", curve.Unread)
		}
	})
}

func TestWhatWasReadOutlastsTheLog(t *testing.T) {
	withRig(t, "alert if above 30 for 1 min", 161*second, hill, func(r *rig) {
		r.alert.Cleared = r.t0 + 1110*second
		want := r.readAt(1200 * second)
		r.lost = series.Hole{Span: r.span(-sample.Hour, 900*second), Reason: records.HoldFull}
		r.was.Stale = []state.Stale{{Span: r.span(0, 1000*second)}}
		if got := r.readAt(sample.Hour); !reflect.DeepEqual(got, want) {
			r.Errorf("it is\n%+v, want\n%+v", got, want)
		}
	})
}

func TestAnOnsetThatIsOutOfReachIsSaidAndReadLater(t *testing.T) {
	spike := func(at sample.Time) float64 { return map[bool]float64{true: 900, false: hill(at)}[at == 105*second] }
	for _, until := range []sample.Time{120 * second, 170 * second} {
		withRig(t, "alert if above 30 for 1 min", 161*second, spike, func(r *rig) {
			r.lost = series.Hole{Span: r.span(90*second, until), Reason: records.EdgesAway, Open: true}
			for _, at := range []sample.Time{200 * second, 220 * second} {
				if curve := r.readAt(at); !curve.Unread.Covers(r.span(101*second, until)) {
					r.Errorf("at %v s, %v is unread", at.Seconds(), curve.Unread)
				}
			}
			r.lost = series.Hole{}
			curve := r.readAt(300 * second)
			if r.want("worst", curve.Worst, 105*second, 900); curve.Onset != r.t0+101*second || len(curve.Unread)+len(r.was.Away) > 0 {
				r.Errorf("the onset is at %v s, and %v is unread", (curve.Onset - r.t0).Seconds(), curve.Unread)
			}
		})
	}
}

func TestAnOnsetThatWasLostStaysUnread(t *testing.T) {
	withRig(t, "alert if above 30 for 1 min", 161*second, hill, func(r *rig) {
		r.lost = series.Hole{Span: r.span(90*second, 120*second), Reason: records.CopiesLost}
		r.readAt(200 * second)
		if curve := r.readAt(300 * second); !curve.Unread.Covers(r.span(101*second, 120*second)) || len(r.was.Away) > 0 {
			r.Errorf("%v is unread, and %v is to be read again", curve.Unread, r.was.Away)
		}
	})
}
