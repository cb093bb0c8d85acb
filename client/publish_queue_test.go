package client

import (
	"testing"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestRecallJoinsWhatIsAskedFor(t *testing.T) {
	q := batchQueue{budget: 1 << 30}
	for _, from := range []sample.Time{100, 110, 120, 200, 210} {
		b := batchproto.Batch{Span: sample.Span{From: from, To: from + 10}}
		if from%100 == 0 {
			b.Before = records.SourceSilent
		}
		for kind, sensors := range []int{1, recallAtOnce / 4} {
			r := sample.Run{Kind: sample.KindID(kind), Sensors: 1, Count: sensors, Start: from + 1, Values: make([]byte, 4*sensors)}
			b.Runs = r.Append(b.Runs)
		}
		q.push(b, dating{})
	}
	for name, c := range map[string]struct {
		from, to sample.Time
		kind     sample.KindID
		want     sample.Span
	}{
		"whole batches":     {105, 115, 0, sample.Span{From: 100, To: 120}},
		"up to a gap":       {110, 220, 0, sample.Span{From: 110, To: 130}},
		"beyond a gap":      {130, 140, 0, sample.Span{From: 200, To: 210}},
		"up to the size":    {100, 130, 1, sample.Span{From: 100, To: 110}},
		"nothing that late": {220, 230, 0, sample.Span{}},
	} {
		b, ok := q.recall(batchproto.Recall{Span: sample.Span{From: c.from, To: c.to}, Kinds: []sample.KindID{c.kind}})
		var runs sample.Time
		for r := range sample.Runs(b.Runs) {
			if runs++; r.Kind != c.kind {
				t.Errorf("%s: got kind %d", name, r.Kind)
			}
		}
		if ok == c.want.Empty() || b.Span != c.want || runs != c.want.Len()/10 || ok && (b.Before != "") != (b.Span.From%100 == 0) {
			t.Errorf("%s: got %d runs in %v after %q", name, runs, b.Span, b.Before)
		}
	}
}
