package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// carryAt makes a carry from what the primary has so far.
func (f *farm) carryAt(s sample.Time) log.Entry {
	span, kinds := sample.Span{From: f.at(s) - 1, To: f.at(s)}, sample.KindsOf(nacelle.Kind)
	had := f.machines["a"].Keeper.Local(log.Query{Turbine: 1, Kinds: kinds, Span: span})
	return log.Entry{
		Turbine: 1, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: sample.Now(), Span: span, Kinds: kinds,
		Data: series.Carry(had.Entries, f.Table("a").Shape(nacelle), span.To),
	}
}

// A door opens at 10 s and shuts at 90 s. That comes at 100 s, and after it another edge's carry from before.
func TestACarryThatIsLoggedLateHidesNoChange(t *testing.T) {
	for name, isCopied := range map[string]bool{"offered again": false, "copied by a census": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(f *farm) {
				f.reportOnChange()
				f.runUntil(5)
				f.change(f.at(5), 1)
				f.runUntil(52)
				old := f.carryAt(50)
				f.runUntil(100)
				f.change(f.at(10), 2)
				f.change(f.at(90), 1)
				f.runUntil(105)
				if old.Copied = isCopied; isCopied {
					f.keep("a", old)
				} else {
					f.keep("c", old)
				}
				f.runUntil(150)
				for s, want := range map[sample.Time]float64{8: 1, 40: 2, 70: 2, 85: 2, 95: 1, 140: 1} {
					f.wantValue(s, want)
				}
			})
		})
	}
}

func TestAChangeThatLandsWhileACarryIsMadeIsNotHidden(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(59)
		slow := f.carryAt(41)
		f.change(f.at(10), 2)
		f.change(f.at(56), 1)
		time.Sleep(10 * time.Millisecond)
		f.keep("a", slow)
		f.runUntil(100)
		for s := sample.Time(11); s < 56; s++ {
			f.wantValue(s, 2)
		}
		f.wantValue(58, 1)
		f.wantValue(90, 1)
	})
}
