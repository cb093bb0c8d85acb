package direct

import (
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
