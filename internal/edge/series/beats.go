package series

import (
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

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
