package edge

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestADamagedNoticeIsNeverShown(t *testing.T) {
	list := []state.Notice{{Alert: records.Alert{Rule: 7, Time: 1234567}}}
	file := encodeNotices(list)
	for _, whole := range [][]byte{file, records.Marshal(list)} {
		if got, err := decodeNotices(whole); err != nil || len(got) != 1 || got[0].Alert.Time != list[0].Alert.Time {
			t.Fatalf("it reads %+v, %v", got, err)
		}
	}
	for bit := range 8 * len(file) {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := decodeNotices(damaged); err == nil {
			t.Errorf("with bit %d damaged, it reads %+v", bit, got)
		}
	}
}
