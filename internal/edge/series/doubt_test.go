package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func notice(t sample.Time, mode Mode) Reading { return Reading{Time: t0 + t, Mode: mode} }

func TestHistoryFromBeforeADeathDoesNotUndoIt(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 1))
	s.send(9*second, notice(8*second, Replay))
	s.send(10*second, notice(10*second+1, Doubt))
	s.expectHoles(t, between(0, 20*second), "open(10.000000001s,20s]")
}

func TestADoubtThatIsMadeUpForDoesNotEndAnEarlierLoss(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 1))
	s.send(5*second, notice(5*second, Lost))
	s.send(10*second, notice(10*second, Doubt))
	s.send(15*second, notice(11*second, Replay))
	s.expectHoles(t, between(0, 20*second), "open(5s,20s]")
}

func TestAnEntryThatSpansYearsIsNotRestatedThroughout(t *testing.T) {
	s := story{shape: switches}
	e := s.send(0, says(-20*365*24*sample.Hour, 0), says(0, 1))
	news, _ := News(nil, e, s.shape)
	expect(t, news.To, sample.Forever)
}

func TestAValueThatRestsOnNoSignOfLifeIsOnlyPresumedToBeHeard(t *testing.T) {
	for mode, want := range map[Mode]sample.Quality{Replay: sample.Presumed, Affirm: 0, Follow: 0} {
		s := story{shape: switches}
		s.send(0, says(0, 1), notice(1, mode))
		s.live(5*second, between(0, 5*second), 0)
		stretch := s.read(between(4*second, 5*second))
		expect(t, pointsOf(stretch.Hearings(), 0)[0].Quality&sample.Presumed, want)
	}
}

func TestASourceHasReachedItsSlowestSensorsNewestTime(t *testing.T) {
	s := story{shape: tenHertz}
	slow := says(-sample.Hour, 1)
	slow.Sensor = 1
	s.send(0, says(-2*sample.Hour, 1))
	s.send(20*second, says(19*second, 1), slow)
	s.entries[1].Data = s.entries[1].Only(sample.KindsOf(kind)).Data
	expect(t, SourceReached(s.entries, between(10*second, 30*second)), slow.Time)
	expect(t, SourceReached(s.entries, between(20*second, 30*second)), 0)
}

func TestAFirstBatchWithAnOldValueHidesNoHoleOfAnotherKind(t *testing.T) {
	s := story{shape: tenHertz}
	first := s.batch(60*second, between(59900*ms, 60*second), 2, records.SourceSilent)
	first.Span.From -= sample.Hour
	s.expectHoles(t, between(0, 60*second), "source_silent(0s,59.999999999s]")
}
