package trending

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

func codeTally(sensors int) *tally {
	t := testTally(1, sensors)
	t.hold = 3 * sample.Second
	return t
}

// codeEntries has a sample each second, of the first minute.
func codeEntries(form log.Form) (entries []log.Entry) {
	rng := rand.New(rand.NewPCG(1, 1))
	for second := range sample.Time(20) {
		entries = append(entries, entryAt(rng, []*tally{codeTally(2)}, form, testPeriod.Start()+second*sample.Second, 0.1))
	}
	return entries
}

func tallyOf(entries ...[]log.Entry) *tally {
	t := codeTally(2)
	advance([]*tally{t}, spanOf(testPeriod, 0).To, slices.Concat(entries...))
	return t
}

func TestAResendOrASliceChangesNoEvent(t *testing.T) {
	for _, form := range []log.Form{log.Batch, log.Field} {
		entries := codeEntries(form)
		again := entries[12]
		again.ID.Taker = 2
		sliced := codeTally(2)
		advance([]*tally{sliced}, testPeriod.Start()+7*sample.Second, slices.Clone(entries[:9]))
		advance([]*tally{sliced}, spanOf(testPeriod, 0).To, append(slices.Clone(entries[7:]), again))
		if want := tallyOf(entries).eventsAfter(&trend.Row{}, false); len(want) < 100 || !bytes.Equal(sliced.eventsAfter(&trend.Row{}, false), want) {
			t.Errorf("in form %d, it has %+v", form, sliced.logs[0])
		}
	}
}

func TestEventsOutlastTheirSamplesUnlessThoseHaveMoved(t *testing.T) {
	entries := codeEntries(log.Batch)
	for mayShrink, want := range map[bool]*tally{false: tallyOf(entries), true: tallyOf(entries[10:])} {
		m := makerWith(t, 1)
		must.Get(m.publish(t.Context(), []*tally{tallyOf(entries[:10])}))
		late := tallyOf(entries[10:]) // The log has dropped the others.
		late.mayShrink = mayShrink
		if row, _, err := m.revise(t.Context(), late); err != nil || !bytes.Equal(row.Events, want.eventsAfter(&trend.Row{}, false)) {
			t.Errorf("with mayShrink %v, the row has %x: %v", mayShrink, row.Events, err)
		}
	}
}

func heldStretch(sensors int) series.Stretch {
	run := sample.Run{Kind: 1, Sensors: sensors, Count: 603, Start: testPeriod.Start() - 3*sample.Second, Step: sample.Second, Values: make([]byte, 4*603*sensors)}
	run.Quality = bytes.Repeat([]byte{byte(sample.Restated)}, 603*sensors)
	return series.Stretch{Runs: run.Append(nil)}
}

func TestAValueThatMayBeOutOfDateIsLoggedSo(t *testing.T) {
	held, stretch, start := codeTally(2), heldStretch(2), testPeriod.Start()
	stretch.Caveats = records.Caveats{{First: 1, Count: 1, Span: sample.Span{From: start + sample.Minute - 1, To: start + 2*sample.Minute - 1}, Unsure: records.ConnectionLost}}
	held.addHeld(&stretch, sample.Spans{{To: sample.Forever}})
	last := testPeriod.End() - sample.Second
	want := []events.Track{{{From: start, To: last}}, {{From: start, To: start + sample.Minute}, {From: start + sample.Minute, To: start + 2*sample.Minute, Sight: events.Unsure}, {From: start + 2*sample.Minute, To: last}}}
	if !slices.EqualFunc(held.log.Tracks, want, slices.Equal) {
		t.Errorf("it has %+v", held.log.Tracks)
	}
}

// BenchmarkHeld sums ten minutes of a reference turbine's switches, which report on change.
func BenchmarkHeld(b *testing.B) {
	stretch := heldStretch(163)
	for name, hold := range map[string]sample.Time{"sums": 0, "events too": 3 * sample.Second} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				t := testTally(1, 163)
				t.hold = hold
				t.addHeld(&stretch, sample.Spans{{To: sample.Forever}})
				t.eventsAfter(&trend.Row{}, true)
			}
		})
	}
}
