package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uasc"

	"github.com/windsnap/windsnap/audit/record"
)

// keepAliveTicks is how long a subscription with nothing to report waits before it says so.
const keepAliveTicks = 2

var statusCodes = map[uint8]ua.StatusCode{record.Bad: ua.StatusBadSensorFailure, record.Uncertain: ua.StatusUncertainSensorNotAccurate}

// uaSession is one edge's connection to a uaServer, and its subscription.
type uaSession struct {
	server  *uaServer
	channel *uasc.SecureChannel
	end     context.CancelFunc
	token   string
	asked   chan *uasc.MessageBody // Publish requests that wait for an answer.

	handles   map[string]uint32 // By node.
	initial   []*ua.MonitoredItemNotification
	unsent    []*record.Message
	unsettled []*notification
	sequence  uint32 // Of the last notification.
}

// notification is some messages that were published together.
type notification struct {
	sequence     uint32
	messages     []*record.Message
	acknowledged record.Time
}

func (s *uaSession) monitor(items []*ua.MonitoredItemCreateRequest) *ua.CreateMonitoredItemsResponse {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.server.sessions[s] = true
	response := &ua.CreateMonitoredItemsResponse{}
	for _, item := range items {
		asked := item.RequestedParameters
		result := &ua.MonitoredItemCreateResult{StatusCode: ua.StatusBadNodeIDUnknown}
		if node := item.ItemToMonitor.NodeID; node.Namespace() == 1 {
			s.handles[node.StringID()] = asked.ClientHandle
			s.queueCurrent(node.StringID())
			result = &ua.MonitoredItemCreateResult{RevisedSamplingInterval: asked.SamplingInterval, RevisedQueueSize: asked.QueueSize}
		}
		response.Results = append(response.Results, result)
	}
	return response
}

func nodeOf(r record.Reading) string { return fmt.Sprint(r.Kind, " ", r.Sensor) }

func (s *uaSession) queueCurrent(node string) {
	if m := s.server.current[node]; m != nil {
		i := slices.IndexFunc(m.Readings, func(r record.Reading) bool { return nodeOf(r) == node })
		s.initial = append(s.initial, s.report(m, m.Readings[i:i+1])...)
	}
}

// report encodes some of a message's readings, and notes that it is being sent.
func (s *uaSession) report(m *record.Message, readings []record.Reading) []*ua.MonitoredItemNotification {
	if !s.server.arrived[m] { // A copy for an edge that is behind must not excuse a late alert.
		noteSend("", m)
	}
	var items []*ua.MonitoredItemNotification
	for _, r := range readings {
		value := &ua.DataValue{Value: ua.MustVariant(r.Value), Status: statusCodes[r.Quality], SourceTimestamp: m.Time.UTC()}
		value.UpdateMask()
		items = append(items, &ua.MonitoredItemNotification{ClientHandle: s.handles[nodeOf(r)], Value: value})
	}
	return items
}

// noteAsked notes a publish request. An acknowledgement shows only that a notification has
// arrived. Its samples count as taken once that edge is still asking a second later.
func (s *uaSession) noteAsked(acknowledgements []*ua.SubscriptionAcknowledgement) {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	now := record.Now()
	s.unsettled = slices.DeleteFunc(s.unsettled, func(n *notification) bool {
		if slices.ContainsFunc(acknowledgements, func(a *ua.SubscriptionAcknowledgement) bool { return a.SequenceNumber == n.sequence }) {
			n.acknowledged = now
		}
		isTaken := n.acknowledged != 0 && now-n.acknowledged >= record.Second
		for _, m := range n.messages {
			s.server.arrived[m] = s.server.arrived[m] || n.acknowledged != 0
			if isTaken && m.Taken == 0 {
				m.Taken, m.TakenBy = now, "an edge"
			}
		}
		return isTaken
	})
}

// publish answers each publish request, as soon as there is something to report.
func (s *uaSession) publish(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.asked:
			due := record.Now() + keepAliveTicks*record.Tick
			message := s.next()
			for message.NotificationData == nil && record.Now() < due && record.Sleep(ctx, 20*record.Millisecond) {
				message = s.next()
			}
			s.respond(ctx, request, &ua.PublishResponse{SubscriptionID: 1, NotificationMessage: message}, ua.StatusOK)
		}
	}
}

// next makes a notification of all that is unsent, or else a keep-alive.
func (s *uaSession) next() *ua.NotificationMessage {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	message := &ua.NotificationMessage{SequenceNumber: s.sequence + 1, PublishTime: s.server.now().UTC()}
	if len(s.initial)+len(s.unsent) == 0 {
		return message
	}
	changes := &ua.DataChangeNotification{MonitoredItems: s.initial}
	for _, m := range s.unsent {
		changes.MonitoredItems = append(changes.MonitoredItems, s.report(m, m.Readings)...)
	}
	s.sequence++
	s.unsettled = append(s.unsettled, &notification{sequence: s.sequence, messages: s.unsent})
	s.initial, s.unsent = nil, nil
	message.NotificationData = []*ua.ExtensionObject{ua.NewExtensionObject(changes)}
	return message
}
