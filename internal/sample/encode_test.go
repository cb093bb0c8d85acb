package sample

import (
	"bytes"
	"testing"
)

func table(rows int) Run {
	r := Run{Kind: 3, Sensors: 2, Count: rows, Incarnation: 7, Seq: 100, Start: 1000, Step: 10, Values: make([]byte, 8*rows)}
	for i := range r.Values {
		r.Values[i] = byte(i)
	}
	return r
}

func TestBuilderRejoinsARunThatWasCutAnywhere(t *testing.T) {
	whole := table(5)
	for first := Time(990); first <= 1050; first += 5 {
		for second := first; second <= 1050; second += 5 {
			var b Builder
			for _, span := range []Span{{To: first}, {From: first, To: second}, {From: second, To: Forever}} {
				part := whole.Clip(span)
				b.Add(&part)
			}
			if !bytes.Equal(b.Bytes(), whole.Append(nil)) {
				t.Fatalf("cuts at %d and %d change the run", first, second)
			}
		}
	}
}

func TestBuilderKeepsABreak(t *testing.T) {
	for name, change := range map[string]func(*Run){
		"lost samples": func(r *Run) { r.Seq++ },
		"a reboot":     func(r *Run) { r.Incarnation++ },
		"a clock step": func(r *Run) { r.Offset++ },
		"a late row":   func(r *Run) { r.Start++ },
	} {
		whole := table(4)
		first, second := whole.Rows(0, 2), whole.Rows(2, 4)
		change(&second)
		var b Builder
		b.Add(&first)
		if b.Add(&second); !bytes.Equal(b.Bytes(), second.Append(first.Append(nil))) {
			t.Errorf("%s was smoothed over", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	r := table(2)
	f.Add(r.Append(nil))
	r.Times, r.Quality = make([]byte, 16), make([]byte, 4)
	f.Add(r.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r, again Run
		n, err := r.Parse(data)
		if err != nil {
			return
		}
		r.Value(r.Count-1, r.Sensors-1)
		r.QualityAt(r.Count-1, r.Sensors-1)
		encoded := r.Append(nil)
		if m, err := again.Parse(encoded); err != nil || m != n || !bytes.Equal(again.Append(nil), encoded) {
			t.Fatalf("a run of %d bytes comes back as %d: %v", n, m, err)
		}
	})
}
