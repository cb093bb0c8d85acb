package hq_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestACompleteRecordIsRevisedOnceForAMarkThatDatingAdds(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.marking(1)
		scope := f.judged(r.rule(oilRule), sample.Minute)
		f.ship(1, r.pieces(scope, 1, always)...)
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		same, _ := r.causes(scope)
		same.Gaps = append(records.Caveats{{Count: 1, Span: scope.Window, Timing: records.Unverified}}.Notes(), records.Note(scope.Window, records.Moved))
		f.ship(2, same)
		f.awaitVerdict(scope, records.Complete, 2, promptly)
		f.ship(3, same)
		f.stays(scope, 2)
	})
}
