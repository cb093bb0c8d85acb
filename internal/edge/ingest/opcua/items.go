package opcua

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
)

const shortestQueue, longestQueue = 10, 10_000

// item is one sensor's monitored item. Its client handle is its place among the device's sensors, from 1, after the subscription's former handles.
type item struct {
	*direct.Sensor
	request *ua.MonitoredItemCreateRequest
	granted ua.MonitoredItemCreateResult
	// last is its last reading. unusable says why that one's value could not be kept.
	last     direct.Reading
	unusable error
	// sentTime is the time that came with that. isUndated says that the one which it has is not its source's.
	sentTime  sample.Time
	isUndated bool
	// It has had no reading since it was refused, or since a pause of the server's.
	wasRefused, isLost bool
	// behind is how far its source's clock is behind the server's, and wasBehind how far its last change was.
	behind, wasBehind sample.Time
	isMeasured        bool
	// heard is when its last reading was published, and goodAt the time that came with the last good one.
	heard, goodAt sample.Time
	// asked is when it was last asked for because it was quiet, and steadyAt the time of the last sample that this gave.
	asked, steadyAt sample.Time
	// overtaken is the time of the latest such sample that a change has come too late for, or zero.
	overtaken sample.Time
	suspicion
}

func millis(t sample.Time) float64 { return float64(t) / float64(sample.Millisecond) }

func (it *item) isRefused() bool { return it.granted.StatusCode&ua.StatusBad != 0 }

// step is how often the server samples it.
func (it *item) step() sample.Time {
	return max(it.Interval(), sample.Time(min(it.granted.RevisedSamplingInterval, millis(sample.Hour)))*sample.Millisecond)
}

// requestFor asks for a periodic sensor's sample whenever it has a new time, and not only a new value.
func requestFor(s *direct.Sensor, node *ua.NodeID, handle int) *ua.MonitoredItemCreateRequest {
	parameters := &ua.MonitoringParameters{
		ClientHandle: uint32(handle), SamplingInterval: millis(s.Interval()), DiscardOldest: true,
		QueueSize: uint32(min(max(sample.Time(keptFor)/s.Interval(), shortestQueue), longestQueue)),
	}
	if !s.OnChange {
		parameters.Filter = ua.NewExtensionObject(&ua.DataChangeFilter{Trigger: ua.DataChangeTriggerStatusValueTimestamp})
	}
	return &ua.MonitoredItemCreateRequest{
		ItemToMonitor:  &ua.ReadValueID{NodeID: node, AttributeID: ua.AttributeIDValue, DataEncoding: &ua.QualifiedName{}},
		MonitoringMode: ua.MonitoringModeReporting, RequestedParameters: parameters,
	}
}

// monitor creates an item for each sensor. One that the server refuses costs only itself.
func (sub *subscription) monitor(ctx context.Context, sensors []direct.Sensor) error {
	sub.items = itemsOf(sensors)
	return sub.askForAll(ctx)
}

func itemsOf(sensors []direct.Sensor) []item {
	items := make([]item, len(sensors))
	for i := range sensors {
		items[i].Sensor, items[i].granted.StatusCode = &sensors[i], ua.StatusBadNodeIDUnknown
	}
	return items
}

func (sub *subscription) askForAll(ctx context.Context) error {
	if err := sub.askForRefused(ctx); err != nil {
		return err
	}
	if !slices.ContainsFunc(sub.items, func(it item) bool { return !it.isRefused() }) {
		return errors.New("the server gives none of the sheet's nodes, such as " + sub.items[0].refusal())
	}
	return nil
}

// retry is a request for the nodes that were refused. It is made on a copy of the subscription.
type retry struct {
	*aside
	copy *subscription
	// lasts has the last readings of those items when it began, by their places.
	lasts map[int]direct.Reading
}

// askAgain asks for the nodes that were refused, if it is time. A server that is starting may lack some, and whole namespaces.
// It waits for as long as it has so far, up to a limit.
func (sub *subscription) askAgain(ctx context.Context) {
	const soonest, latest = time.Second, 10 * time.Second
	if sub.retry == nil && !sub.refusedAt.IsZero() && time.Since(sub.refusedAt) >= max(soonest, sub.refusedFor) {
		sub.refusedAt, sub.refusedFor = time.Now(), min(sub.refusedFor+time.Since(sub.refusedAt), latest)
		r := &retry{copy: &subscription{id: sub.id, former: sub.former, items: slices.Clone(sub.items)}, lasts: map[int]direct.Reading{}}
		for i := range sub.items {
			if sub.items[i].isRefused() {
				r.lasts[i] = sub.items[i].last
			}
		}
		r.aside, sub.retry = sub.setAside(func(s *session) error {
			r.copy.session = s
			if err := s.readServer(ctx); err != nil {
				return err
			}
			return r.copy.askForRefused(ctx)
		}), r
		awaitBriefly(ctx, r.aside)
	}
	if sub.retry != nil && sub.retry.isDone() {
		sub.takeRetry()
	}
}

// takeRetry allows for an item's having been notified before the answer that granted it was taken.
func (sub *subscription) takeRetry() {
	r := sub.retry
	sub.retry, sub.namespaces = nil, r.copy.namespaces
	for i, last := range r.lasts {
		it, answered := &sub.items[i], &r.copy.items[i]
		isNotified := !it.last.Is(last)
		if it.request = answered.request; r.err == nil || !isNotified {
			it.granted = answered.granted
		}
		if code := ua.StatusCode(it.last.Status); isNotified && isGone(code) {
			it.granted.StatusCode = code
		}
	}
	sub.noteRefused()
}

