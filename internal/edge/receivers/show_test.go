package receivers

import "testing"

func TestOneOfAnyTwoEdgesShowsTheStatesAndASureOneIfItCan(t *testing.T) {
	var all []*Answer
	for _, isDoubtful := range []bool{false, true} {
		all = append(all, &Answer{Doubtful: isDoubtful}, &Answer{Doubtful: isDoubtful, Sending: true}, &Answer{Doubtful: isDoubtful, Failed: true})
	}
	for _, a := range all {
		for _, b := range all {
			aGoes, bGoes := !goesFirst(b, a, false), !goesFirst(a, b, true)
			switch {
			case !a.Failed && !b.Failed && aGoes == bGoes, !aGoes && !bGoes:
				t.Errorf("of %+v and %+v, both or neither go", a, b)
			case !a.Failed && (b.Failed && b.Doubtful == a.Doubtful || b.Doubtful && !a.Doubtful) && !aGoes:
				t.Errorf("%+v gives way to %+v", a, b)
			}
		}
	}
}
