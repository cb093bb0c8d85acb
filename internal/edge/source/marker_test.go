package source_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// raise commits an alert at 40 s, so that a cut wants 10 to 70 s.
func (f *farm) raise() {
	finding := state.Finding{
		Slot: state.Slot{Line: 1, Turbine: 1}, Key: plan.Key{Turbine: 1, Kind: nacelle.Kind, Sensor: 1},
		Severity: plan.Alert, Time: f.at(40), Standing: records.Confirmed,
	}
	f.Apply(state.Command{Progress: &state.Progress{Edge: "a", As: edgetest.Live("a"), Findings: []state.Finding{finding}}})
}

// wantPiece pulls a span, and checks that it has the samples of some spans, and that its markers vouch for them.
func (f *farm) wantPiece(span sample.Span, edition uint64, spans ...sample.Span) records.Piece {
	f.t.Helper()
	piece, mark, err := f.stages["c"].Pull(f.t.Context(), nacelle, span, edition)
	if err != nil {
		f.t.Fatal(err)
	}
	runs, err := codec.Decode(piece.Data)
	if err != nil {
		f.t.Fatal(err)
	}
	f.wantSamples(runs, spans...)
	if mark.Digest != sample.Digest(runs, span) || mark.Edition < edition || mark.By == "" {
		f.t.Errorf("its mark is %+v", mark)
	}
	return piece
}

func (f *farm) wantNotYet(span sample.Span) {
	f.t.Helper()
	if piece, _, err := f.stages["a"].Pull(f.t.Context(), nacelle, span, 0); !errors.Is(err, source.ErrNotYet) {
		f.t.Fatalf("it gave %+v, %v", piece, err)
	}
}

func (f *farm) seenMarks() []seenMark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.marks)
}

func TestOnlyWhatACutWantsAndItsChannelHasBroughtIsRecorded(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.wantNotYet(f.span(10, 30))
		f.raise()
		f.stream(40, 50)
		f.wantNotYet(f.span(10, 70))
		f.stream(50, 75)
		f.wantNotYet(f.span(10, 75))
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
		f.wantPiece(f.span(35, 45), 0, f.span(35, 45)) // The link lost it.
	})
}

func TestATaskGetsAnOpeningMarkerAtOnceAndAClosingOneBehindTheWindow(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 69)
		if marks := f.seenMarks(); len(marks) != 1 || marks[0].Closes || marks[0].behind != f.at(40) {
			f.t.Fatalf("before the window's end, the task has %+v", marks)
		}
		f.stream(69, 75)
		closing := f.seenMarks()[1:]
		if len(closing) < 2 || !closing[0].Closes || closing[0].behind != f.at(70) {
			f.t.Errorf("want a closing marker that is repeated until there is a seal, got %+v", closing)
		}
	})
}

func TestAMarkerWaitsBehindQueuedDataForLongerThanHistoryLasts(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 38)
		f.stages["a"].StallChannels(1, "", 45*time.Second)
		f.stream(38, 40)
		f.raise()
		f.stream(40, 80)
		f.wantNotYet(f.span(10, 70))
		if marks := f.seenMarks(); len(marks) > 0 {
			f.t.Fatalf("%+v overtook the data", marks)
		}
		f.stream(80, 85)
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
		if marks := f.seenMarks(); marks[0].behind != f.at(40) || marks[1].behind != f.at(70) {
			f.t.Errorf("the markers have lost their places: %+v", marks)
		}
	})
}

func TestAPieceLeavesOnlyOnceItsSamplesAreOnDisk(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 44)
		for _, m := range f.machines {
			m.SyncTakes.Store(int64(time.Second))
		}
		f.runUntil(45)
		f.send(44, 45)
		f.wantNotYet(f.span(10, 45))
		f.runUntil(48)
		f.wantPiece(f.span(10, 45), 0, f.span(10, 45))
	})
}

func TestWithoutItsMarkersAWindowIsOnlyAGap(t *testing.T) {
	story(t, func(f *farm) {
		f.stages["a"].SuppressMarkers(1, "", time.Hour)
		f.stream(0, 40)
		f.raise()
		f.stream(40, 75)
		piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, f.span(10, 70), 0)
		if err != nil || len(piece.Data) > 0 || len(piece.Settled()) > 0 || len(f.seenMarks()) > 0 {
			f.t.Errorf("it gave %+v, %v, and the task has %+v", piece, err, f.seenMarks())
		}
	})
}

func TestLateSamplesAreInTheNextEditionOfAWindow(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 45)
		f.stream(55, 75)
		first := f.wantPiece(f.span(10, 50), 0, f.span(10, 45))
		first, _ = first.WithoutRate()
		if !slices.Equal(first.Gaps, []records.Gap{{Span: f.span(45, 50), Reason: records.SourceSilent, Open: true}}) {
			f.t.Errorf("the gaps are %+v", first.Gaps)
		}
		f.send(45, 55)
		f.stream(75, 76)
		_, edition := f.late()
		f.wantPiece(f.span(45, 70), edition, f.span(45, 70))
		if marks := f.seenMarks(); marks[len(marks)-1].Edition != edition {
			f.t.Errorf("the task's last marker is %+v, want edition %d", marks[len(marks)-1], edition)
		}
	})
}

func TestAWindowIsRecordedAgainByTheNextPrimary(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 60)
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.stream(60, 75)
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
	})
}
