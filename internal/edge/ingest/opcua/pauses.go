package opcua

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a stall of the network, a server has queued every change. After a hang of its own, it has sampled none, and says nothing of that.
// So it counts as having sampled only where it published, or dated a reading.

// losePauses makes the report-on-change values unknown wherever a whole message shows no sampling.
// Only a gap in periodic samples shows that. With none to go by, a stall looks the same as a hang, and the values hold but are unsure.
func (sub *subscription) losePauses(m *direct.Message) {
	pauses := sub.pausesIn(m)
	if pauses == nil {
		return
	}
	if m.Lacks == "" {
		m.Lacks = direct.ServerPaused
	}
	if m.Span.From-sub.beat <= sub.longestPause() {
		sub.lose(m, pauses)
		return
	}
	for _, pause := range pauses {
		m.Pauses = append(m.Pauses, sample.Span{From: pause.From - sub.sourceLag, To: pause.To - sub.sourceLag})
	}
}

// restate gives the values that were lost again, once the server has had time to report any change.
func (sub *subscription) restate(m *direct.Message) {
	if sub.resumed == 0 {
		return
	}
	isOver := true
	for i := range sub.items {
		switch it := &sub.items[i]; {
		case !it.isLost:
		case m.Span.To >= sub.resumed && m.Span.To <= sub.resumed+it.step()+sub.pace: // It may not have been sampled yet.
			isOver = false
		default:
			again := it.last
			again.Initial, it.isLost, sub.isNews = false, false, true
			m.Readings = append(m.Readings, again)
		}
	}
	if isOver {
		sub.resumed = 0
	}
}

func (sub *subscription) longestPause() sample.Time {
	return max(series.AliveGap, sub.pace+sample.Second)
}

// awaitsBacklog takes the readings that a notification has added to the message. A server may answer once or twice after a stall before it publishes its queues.
func (sub *subscription) awaitsBacklog(added []direct.Reading) bool {
	m := &sub.message
	pauses := sub.pausesIn(m)
	if pauses == nil {
		return false
	}
	resumed := pauses[len(pauses)-1].To
	isOld := func(r direct.Reading) bool {
		return sample.Span{From: m.Span.From, To: resumed - sub.longestPause()}.Has(r.Time + sub.sourceLag)
	}
	return m.Span.To < resumed+sub.pace || m.Span.To > resumed && slices.ContainsFunc(added, isOld)
}

// noteSampling takes each message before its values are stated again, whole or not.
func (sub *subscription) noteSampling(m *direct.Message, isWhole bool) {
	if !isWhole {
		sub.sampled = sub.sampledIn(m)
		return
	}
	var newest sample.Time
	var hasBeat bool
	for i := range m.Readings {
		if r := &m.Readings[i]; !r.Initial {
			newest = max(newest, r.Time)
			hasBeat = hasBeat || !sub.items[r.Sensor].OnChange && sub.items[r.Sensor].step() <= sample.Second
		}
	}
	if hasBeat {
		sub.beat = m.Span.To
	}
	if sub.sampled = nil; newest != 0 && m.Span.Len() <= sub.longestPause() {
		sub.sourceLag = m.Span.To - newest
	}
}

// sampledIn returns the first and the last time at which the server was at work, for each second of a message's span that has any.
func (sub *subscription) sampledIn(m *direct.Message) (times []sample.Time) {
	seconds := make([]struct{ first, last sample.Time }, m.Span.Len()/sample.Second+1)
	add := func(t sample.Time) {
		if m.Span.From <= t && t <= m.Span.To {
			s := &seconds[(t-m.Span.From)/sample.Second]
			s.first, s.last = min(cmp.Or(s.first, t), t), max(cmp.Or(s.last, t), t)
		}
	}
	for _, t := range append(sub.sampled, m.Span.From, m.Span.To) {
		add(t)
	}
	for i := range m.Readings {
		if r := &m.Readings[i]; !r.Lost {
			add(r.Time + sub.sourceLag)
		}
	}
	for _, s := range seconds {
		if s.first != 0 {
			times = append(times, s.first, s.last)
		}
	}
	return times
}

func (sub *subscription) pausesIn(m *direct.Message) (pauses []sample.Span) {
	if m.Span.Len() <= sub.longestPause() {
		return nil
	}
	times := sub.sampledIn(m)
	for i, t := range times[1:] {
		if t-times[i] > sub.longestPause() {
			pauses = append(pauses, sample.Span{From: times[i], To: t})
		}
	}
	return pauses
}

// lose puts a loss for each pause among each sensor's changes.
func (sub *subscription) lose(m *direct.Message, pauses []sample.Span) {
	var readings []direct.Reading
	told := make([]int, len(sub.items)) // How many of the pauses.
	endsLost := make([]bool, len(sub.items))
	loseBefore := func(sensor int32, t sample.Time) (hasLost bool) {
		for n := &told[sensor]; sub.items[sensor].OnChange && *n < len(pauses) && pauses[*n].From-sub.sourceLag < t; *n++ {
			if !endsLost[sensor] {
				readings = append(readings, direct.Reading{Time: pauses[*n].From - sub.sourceLag, Sensor: sensor, Lost: true})
				endsLost[sensor], hasLost = true, true
			}
		}
		return hasLost
	}
	for _, r := range m.Readings {
		loseBefore(r.Sensor, r.Time)
		readings, endsLost[r.Sensor] = append(readings, r), r.Lost
	}
	for i := range sub.items {
		if it := &sub.items[i]; it.last.Time != 0 && loseBefore(int32(i), sample.Forever) {
			loss := &readings[len(readings)-1]
			loss.Time, it.isLost = max(loss.Time, it.last.Time), true
		}
	}
	m.Readings, sub.resumed, sub.isNews = readings, pauses[len(pauses)-1].To, true
}
