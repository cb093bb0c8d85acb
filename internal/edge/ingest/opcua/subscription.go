package opcua

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua/channel"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	publishEvery = 100 * sample.Millisecond
	// keepAliveCount is after how many of those a server with nothing to report says so.
	keepAliveCount = 2
	usualPace      = keepAliveCount * publishEvery
	// perNotification keeps a server's answer small enough for the library. perMessage bounds what is gathered of a backlog at once.
	perNotification, perMessage = 20_000, 1 << 20
	// gatheredFor bounds that in time, since the farm waits meanwhile.
	gatheredFor = time.Second
	// mostRepublished is how many notifications in a row are asked for again. With one request at a time, only one can be on its way.
	mostRepublished = 16
)

// subscription has one Publish request open at a time, so notifications come in order. The server's queues bridge the time between two.
type subscription struct {
	*session
	line           direct.Line
	id             uint32
	interval, pace sample.Time
	items          []item
	next           uint32 // The sequence number that is due.
	unacknowledged []receipt
	message        direct.Message
	gatheredSince  time.Time // When that first had more to come, or zero.
	isNews         bool      // The warnings may have changed, or which items are read.

	// former has, for each handle that earlier connections had, its item's place or -1. asks is as in a tenure.
	former []int32
	asks   chan chan<- *subscription

	// refusedAt is when some nodes were last refused, or zero if none is.
	refusedAt  time.Time
	refusedFor time.Duration
	retry      *retry // Or nil.
	// steadyAfter is when sound nodes that are quiet may next be asked for.
	steadyAfter time.Time
	reads       []*read // The open ones.
	hunt
	serial
	// brokenAt is the end of the last message that lacked something.
	brokenAt sample.Time
	// newest is the time of the latest change in the notification at hand. leastLag is the soonest after its time that any has been published.
	newest   sample.Time
	leastLag *sample.Time
	// wasKeptAlive says that the last answer was a keep-alive with the number that is due, and that no other can have been lost since.
	// countsKeepAlives says that the server uses up a number for each, against the standard.
	wasKeptAlive, countsKeepAlives bool
	// sampled has times since the last whole message at which the server was at work, by its clock. That is sourceLag ahead of the readings'.
	sampled   []sample.Time
	sourceLag sample.Time
	beat      sample.Time // When a whole message last had a sample of a fast periodic sensor.
	resumed   sample.Time // The end of the server's last pause, while any item is lost.
}

var errYielded = errors.New("the next connection has the subscription")

// Subscribe is a direct.Protocol.
func (c *Client) Subscribe(ctx context.Context, d *direct.Device, line direct.Line) error {
	own, before := c.hold(d)
	defer close(own.ended)
	err := c.subscribe(ctx, line, own, before)
	if errors.Is(err, errYielded) {
		return own.follow(ctx, line)
	}
	return err
}

func (c *Client) subscribe(ctx context.Context, line direct.Line, own, before *tenure) (err error) {
	d, sub := own.device, before.yield(ctx)
	start := func() error { return sub.adopt(ctx, d.Sensors, line, before) }
	if sub == nil {
		sub, start = &subscription{line: line, next: 1, isNews: true}, func() error { return sub.begin(ctx, d.Sensors) }
		if sub.session, err = c.open(ctx, d.Address, d.Certificates); err != nil {
			return err
		}
	}
	defer func() {
		if !errors.Is(err, errYielded) {
			sub.leaveSecond(ctx)
			sub.close(ctx)
		}
	}()
	if sub.asks = own.asks; !sub.started.IsZero() {
		line.Started(sample.At(sub.started))
	}
	if err := start(); err != nil {
		return sub.user.explain(plain(err))
	}
	if err = sub.run(ctx); !errors.Is(err, errYielded) {
		sub.deliverRest()
	}
	return plain(err)
}

