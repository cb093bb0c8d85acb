package series

import (
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// SignOfBeat returns a heartbeat's sign of life, with its source's time and a twin's leg. The span may be that of its arrival.
func SignOfBeat(of lastvalue.Origin, span sample.Span, source sample.Time, leg Leg) Reading {
	sign := SignOfLife(of, 0, span)
	sign.SetBeat(source)
	sign.Catalog = uint32(leg)
	return sign
}

// beatBefore returns how long before some time a sign's heartbeat is stamped, if that is within 24 days.
func (r *Reading) beatBefore(t sample.Time) sample.Time {
	return sample.Time(int32(uint32(t/sample.Millisecond)-r.Status)) * sample.Millisecond
}

// Beats is the heartbeats of one message.
type Beats struct {
	Stamps  sample.Span // In whole milliseconds. Of late ones it has only the last.
	Arrived sample.Time
	Taker   uint64
}

// LoggedBeats returns an origin's on one leg, or on none, in the order in which some entries of a kind came. It reads a lag rightly if that is near a given one, or near zero.
func LoggedBeats(entries []log.Entry, kind sample.KindID, of lastvalue.Origin, leg Leg, lag sample.Time) (all []Beats) {
	const ms = sample.Millisecond
	for _, e := range Standing(entries, kind) {
		for r := range readingsOf(e, kind) {
			if r.Mode != Alive || r.Status == 0 || r.origin() != of || r.legName() != leg {
				continue
			}
			near := e.Arrived - lag
			if !dating.OnTime(r.beatBefore(near), 0) {
				near = e.Arrived
			}
			last := near/ms*ms - r.beatBefore(near)
			first := last
			if last <= e.Span.To {
				first = min(last, e.Span.From/ms*ms+ms)
			}
			all = append(all, Beats{sample.Span{From: first - 1, To: last}, e.Arrived, e.ID.Taker})
		}
	}
	return all
}

// PromptBeats returns the times in which an origin's heartbeats came on time, as some entries of a kind show.
// Late ones may count at their arrival too, so it leaves out all of a message that has any.
func PromptBeats(entries []log.Entry, kind sample.KindID, of lastvalue.Origin) (prompt sample.Spans) {
	sent, isLate := map[sample.Time]sample.Spans{}, map[sample.Time]bool{}
	for _, e := range distinct(entries, kind, isNews) {
		for r := range readingsOf(e, kind) {
			if r.Mode == Alive && r.Traits == 0 && r.origin() == of {
				sent[e.Arrived] = sent[e.Arrived].Add(sample.Span{From: e.Span.From, To: e.Span.To + AliveGap})
				isLate[e.Arrived] = isLate[e.Arrived] || e.Arrived-e.Span.To > records.OnTime
			}
		}
	}
	for arrived, spans := range sent {
		if !isLate[arrived] {
			prompt = prompt.Union(spans)
		}
	}
	for i := range prompt {
		prompt[i].To -= AliveGap
	}
	return prompt
}

// EachChange calls f with each of a kind that a gateway has sent with a time, and its arrival.
func EachChange(entries []log.Entry, kind sample.KindID, f func(r *Reading, arrived sample.Time)) {
	for _, e := range Standing(entries, kind) {
		for r := range readingsOf(e, kind) {
			if r.IsGatewaysChange() {
				f(r, e.Arrived)
			}
		}
	}
}
