package series

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// searchInSlices returns what hasEvidence would, and whether it is unsettled.
func searchInSlices(entries []log.Entry, shapes []Shape, length sample.Time) (found, unsettled bool) {
	var all sample.Span
	for _, e := range entries {
		all = all.Hull(e.Span)
	}
	var search Search
	for slice := (sample.Span{From: all.From, To: all.From + length}); slice.From < all.To; slice.From, slice.To = slice.To, slice.To+length {
		meeting := slices.DeleteFunc(slices.Clone(entries), func(e log.Entry) bool { return e.Span.Clip(slice).Empty() })
		if search = search.Clone(); search.Finds(meeting, shapes, slice, dating.Terms{}) {
			return true, false
		}
	}
	return search.End()
}

func goesBack(e log.Entry) bool {
	var stamps []sample.Time
	for r := range readingsOf(&e, 0) {
		stamps = append(stamps, r.Time)
	}
	return !slices.IsSorted(stamps)
}

func TestASearchInSlicesFindsWhatOneOfTheWholeDoes(t *testing.T) {
	shapes := []Shape{oneSensor}
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 1))
		entries := drawnGateway(dice, oneSensor)
		if IsEvident(entries, Lineages{}, dating.Terms{}) {
			continue
		}
		whole := newCorrector(entries, Lineages{}, dating.Terms{}, watchBegins+sample.Minute)
		want := whole.hasEvidence(shapes)
		found, unsettled := searchInSlices(entries, shapes, sample.Time(1+dice.IntN(50))*oneSensor.Period)
		if found && !want && slices.ContainsFunc(entries, goesBack) { // It can't see whether that ends with a resend.
			continue
		}
		if found != want || !found && unsettled != whole.Unsettled {
			t.Errorf("seed %d: it finds evidence: %t, and is unsettled: %t, want %t and %t", seed, found, unsettled, want, whole.Unsettled)
		}
	}
}

func TestAMessageThatGoesBackAcrossTwoSlicesIsEvidence(t *testing.T) {
	e := tenths(log.ID{Taker: 1, Number: 1}, 0, 2, lively)
	e.Data = log.AppendSection(nil, 0, AppendReadings(nil, []Reading{{Time: tenth(1)}, {Time: tenth(0)}}))
	if found, _ := searchInSlices([]log.Entry{*e}, []Shape{oneSensor}, oneSensor.Period); !found {
		t.Error("it finds none")
	}
}

// drawnBacklog is over ten minutes old. It comes at changing speeds, at times just the clock's, with stalls and gaps.
func drawnBacklog(dice *rand.Rand) (entries []log.Entry) {
	now, pause, paced := tenth(6100+dice.IntN(900)), oneSensor.Period, dice.IntN(2) == 0
	for next, messages := 0, 50+dice.IntN(400); len(entries) < messages; next += 5 {
		switch dice.IntN(60) {
		case 0, 1:
			pause = []sample.Time{1, 2, 4, 5, 5, 6, 10}[dice.IntN(7)] * oneSensor.Period
		case 2:
			now += sample.Time(dice.IntN(15)) * sample.Second
		case 3:
			next += dice.IntN(40)
		}
		now += pause + sample.Time(dice.IntN(40)-20)*sample.Millisecond
		e := tenths(log.ID{Taker: 1, Number: uint64(len(entries) + 1)}, next, next+5, lively)
		e.Arrived, e.Paced = now, paced
		entries = append(entries, *e)
	}
	return entries
}

func TestAnOldBacklogIsEvidenceOnlyIfSomeLagHolds(t *testing.T) {
	shapes, plain, changed := []Shape{oneSensor}, 0, 0
	for seed := range uint64(300) {
		entries := drawnBacklog(rand.New(rand.NewPCG(seed, 4)))
		terms, now := dating.Terms{Settled: entries[seed%3].Arrived - 1}, entries[len(entries)-1].Arrived
		full := newCorrector(entries, Lineages{}, terms, now).correct(shapes, sample.KindsOf(0))
		found, _ := searchInSlices(entries, shapes, 7*sample.Second)
		switch isEmpty := reflect.DeepEqual(*full, Correction{Unsettled: full.Unsettled}); {
		case !found:
			if plain++; !isEmpty {
				t.Errorf("seed %d has no evidence, and yet gets %d clocks and %d copies", seed, len(full.Clocks), len(full.Copies))
			}
		case !isEmpty:
			changed++
		}
	}
	if t.Log(plain, changed); plain < 150 || changed < 20 {
		t.Errorf("%d backlogs gave no evidence, and %d were corrected", plain, changed)
	}
}