func (sub *subscription) begin(ctx context.Context, sensors []direct.Sensor) error {
	answer, err := ask[ua.CreateSubscriptionResponse](ctx, sub.session, &ua.CreateSubscriptionRequest{
		RequestedPublishingInterval: millis(publishEvery), RequestedLifetimeCount: uint32(sample.Time(keptFor) / publishEvery),
		RequestedMaxKeepAliveCount: keepAliveCount, MaxNotificationsPerPublish: perNotification, PublishingEnabled: true,
	})
	if err != nil {
		return err
	}
	pace := answer.RevisedPublishingInterval * float64(max(1, answer.RevisedMaxKeepAliveCount))
	if !(pace >= 0 && pace < millis(sample.Time(channel.AnswerPatience))) {
		return errors.New("the server would be silent for 10 s or more at a time: let it publish, and send keep-alives, more often")
	}
	sub.id, sub.interval = answer.SubscriptionID, sample.Time(answer.RevisedPublishingInterval)*sample.Millisecond
	sub.pace = max(sample.Time(pace)*sample.Millisecond, usualPace)
	if err := sub.monitor(ctx, sensors); err != nil {
		return err
	}
	return sub.monitorClock(ctx)
}

// run outlasts a broken connection, for as long as the server may have kept the session.
func (sub *subscription) run(ctx context.Context) error {
	for heard := time.Now(); ; {
		logged := sub.acknowledgements()
		answer, err := sub.publish(ctx, &ua.PublishRequest{SubscriptionAcknowledgements: logged})
		if err == nil {
			sub.unacknowledged = sub.unacknowledged[len(logged):]
			err = sub.take(ctx, answer)
			if broken, ok := errors.AsType[brokenRepublish](err); ok {
				err = broken.by // This answer is not acknowledged either, so both can still be had.
			} else if err != nil {
				return err
			} else if sub.isYielded() {
				return errYielded
			} else {
				heard = time.Now()
				sub.askAgain(ctx)
				sub.askForSteady(ctx)
			}
		}
		for wait := 50 * time.Millisecond; err != nil; wait = min(2*wait, time.Second) {
			if !isChannels(err) || time.Since(heard) > keptFor {
				return err
			}
			if sub.line.Interrupted(plain(err)); !chans.Sleep(ctx, wait) {
				return err
			}
			sub.wasKeptAlive = false
			again, cancel := context.WithTimeout(ctx, channel.AnswerPatience)
			err = sub.connect(again)
			cancel()
		}
	}
}

// receipt is a notification's. It is due once the message with its readings has been logged.
type receipt struct {
	sequence uint32
	isDue    *atomic.Bool
}

// acknowledgements returns the oldest receipts, as far as they are due.
func (sub *subscription) acknowledgements() (list []*ua.SubscriptionAcknowledgement) {
	for _, r := range sub.unacknowledged {
		if !r.isDue.Load() || len(list) == perRequest {
			break
		}
		list = append(list, &ua.SubscriptionAcknowledgement{SubscriptionID: sub.id, SequenceNumber: r.sequence})
	}
	return list
}

// ofAChannel has the codes with which a server ends or refuses a connection, and keeps its sessions.
// A failed security check is not one: the server may have a new certificate, which only a fresh start reads.
var ofAChannel = []ua.StatusCode{
	ua.StatusBadTimeout, ua.StatusBadConnectionClosed, ua.StatusBadSequenceNumberInvalid,
	ua.StatusBadSecureChannelClosed, ua.StatusBadSecureChannelIDInvalid, ua.StatusBadSecureChannelTokenUnknown,
	ua.StatusBadTCPServerTooBusy, ua.StatusBadTCPSecureChannelUnknown, ua.StatusBadTCPNotEnoughResources, ua.StatusBadTCPInternalError,
}

// isChannels reports whether an error may have left the session as it was. Any other is the server's own word.
func isChannels(err error) bool {
	code, isStatus := errors.AsType[ua.StatusCode](err)
	return !isStatus || slices.Contains(ofAChannel, code)
}

