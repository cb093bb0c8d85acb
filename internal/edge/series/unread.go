package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A report that an edge reads on waking is logged as if it had come when the stall began, so that it outranks nothing which was sent elsewhere.
// If it keeps its value's time, that settles only its order. It counts from when it had surely come, and until then the sensor is unsure.

// noteUnread takes the notice of a stall, which follows the reports that it is about.
func (s *sensor) noteUnread(notice *logged, woke sample.Time) {
	for i := len(s.kept) - 1; i >= s.settled && s.kept[i].entry == notice.entry; i-- {
		if l := &s.kept[i]; l.IsGatewaysChange() && l.Farm() == notice.Farm() {
			l.unread = int32(min(max(0, woke-l.arrived), 24*sample.Hour) / sample.Millisecond)
		}
	}
}

// woke returns the last moment at which a report may have come.
func (l *logged) woke() sample.Time { return l.arrived + sample.Time(l.unread)*sample.Millisecond }

// stall returns that notice again, for a carry.
func (l *logged) stall() logged {
	notice := logged{Reading: StallOf(l.Farm(), sample.Span{From: l.arrived, To: l.woke()}), arrived: l.arrived, entry: l.entry, place: l.place}
	notice.Sensor = l.Sensor
	return notice
}

// putOffUnread takes the reports of one time, in order. Each had come by the time that the next counts.
func putOffUnread(run []repeat) {
	for i := range slices.Backward(run) {
		one := &run[i]
		if one.unread == 0 {
			continue
		}
		latest := one.woke()
		if i+1 < len(run) {
			latest = min(latest, run[i+1].at)
		}
		one.at = max(one.at, latest)
	}
}
