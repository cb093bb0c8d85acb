package opcua

import (
	"context"
	"math"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Most servers send nothing while a value stays the same, since its source time is that of its last change.
// So a periodic sensor that is quiet is asked for. An answer with the same value is a sample of about that moment.

const (
	// tickEvery is how often a slow server is asked to report its clock, under the client handle clockHandle.
	tickEvery   = sample.Second / 2
	clockHandle = math.MaxInt32 // node-opcua takes the highest for none.
)

// learn takes an item's next reading, and when that was published. It dates a value that is back from a failure with the time of its last change.
func (it *item) learn(r *direct.Reading, published sample.Span) {
	goodAt := it.goodAt
	if it.heard, it.steadyAt = published.To, 0; r.Quality == 0 {
		it.goodAt = r.Time
	}
	switch {
	case r.Initial: // It may be old, so it shows only a clock that is ahead.
		it.behind = min(0, published.To-r.Time)
	case r.Status != it.last.Status: // Its time shows nothing of its clock.
		if r.Time <= goodAt {
			r.Time = published.To - it.behind
		}
	default:
		if published.Len() <= it.step()+records.OnTime { // A backlog shows nothing of it.
			it.measure(published.To - r.Time)
		}
		it.heard = min(published.To, r.Time+it.behind)
	}
}

// measure takes how long after its time a change was published. A sample that is asked for must not be dated after the next change.
func (it *item) measure(behind sample.Time) {
	if max(behind, -behind) <= series.Timely {
		behind = 0
	}
	switch {
	case !it.isMeasured:
		it.behind = behind
	case max(behind-it.wasBehind, it.wasBehind-behind) <= records.OnTime:
		it.behind = max(behind, it.wasBehind)
	case max(behind, -behind) <= records.OnTime: // But one change that is far off is no clock.
		it.behind = behind
	}
	it.wasBehind, it.isMeasured = behind, true
}

// noteLag takes a time by which the server has published the changes so far.
func (sub *subscription) noteLag(published sample.Time) {
	if lag := published - sub.newest; sub.newest != 0 && (sub.leastLag == nil || lag < *sub.leastLag) {
		sub.leastLag = new(lag)
	}
	sub.newest = 0
}

// borrow gives an item that has yet to change the lag of the others, unless its samples would be too old for a gate if it had none.
// That lag is never ahead, unless its own first value was.
func (it *item) borrow(lag sample.Time) {
	switch {
	case it.isMeasured:
	case it.behind < 0:
		it.behind = min(it.behind, lag)
	case lag <= series.Timely:
		it.behind = 0
	case lag <= records.OnTime:
		it.behind = lag
	}
}

// every is how often it gets a sample while it is quiet.
func (it *item) every() sample.Time { return max(it.step(), sample.Second) }

// isQuiet reports whether an item is due to be asked for, at some time by the server's clock.
func (sub *subscription) isQuiet(it *item, now sample.Time) bool {
	if !it.MayBeSteady || it.last.Time == 0 || it.isRefused() {
		return false
	}
	return now-it.heard > it.every()*5/4+usualPace && now-it.asked > it.every()-min(sub.pace, tickEvery)/2
}

// askForSteady gives a sample of each quiet sensor whose value the server still has.
func (sub *subscription) askForSteady(ctx context.Context) {
	m := &sub.message
	if !m.Span.Empty() { // A backlog may have their changes.
		return
	}
	sub.takeReads(ctx)
	var quiet []int32
	for i := range sub.items {
		if sub.isQuiet(&sub.items[i], m.Span.To) {
			quiet = append(quiet, int32(i))
		}
	}
	if begun := sub.startReads(ctx, quiet); begun != nil {
		awaitBriefly(ctx, begun...)
		sub.takeReads(ctx)
	}
	if sub.isSlow() && len(m.Readings) > 0 {
		m.Span.To++
		sub.deliver(true)
	}
}

// takeSteady takes a Read's answer for one item, unless that has had a sample since it was asked for.
func (sub *subscription) takeSteady(one asked, result *dataValue, took sample.Time) {
	it, v := &sub.items[one.sensor], valueOf((*ua.DataValue)(result), 0)
	if it.last.Time != one.last || it.steadyAt != one.steadyAt {
		return
	}
	// Many servers give the time of the last change here too, or none.
	known := min(max(timeOf(result.ServerTimestamp, 0), one.at-series.Timely), one.at+took) - it.behind
	r := direct.Reading{Time: it.last.Time, Value: v.number, Sensor: one.sensor, Status: v.status.OfValue(), Quality: v.status.Quality}
	if r.Is(it.last) && known > max(it.steadyAt, it.last.Time+it.step()/2) {
		sub.refill(it, known)
		sub.fillQuiet(it, known)
		sub.bridge(it, known)
		sub.addSteady(it, known)
	}
}

// bridge adds a sample half way to one that is overdue. Around a change, asking begins late and ends early, and that wait is no gap.
func (sub *subscription) bridge(it *item, next sample.Time) {
	last := max(it.steadyAt, it.last.Time)
	if wait := next - last; it.step() >= sample.Second && wait >= it.step()*3/2 && wait < 2*it.step() && sub.brokenAt < last+it.behind && sub.message.Lacks == "" {
		sub.addSteady(it, last+wait/2)
	}
}

// refill gives an item's value, up to a time of its own clock, the samples that the farm takes back of an older one.
func (sub *subscription) refill(it *item, until sample.Time) {
	for t := max(it.steadyAt, it.last.Time) + it.every(); t < min(until, it.overtaken+it.every())-it.every()/2 && sub.brokenAt < it.heard && sub.message.Lacks == ""; t += it.every() {
		sub.addSteady(it, t)
	}
}

func (sub *subscription) addSteady(it *item, at sample.Time) {
	r := it.last
	r.Time, r.Age, r.Initial, it.steadyAt = at, series.AgeOf(at-r.Time), false, at
	sub.message.Readings = append(sub.message.Readings, r)
}

// A server may answer a Publish only seconds later if nothing changes, and take no other request meanwhile.

func (sub *subscription) isSlow() bool { return sub.pace > tickEvery }

// monitorClock has a slow server report its own clock, so that it always has something to publish. It need not be able to.
func (sub *subscription) monitorClock(ctx context.Context) error {
	if !sub.isSlow() {
		return nil
	}
	clock := &direct.Sensor{Shape: series.Shape{Period: tickEvery, OnChange: true}}
	request := requestFor(clock, ua.NewNumericNodeID(0, id.Server_ServerStatus_CurrentTime), 0)
	request.RequestedParameters.ClientHandle, request.RequestedParameters.QueueSize = clockHandle, 1
	if err := sub.create(ctx, []*item{{request: request}}); err != nil && isChannels(err) {
		return err
	}
	return nil
}

// fillQuiet gives an item the samples that it could not be asked for before a time of its own clock. The server has published no change of those times.
func (sub *subscription) fillQuiet(it *item, until sample.Time) {
	m := &sub.message
	if !sub.isSlow() || it.last.Time == 0 || m.Lacks != "" || m.Span.Len() > sub.longestPause() {
		return
	}
	published := max(it.heard, sub.brokenAt, m.Span.To-sub.longestPause()-2*it.every())
	end := min(until, m.Span.To-it.behind) - it.every()/2
	for t := max(it.steadyAt, it.last.Time, published-it.behind) + it.every(); t < end; t += it.every() {
		sub.addSteady(it, t)
	}
}
