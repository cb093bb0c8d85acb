package dating

import "testing"

func TestAResendOfTheLastSampleSpeaksOnlyForWhatLeadsUpToIt(t *testing.T) {
	last := Sent{First: 100 * second, Last: 100 * second, Arrived: 100 * second}
	for earlier, isOver := range map[Sent]bool{{First: 98 * second, Last: 100*second - period}: true, {First: 62 * second, Last: 65 * second}: false} {
		w, again := Watch{Period: period}, last
		w.Add(last, last.Arrived)
		earlier.Arrived, again.Arrived = 112*second, 112*second
		w.Add(earlier, earlier.Arrived)
		w.Add(again, again.Arrived)
		w.Check(nil, 113*second)
		if hole, _ := w.Doubt(); hole.Empty() != isOver {
			t.Errorf("after %+v, the doubt is %v", earlier, hole)
		}
	}
}