func isGone(code ua.StatusCode) bool {
	return code == ua.StatusBadNodeIDUnknown || code == ua.StatusBadNodeIDInvalid
}

// noteGone takes an item whose node has been deleted. The standard has it go on when the node is back, but node-opcua needs a new one.
func (sub *subscription) noteGone(it *item, code ua.StatusCode) {
	it.granted.StatusCode, sub.isNews = code, true
	if sub.refusedAt.IsZero() {
		sub.refusedAt = time.Now()
	}
}

// remove deletes some items on the server. If that fails, they only take up its room.
func (sub *subscription) remove(ctx context.Context, items []*item) {
	var ids []uint32
	for _, it := range items {
		if id := it.granted.MonitoredItemID; id != 0 {
			ids = append(ids, id)
		}
	}
	if ids != nil {
		_, _ = ask[ua.DeleteMonitoredItemsResponse](ctx, sub.session, &ua.DeleteMonitoredItemsRequest{SubscriptionID: sub.id, MonitoredItemIDs: ids})
	}
}

func (sub *subscription) askForRefused(ctx context.Context) error {
	var wanted []*item
	for i := range sub.items {
		if it := &sub.items[i]; it.isRefused() {
			if node, err := sub.nodeID(it.Node); err == nil {
				it.request, wanted = requestFor(it.Sensor, node, len(sub.former)+i+1), append(wanted, it)
			}
		}
	}
	sub.remove(ctx, wanted)
	if err := sub.create(ctx, wanted); err != nil {
		return err
	}
	noFilter := []ua.StatusCode{ua.StatusBadMonitoredItemFilterUnsupported, ua.StatusBadMonitoredItemFilterInvalid, ua.StatusBadFilterNotAllowed}
	wanted = slices.DeleteFunc(wanted, func(it *item) bool { return !slices.Contains(noFilter, it.granted.StatusCode) })
	for _, it := range wanted {
		it.request.RequestedParameters.Filter = nil
	}
	if err := sub.create(ctx, wanted); err != nil {
		return err
	}
	sub.noteRefused()
	return nil
}

func (sub *subscription) noteRefused() {
	sub.refusedAt, sub.isNews = time.Time{}, true
	for i := range sub.items {
		if it := &sub.items[i]; it.isRefused() {
			it.wasRefused, sub.refusedAt = true, time.Now()
		}
	}
}

func (sub *subscription) create(ctx context.Context, items []*item) error {
	results, err := inParts(items, func(items []*item) ([]*ua.MonitoredItemCreateResult, error) {
		request := &ua.CreateMonitoredItemsRequest{SubscriptionID: sub.id, TimestampsToReturn: ua.TimestampsToReturnBoth}
		for _, it := range items {
			request.ItemsToCreate = append(request.ItemsToCreate, it.request)
		}
		answer, err := ask[ua.CreateMonitoredItemsResponse](ctx, sub.session, request)
		if err != nil {
			return nil, err
		}
		return answer.Results, nil
	})
	for i, result := range results {
		if items[i].granted = *result; items[i].isRefused() { // Its other fields mean nothing.
			items[i].granted = ua.MonitoredItemCreateResult{StatusCode: result.StatusCode}
		}
	}
	return err
}

func (it *item) refusal() string {
	return fmt.Sprintf("%s (%s: %s)", it.Name, it.Node, nameOf(it.granted.StatusCode))
}

// warnings says where the server gives less than it was asked for.
func (sub *subscription) warnings() (list []string) {
	var refused, slow, unanswered, short, unusable, overtaken []string
	for i := range sub.items {
		it := &sub.items[i]
		if it.isRefused() {
			refused = append(refused, it.refusal())
			continue
		}
		asked := it.request.RequestedParameters
		if it.granted.RevisedSamplingInterval > math.Ceil(asked.SamplingInterval) {
			slow = append(slow, fmt.Sprintf("%s (every %.6g ms, not %.6g)", it.Name, it.granted.RevisedSamplingInterval, asked.SamplingInterval))
		}
		if it.granted.RevisedQueueSize < asked.QueueSize {
			short = append(short, fmt.Sprintf("%s (%d, not %d)", it.Name, it.granted.RevisedQueueSize, asked.QueueSize))
		}
		if !it.provedSlow.IsZero() {
			unanswered = append(unanswered, it.Name)
		}
		if it.overtaken != 0 {
			overtaken = append(overtaken, it.Name)
		}
		if it.unusable != nil {
			unusable = append(unusable, fmt.Sprintf("%s (%v)", it.Name, it.unusable))
		}
	}
	add := func(what string, names []string) {
		if names != nil {
			list = append(list, what+": "+catalog.SomeOf(names)+".")
		}
	}
	add("The server refuses these nodes", refused)
	add("The server samples more slowly than was asked", slow)
	add("The server is slow to say that these have not changed", unanswered)
	add("The server queues fewer samples than was asked, so a short stall loses some", short)
	add("These count as bad readings", unusable)
	add("These are better with yes under 'on change': a change has come so late that samples of the old value were taken back", overtaken)
	if refused != nil && sub.user.withheld != nil {
		list = append(list, "The edge is anonymous there, since "+sub.user.withheld.Error()+".")
	}
	if sub.interval > publishEvery {
		list = append(list, fmt.Sprintf("The server publishes every %.6g ms, not %.6g, which delays alerts.", millis(sub.interval), millis(publishEvery)))
	}
	return list
}
