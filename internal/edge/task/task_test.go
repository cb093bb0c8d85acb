package task

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestASlowFetchEndsInTimeForThePushes(t *testing.T) {
	in := &input{task: &task{}, cursor: 10}
	push := func(from, to sample.Time) {
		p := &pubsub.Push{Span: sample.Span{From: from, To: to}, Through: to}
		in.note(p)
		in.take(p)
	}
	push(20, 30) // It starts a fetch up to 30, and two more come before that ends.
	push(30, 40)
	push(40, 50)
	if in.cursor != 10 {
		t.Fatalf("the cursor jumped a hole, to %d", in.cursor)
	}
	in.cursor = 30
	if in.takeEarly(); in.behind() {
		t.Errorf("after the fetch the input is at %d, and must fetch again", in.cursor)
	}
	push(60, 70)
	if in.cursor != 50 {
		t.Errorf("the cursor jumped a hole, to %d", in.cursor)
	}
}