// brokenRepublish is a notification that stays missed unless the session is taken up again.
type brokenRepublish struct {
	direct.Cause
	by error
}

// catchUp has the server publish again the notifications before one. A keep-alive has the number that is to come, or on some servers the last.
func (sub *subscription) catchUp(ctx context.Context, n *notification) error {
	for count := 0; sub.next != n.SequenceNumber && (len(n.Data) > 0 || int32(n.SequenceNumber-sub.next) > 0); count++ {
		again, err := ask[republishResponse](ctx, sub.session, &ua.RepublishRequest{SubscriptionID: sub.id, RetransmitSequenceNumber: sub.next})
		switch {
		case err != nil && isChannels(err):
			return brokenRepublish{direct.MessageMissed, err}
		case err != nil && count == 0 && sub.wasKeptAlive && n.SequenceNumber == following(sub.next):
			sub.next, sub.countsKeepAlives = n.SequenceNumber, true
		case err != nil || count == mostRepublished || again.Notification.SequenceNumber != sub.next:
			return direct.MessageMissed
		default:
			if err := sub.add(&again.Notification); err != nil {
				return err
			}
		}
	}
	if sub.wasKeptAlive = len(n.Data) == 0 && n.SequenceNumber == sub.next; sub.wasKeptAlive && sub.countsKeepAlives {
		sub.next, sub.wasKeptAlive = following(sub.next), false
	}
	return nil
}

func following(sequence uint32) uint32 { return sequence%math.MaxUint32 + 1 }

func (sub *subscription) take(ctx context.Context, answer *publishResponse) error {
	n := &answer.Notification
	if err := sub.catchUp(ctx, n); err != nil {
		return err
	}
	had := len(sub.message.Readings)
	if err := sub.add(n); err != nil {
		return err
	}
	// Until a backlog ends, some items' queues have not been read at all.
	isWhole := !answer.More && !sub.awaitsBacklog(sub.message.Readings[had:])
	if !isWhole && sub.gatheredSince.IsZero() {
		sub.gatheredSince = time.Now()
	}
	if isWhole || len(sub.message.Readings) >= perMessage || answer.More && time.Since(sub.gatheredSince) >= gatheredFor {
		sub.deliver(isWhole)
	} else {
		sub.line.Receiving()
	}
	return nil
}

func (sub *subscription) deliver(isWhole bool) {
	m := sub.message
	if isWhole {
		sub.losePauses(&m)
	}
	if sub.noteSampling(&m, isWhole); isWhole {
		sub.restate(&m)
	}
	if m.Lacks != "" {
		sub.brokenAt = m.Span.To
	}
	if sub.isNews {
		sub.line.Warn(sub.warnings())
		m.Unread = direct.SetOf(len(sub.items), func(i int) bool { return sub.items[i].wasRefused || sub.items[i].isLost })
	}
	sub.isNews, sub.message = false, direct.Message{Span: m.Span, Readings: sub.line.Room(), Unread: m.Unread}
	m.Pace, m.IsPart, sub.gatheredSince = sub.pace, !isWhole, time.Time{}
	if m.Confirms = isWhole; isWhole {
		sub.message.Span.From = m.Span.To
	} else {
		sub.message.Lacks = m.Lacks
		sub.keepChanges(&m)
	}
	sub.line.Deliver(m)
}

// deliverRest gives what has come of a backlog that will never be whole.
func (sub *subscription) deliverRest() {
	if m := sub.message; len(m.Readings) > 0 && !m.Span.Empty() {
		m.Pace, m.IsPart = sub.pace, true
		sub.line.Deliver(m)
	}
}

