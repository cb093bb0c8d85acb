package source_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

func (f *farm) currentLull(sample.Group) series.Lull {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lull
}

func (f *farm) countPushes() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.pushes)
}

// sendNext has the gateway send one more sample, and returns how far the channel then trails that.
func (f *farm) sendNext(value float32) sample.Time {
	time.Sleep(time.Duration(edgetest.Period))
	now := sample.Now()
	e := edgetest.Batch(1, sample.Span{From: now - edgetest.Period, To: now})
	e.Data = edgetest.Temps(e.Span, func(sample.Time) float32 { return value })
	f.keep("a", e)
	synctest.Wait()
	return now - f.pushed(0).Span.To
}

func TestALulledChannelGathersOnlyWhatItsReadersCanDoWithout(t *testing.T) {
	story(t, func(f *farm) {
		stages := f.stages["a"]
		f.mu.Lock()
		f.lull = series.Lull{Until: sample.Forever, Values: stage.Range{Low: 10, High: 30}}
		f.mu.Unlock()
		f.stream(0, 5)
		f.runUntil(6)
		f.send(5, 6)
		f.sendNext(20)
		before := f.countPushes()
		for range 10 * second / edgetest.Period {
			if lag := f.sendNext(20); lag > second {
				t.Fatalf("it trails by %v", time.Duration(lag))
			}
		}
		if pushes := f.countPushes() - before; pushes > 11 {
			t.Errorf("ten seconds took %d pushes", pushes)
		}
		for range second / edgetest.Period {
			if f.sendNext(20); f.sendNext(31) != 0 {
				t.Fatal("a sample beyond the range has waited")
			}
			f.sendNext(20)
			stages.EndLull(nacelle)
			if synctest.Wait(); f.pushed(0).Span.To != sample.Now() {
				t.Fatal("samples wait though the lull has ended")
			}
		}
		f.wantSamples(f.pushed(6).Runs, sample.Span{From: f.pushed(6).Span.From, To: sample.Now()})
	})
}
