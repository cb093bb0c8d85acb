package opcua

import (
	"context"
	"errors"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
)

// Most servers send nothing while a value stays the same, since its source time is that of its last change.
// So a periodic sensor that is quiet is asked for. The answer's server time says when the server last knew that value to be right.

// isQuiet reports whether an item is due to be asked for, at some time by the server's clock.
func (sub *subscription) isQuiet(it *item, now sample.Time) bool {
	if !it.MayBeSteady || it.repeats || it.hasOwnClock || it.last.Time == 0 || it.isRefused() {
		return false
	}
	every := max(it.step(), sample.Second)
	return now-it.last.Time > every+every/4+sub.pace && now-it.asked > every-sub.pace/2
}

// askForSteady adds to the next message a sample of each quiet sensor whose value the server vouches for. Its error is one of the channel's.
func (sub *subscription) askForSteady(ctx context.Context) error {
	m := &sub.message
	if !m.Span.Empty() || time.Now().Before(sub.steadyAfter) { // A backlog may have their changes.
		return nil
	}
	var quiet []int32
	for i := range sub.items {
		if it := &sub.items[i]; sub.isQuiet(it, m.Span.To) {
			it.asked, quiet = m.Span.To, append(quiet, int32(i))
		}
	}
	began := time.Now()
	results, err := inParts(quiet, func(sensors []int32) ([]*dataValue, error) {
		request := &ua.ReadRequest{MaxAge: millis(sample.Second / 2), TimestampsToReturn: ua.TimestampsToReturnBoth}
		for _, i := range sensors {
			request.NodesToRead = append(request.NodesToRead, sub.items[i].request.ItemToMonitor)
		}
		answer, err := ask[readResponse](ctx, sub.session, request)
		return answer.Results, err
	})
	sub.steadyAfter = time.Now().Add(10 * time.Since(began)) // Notifications wait meanwhile, so a slow server is asked less often.
	if err != nil && isChannels(err) && !errors.Is(err, errMiscounted) {
		return err
	}
	for at, result := range results {
		it, v := &sub.items[quiet[at]], valueOf((*ua.DataValue)(result), 0)
		r := direct.Reading{Time: it.last.Time, Value: v.number, Sensor: quiet[at], Status: v.status.OfValue(), Quality: v.status.Quality}
		if known := timeOf(result.ServerTimestamp, 0); r.Is(it.last) && known > max(it.steadyAt, it.asked-it.step()-sample.Second, it.last.Time+it.step()/2) {
			r.Time, it.steadyAt = known, known
			m.Readings = append(m.Readings, r)
		}
	}
	return nil
}