// add takes the notification that is due.
func (sub *subscription) add(n *notification) error {
	span := &sub.message.Span
	if span.To = timeOf(n.PublishTime, sample.Now()); span.From == 0 || span.From >= span.To || span.Len() > sample.Hour {
		span.From = span.To - 1 // It is the first, or the server's clock has stepped.
	}
	if sub.sampled = append(sub.sampled, span.To); len(n.Data) == 0 {
		return nil
	}
	if sub.message.Logged == nil {
		sub.message.Logged = new(atomic.Bool)
	}
	sub.unacknowledged = append(sub.unacknowledged, receipt{sub.next, sub.message.Logged})
	sub.next = following(sub.next)
	for _, data := range n.Data {
		switch data.Type.IntID() {
		case id.DataChangeNotification_Encoding_DefaultBinary:
			if err := sub.addChanges(data.Body, span.To); err != nil {
				return err
			}
			sub.noteLag(span.To)
		case id.StatusChangeNotification_Encoding_DefaultBinary:
			return errors.New("the server has ended the subscription: " + nameOf(ua.StatusCode(ua.NewBuffer(data.Body).ReadUint32())))
		default:
			return errUnreadable
		}
	}
	return nil
}

func (sub *subscription) addValue(sensor int32, v *value) {
	it, m := &sub.items[sensor], &sub.message
	r := direct.Reading{Time: v.time, Value: v.number, Sensor: sensor, Status: v.status.OfValue(), Quality: v.status.Quality, Initial: it.last.Time == 0}
	if it.isRefused() && it.request != nil { // The answer that granted it was lost, or the server has resumed it.
		it.granted.StatusCode, it.granted.RevisedQueueSize = ua.StatusOK, cmp.Or(it.granted.RevisedQueueSize, it.request.RequestedParameters.QueueSize)
	}
	if code := ua.StatusCode(v.status.OfValue()); isGone(code) {
		sub.noteGone(it, code)
	}
	sent := it.last
	sent.Time = it.sentTime
	// A queue of one never says that it has overflowed.
	mayHaveSkipped := it.granted.RevisedQueueSize <= 1 && m.Span.Len() > max(it.Interval(), sub.interval)+sub.pace
	if v.status.Overflowed() || mayHaveSkipped {
		if m.Lacks = direct.QueueOverflowed; it.OnChange {
			m.Readings = append(m.Readings, direct.Reading{Time: min(max(it.last.Time, v.time-m.Span.Len()), v.time-sample.Millisecond), Sensor: sensor, Lost: true})
		}
	} else if r.Is(sent) { // node-opcua sends each last value again when a session is taken up.
		return
	}
	if (v.unusable == nil) != (it.unusable == nil) {
		sub.isNews, it.unusable = true, v.unusable
	}
	if it.wasRefused || it.isLost {
		sub.isNews, it.wasRefused, it.isLost = true, false, false
	}
	// An item's notifications come in order. A failure is dated when it is seen, and the value may then return with the time of its last change.
	isOutOfOrder := it.OnChange && r.Time <= it.last.Time && (it.isUndated || r.Quality != it.last.Quality) && m.Span.To+records.OnTime >= it.last.Time
	if it.sentTime, it.isUndated = r.Time, v.isUndated || isOutOfOrder; isOutOfOrder {
		r.Time = max(m.Span.To, it.last.Time+sample.Millisecond)
	}
	if !r.Initial && !it.isUndated && r.Status == it.last.Status {
		sub.newest = max(sub.newest, r.Time)
	}
	if it.MayBeSteady {
		sub.refill(it, r.Time)
		sub.fillQuiet(it, r.Time)
		if it.steadyAt != 0 {
			sub.bridge(it, r.Time)
		}
		steadyAt := it.steadyAt
		if it.learn(&r, m.Span); it.last.Time < r.Time && r.Time < steadyAt && steadyAt-r.Time < series.MostOvertaken {
			it.overtaken, sub.isNews = max(it.overtaken, steadyAt), sub.isNews || it.overtaken == 0
		}
	}
	it.last, m.Readings = r, append(m.Readings, r)
}
