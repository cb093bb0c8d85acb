package source_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendBusily has another gateway send the last second of another kind. Its 15th and 16th minutes come to over 8 MiB.
func (f *farm) sendBusily() {
	now, rate := sample.Now(), sample.Time(10)
	if f.span(14*60, 16*60).Has(now) {
		rate = 9000
	}
	f.sendDensely(now, rate)
}

// sendDensely sends so many samples of another kind, for the second up to some stamp.
func (f *farm) sendDensely(end, rate sample.Time) {
	const kind = 53
	readings := make([]series.Reading, rate)
	for i := range readings {
		readings[i] = series.Reading{Time: end - (rate-1-sample.Time(i))*second/rate, Value: math.Sin(float64(i))}
	}
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(kind), Span: sample.Span{From: readings[0].Time - 1, To: end},
		Data: log.AppendSection(nil, kind, series.AppendReadings(nil, readings)),
	})
}

// The clock steps forward by 8 s at 10 s, in an outage. The backlog's first minute comes at 100 s, and its rest 28 minutes later.
func TestABacklogsEndDatesItsStartBesideABusyGateway(t *testing.T) {
	const resumes = 30 * 60
	story(t, func(f *farm) {
		sent := sample.Time(0)
		sendUpTo := func(end sample.Time) {
			for ; sent < end; sent++ {
				f.sendField(sent, 8*min(1, sent/10))
			}
		}
		for s := sample.Time(1); s < resumes+120; s++ {
			f.runUntil(s)
			switch f.sendBusily(); {
			case s <= 5:
				sendUpTo(s)
			case s >= 100 && s < 110:
				sendUpTo(sent + 6)
			case s >= resumes:
				sendUpTo(min(s, sent+100))
			}
		}
		f.wantTrueTimes(resumes + 100)
	})
}

// The same step, in a backlog that never stalls, and gains on the clock so slowly that it takes many minutes.
func TestABacklogsEndDatesItsStartHoweverSlowlyItComes(t *testing.T) {
	for _, minutes := range []sample.Time{15, 30} {
		t.Run(fmt.Sprint(int(minutes), " minutes"), func(t *testing.T) {
			const returns = 300
			story(t, func(f *farm) {
				sent, ends := sample.Time(0), returns+60*minutes
				for s := sample.Time(1); s < ends+120; s++ {
					f.runUntil(s)
					for (s <= 5 || s >= returns) && sent < min(s, max(5, 5+(s-returns)*ends/(ends-returns))) {
						f.sendField(sent, 8*min(1, sent/10))
						sent++
					}
				}
				f.wantTrueTimes(ends + 100)
			})
		})
	}
}

// The same step again. The backlog takes 30 minutes, and brings more in its middle than a look can hold.
func TestABacklogsEndDatesItsStartHoweverMuchItBrings(t *testing.T) {
	const returns, ends = 300, 300 + 30*60
	story(t, func(f *farm) {
		sent := sample.Time(0)
		for s := sample.Time(1); s < ends+120; s++ {
			f.runUntil(s)
			for (s <= 5 || s >= returns) && sent < min(s, max(5, 5+(s-returns)*ends/(ends-returns))) {
				if f.sendField(sent, 8*min(1, sent/10)); 15*60 <= sent && sent < 17*60 {
					f.sendDensely(f.span(sent, sent+1).To+8*second, 9000)
				}
				sent++
			}
		}
		f.wantTrueTimes(ends + 100)
	})
}
