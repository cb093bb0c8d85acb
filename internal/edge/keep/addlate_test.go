package keep_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestASwitchsLongSpanListsNoOtherKindForAsLong(t *testing.T) {
	const door, second = 9, sample.Second
	for doorComesAt := range sample.Time(10) {
		var list []state.Late
		for s := range sample.Time(10) {
			if s == doorComesAt {
				list = keep.AddLate(list, state.Late{Kinds: sample.KindsOf(door), Span: sample.Span{From: s * second, To: sample.Minute}})
			}
			for kind := range sample.KindID(3) {
				list = keep.AddLate(list, state.Late{Kinds: sample.KindsOf(kind), Span: sample.Span{From: s * second, To: (s + 1) * second}})
			}
		}
		spans := map[sample.Kinds]sample.Span{}
		for _, late := range list {
			spans[late.Kinds] = late.Span
		}
		if len(list) != 2 || spans[sample.KindsOf(0, 1, 2)] != (sample.Span{To: 10 * second}) || spans[sample.KindsOf(door)].To != sample.Minute {
			t.Errorf("it lists %v", list)
		}
	}
}
