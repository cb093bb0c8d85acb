package direct

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAMarkForNoValueIsWrittenOnceThroughATakeover(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.importSheet("name,unit,hz,on change,node,no value\nticks,,10,,i=1,\ncounter,,10,yes,i=2,\ndoor,,10,yes,i=3,1")
		time.Sleep(10 * time.Second)
		f.edges["a"].seesPulse.Store(true)
		f.edges["b"].seesPulse.Store(true)
		time.Sleep(3 * time.Second)
		f.kill("a")
		f.place("b", "")
		time.Sleep(10 * time.Second)
		if got := f.samplesOf(door); len(got) != 2 || got[1].Quality != sample.Bad {
			f.t.Errorf("the door has the samples %+v", got)
		}
	})
}

func TestASteadyValueGoesByAnImportThatNamesOrDropsItsMark(t *testing.T) {
	const sheet = "name,unit,hz,on change,node,no value\nticks,,10,,i=1,\ncounter,,10,yes,i=2,\ndoor,,10,yes,i=3,"
	onBothServers(t, func(f *farm) {
		for _, marks := range []string{"5", "0", "0;5", ""} {
			f.importSheet(sheet + marks)
			time.Sleep(4 * time.Second)
			var restated []sample.Point
			for r := range sample.Runs(f.Read(1, door, sample.Span{From: sample.Now() - 2*sample.Second, To: sample.Now() - sample.Second}).Runs) {
				restated = r.AppendPoints(restated, 0)
			}
			if len(restated) != 1 || (restated[0].Quality&sample.Bad != 0) != strings.Contains(marks, "0") {
				f.t.Fatalf("with the marks %q, the door is restated as %+v", marks, restated)
			}
		}
	})
}
