package log

import (
	"reflect"
	"testing"
)

func TestABareReadGivesAllButTheData(t *testing.T) {
	losses := 0
	for percent := range 100 { // The file has 10 or 11 frames, so fewer places could all be in their heads.
		fraction := float64(percent) / 100
		inBubble(t, 0, unlimited, func(r *rig) {
			r.stream(28)
			r.stop()
			if err := r.disk.Flip(r.files(".tail")[0], fraction); err != nil {
				t.Fatal(err)
			}
			r.start(r.disk)
			r.stream(2)
			bare, whole := r.Read(Query{Turbine: 1, Kinds: allKinds, Span: always, Bare: true}), r.readAll()
			for i := range whole.Entries {
				whole.Entries[i].Data = nil
			}
			if losses += len(bare.Lost); !reflect.DeepEqual(bare.Entries, whole.Entries) || !reflect.DeepEqual(lostSpans(bare, 1), lostSpans(whole, 1)) {
				t.Errorf("at %.2f, it has %d of %d entries, and has lost %v of %v", fraction, len(bare.Entries), len(whole.Entries), bare.Lost, whole.Lost)
			}
		})
	}
	if losses == 0 {
		t.Error("no data was damaged")
	}
}
