package log

import (
	"slices"
	"testing"
	"time"
)

func TestDamageToTheLastCommitBeforeAPowerCutIsNoTornWrite(t *testing.T) {
	inBubble(t, unlimited, unlimited, func(r *rig) {
		entries := r.stream(5)
		time.Sleep(2 * beat)
		disk := r.disk.Crash(nil)
		if err := disk.Flip(r.files(".tail")[0], 0.99); err != nil {
			t.Fatal(err)
		}
		r.stop()
		r.start(disk)
		r.wantDamageTold(entries)
	})
}

func TestALastCommitIsTornOnlyIfSectorsOfItAreUnwritten(t *testing.T) {
	var file []byte
	var durable int
	for stamp := Stamp(1); stamp <= 4; stamp++ {
		r := &record{stamp: stamp, Entry: Entry{Turbine: 1, Form: Field, Kinds: allKinds, Data: AppendSection(nil, 1, slices.Repeat([]byte{7}, 600))}}
		if file = appendFrame(file, r, 0, 1, min(stamp-1, 1)); stamp == 1 {
			durable = len(file)
		}
	}
	isDamaged := func(data []byte) bool {
		content := parseTail(data, 1, 1)
		return len(content.damaged)+len(content.gaps) > 0
	}
	for at := durable; at < len(file); at++ {
		changed, holed := slices.Clone(file), slices.Clone(file)
		changed[at] ^= 0x10
		clear(holed[max(durable, at/512*512):min(len(file), at/512*512+512)])
		if got := []bool{isDamaged(changed), isDamaged(holed), isDamaged(file[:at])}; !slices.Equal(got, []bool{true, false, false}) {
			t.Fatalf("at byte %d, whether a change, a hole and an end are damage: %v", at, got)
		}
	}
}
