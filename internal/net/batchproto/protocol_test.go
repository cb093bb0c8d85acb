package batchproto

import (
	"bytes"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func FuzzRecall(f *testing.F) {
	const header = 5
	f.Add(Recall{Span: sample.Span{From: 100, To: 200}, Kinds: []sample.KindID{3, 44}}.Append(nil)[header:])
	f.Add(AppendTimes(nil, TypeRecall, 100, 200, 1<<62)[header:])
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := ParseRecall(body)
		if err != nil {
			return
		}
		if again := r.Append(nil)[header:]; len(again) > len(body) || !bytes.Equal(again[:16], body[:16]) {
			t.Fatalf("read %+v from %x", r, body)
		}
	})
}
