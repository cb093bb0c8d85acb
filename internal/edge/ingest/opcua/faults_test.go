package opcua

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

// at returns a time after noon.
func at(seconds float64) time.Time { return noon.Add(time.Duration(seconds * float64(time.Second))) }

// notified is a keep-alive if it has no values. They are the first item's.
func notified(sequence uint32, seconds float64, values ...*ua.DataValue) *publishResponse {
	n, data := &ua.NotificationMessage{SequenceNumber: sequence, PublishTime: at(seconds)}, new(ua.DataChangeNotification)
	for _, v := range values {
		v.UpdateMask()
		data.MonitoredItems = append(data.MonitoredItems, &ua.MonitoredItemNotification{ClientHandle: 1, Value: v})
		n.NotificationData = []*ua.ExtensionObject{ua.NewExtensionObject(data)}
	}
	return asRead(n)
}

func good(value, seconds float64) *ua.DataValue {
	return &ua.DataValue{Value: ua.MustVariant(value), SourceTimestamp: at(seconds)}
}

// checkTranscript gives a subscription some answers, from a server that can publish nothing again. Its second item is periodic.
func checkTranscript(t *testing.T, want string, answers ...*publishResponse) {
	t.Helper()
	sub, line := subscribed(10)
	power := sub.items[0]
	power.Sensor = &directtest.Device("name,unit,hz,node\npower,,1,i=2", "opc.tcp://plc", "").Sensors[0]
	sub.items = append(sub.items, power)
	sub.channel = scripted{answer: func(ua.Request) error { return ua.StatusBadMessageNotAvailable }}
	for _, answer := range answers {
		if err := sub.take(t.Context(), answer); err != nil {
			line.WriteString(err.Error())
			break
		}
	}
	if line.String() != want {
		t.Errorf("got  %s\nwant %s", line, want)
	}
}

func TestAValueIsUnknownWhileItsServerHangs(t *testing.T) {
	const paused, before = string(direct.ServerPaused), "0 at -60, 7 at 0.5, 8 at 1, "
	power := func(sequence uint32, seconds, value float64) *publishResponse {
		answer := notified(sequence, seconds, good(value, seconds))
		le.PutUint32(answer.Notification.Data[0].Body[4:], 2)
		return answer
	}
	a, b, c := notified(1, 0, good(0, -60)), power(2, 0.5, 7), power(3, 1, 8)
	checkTranscript(t, before+"lost after 1, "+paused+"0 at -60, ", a, b, c, notified(4, 21), notified(4, 21.5), notified(4, 23))
	checkTranscript(t, before+"lost after 1, "+paused+"1 at 21.25, ", a, b, c, notified(4, 21), notified(4, 21.5, good(1, 21.25)), notified(5, 23))
	checkTranscript(t, before+"1 at 2, lost after 2, 0 at 21, "+paused, a, b, c, notified(4, 21, good(1, 2), good(0, 21)), notified(5, 23))
}

// pauses notes those of a line's messages.
type pauses struct {
	direct.Line
	list []sample.Span
}

func (p *pauses) Deliver(m direct.Message) {
	p.list = append(p.list, m.Pauses...)
	p.Line.Deliver(m)
}

func TestAValueHoldsThroughAPauseThatMayBeAStallOrAHang(t *testing.T) {
	sub, line := subscribed(10)
	got := &pauses{Line: line}
	sub.line = got
	for _, answer := range []*publishResponse{notified(1, 0, good(0, -60)), notified(2, 1), notified(2, 7, good(1, 6)), notified(3, 8)} {
		must.Do(sub.take(t.Context(), answer))
	}
	if line.String() != "0 at -60, 1 at 6, "+string(direct.ServerPaused) || !slices.Equal(got.list, []sample.Span{{From: sample.At(at(1)), To: sample.At(at(6))}}) {
		t.Errorf("got %s, and the pauses %v", line, got.list)
	}
}

func TestAServerThatSampledThroughAStallLosesNothing(t *testing.T) {
	checkTranscript(t, "0 at -60, 1 at 2, 2 at 4, 3 at 6, ", notified(1, 0, good(0, -60)), notified(2, 8, good(1, 2), good(2, 4), good(3, 6)))

	sub, line := subscribed(10)
	sub.pace = keepAliveCount * publishEvery
	for _, answer := range []*publishResponse{notified(1, 0, good(0, -60)), notified(2, 6), notified(2, 6.1, good(1, 2), good(2, 4))} {
		must.Do(sub.take(t.Context(), answer))
	}
	if line.String() != "0 at -60, 1 at 2, 2 at 4, " {
		t.Errorf("where a keep-alive precedes the backlog, got %s", line)
	}
}

func TestAValueThatReturnsWithItsOldTimeFollowsTheFailure(t *testing.T) {
	for _, dated := range []time.Time{{}, at(0)} {
		failed := &ua.DataValue{Status: ua.StatusBadWaitingForInitialData, SourceTimestamp: dated}
		checkTranscript(t, "NaN at 0, 1 at 2, 0 at 3.5, ", notified(1, 0, failed), notified(2, 2, good(1, -60)), notified(3, 3, good(1, -60)), notified(4, 4, good(0, 3.5)))
	}
}

func TestAKeepAlivesOddNumberLosesNothing(t *testing.T) {
	first := notified(1, 0, good(0, 0))
	checkTranscript(t, "0 at 0, 1 at 2, ", first, notified(1, 1), notified(2, 2, good(1, 2)))
	checkTranscript(t, "0 at 0, 1 at 3, 0 at 5, ", first, notified(2, 1), notified(3, 2), notified(4, 3, good(1, 3)), notified(5, 4), notified(6, 5, good(0, 5)))
	checkTranscript(t, "0 at 0, "+string(direct.MessageMissed), first, notified(2, 1), notified(4, 2, good(1, 2)))
}

func TestAnArrayIsABadValueAndCostsNoOther(t *testing.T) {
	numbers := func(list ...uint32) (data []byte) {
		for _, n := range list {
			data = le.AppendUint32(data, n)
		}
		return data
	}
	next := good(7, 1)
	next.UpdateMask()
	for _, array := range [][]byte{
		slices.Concat([]byte{0x8A}, numbers(1<<16), make([]byte, 4<<16)), // Floats.
		slices.Concat([]byte{0x8C}, numbers(1<<16), make([]byte, 4<<16)), // Empty strings.
		slices.Concat([]byte{0x96}, numbers(1<<16), make([]byte, 3<<16)), // Empty structures.
		slices.Concat([]byte{0xCA}, numbers(0, 2, 0, 0)),                 // A matrix of 0 by 0.
	} {
		answer := notified(1, 0, next)
		answer.Notification.Data[0].Body = slices.Concat(numbers(2, 1), []byte{ua.DataValueValue | ua.DataValueStatusCode}, array, numbers(0, 1), must.Get(next.Encode()))
		checkTranscript(t, "NaN at 0, 7 at 1, ", answer)

		var browsed struct{ Results []*dataValue }
		if _, err := ua.Decode(slices.Concat(numbers(2), []byte{ua.DataValueValue}, array, must.Get(next.Encode())), &browsed); err != nil || browsed.Results[1].Value.Float() != 7 {
			t.Errorf("reading it gives %v", err)
		}
	}
}

// booting is a server that gets its second namespace, and the node in that, at some time.
type booting struct {
	secureChannel
	ready    time.Time
	sequence uint32
	unsent   []uint32 // Handles.
}

func (b *booting) Call(ctx context.Context, _ *ua.NodeID, request ua.Request, answer any) error {
	switch answer := answer.(type) {
	case *readResponse:
		answer.Results = []*dataValue{{}, {}}
		if time.Now().After(b.ready) {
			answer.Results[0].Value = ua.MustVariant([]string{"", "urn:plc"})
		}
	case *ua.CreateMonitoredItemsResponse:
		for _, item := range request.(*ua.CreateMonitoredItemsRequest).ItemsToCreate {
			answer.Results, b.unsent = append(answer.Results, &ua.MonitoredItemCreateResult{RevisedQueueSize: 30}), append(b.unsent, item.RequestedParameters.ClientHandle)
		}
	case *publishResponse:
		time.Sleep(200 * time.Millisecond)
		now := time.Since(noon).Seconds()
		if *answer = *notified(b.sequence+1, now); len(b.unsent) > 0 {
			b.sequence++
			*answer = *notified(b.sequence, now, good(5, now))
			le.PutUint32(answer.Notification.Data[0].Body[4:], b.unsent[0])
			b.unsent = b.unsent[1:]
		}
	}
	return ctx.Err()
}

// unreadSets notes each that a line's messages have in turn.
type unreadSets struct {
	direct.Line
	list []direct.Set
}

func (u *unreadSets) Deliver(m direct.Message) {
	u.list = slices.Compact(append(u.list, m.Unread))
	u.Line.Deliver(m)
}

func TestARefusedNodeIsUnreadUntilTheServerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unread unreadSets
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			unread.Line = line
			sub := &subscription{session: &session{channel: &booting{ready: time.Now().Add(time.Minute)}}, line: &unread, next: 1}
			must.Do(sub.monitor(ctx, d.Sensors))
			return sub.run(ctx)
		}, directtest.Device("name,unit,hz,on change,node\npower,,1,yes,i=1\noil,,1,yes,nsu=urn:plc;i=2", "opc.tcp://plc", ""))
		time.Sleep(72*time.Second + 100*time.Millisecond)
		synctest.Wait()
		line.Look(func(g *directtest.Got) {
			if g.Last("power", "oil") != "5 5" || strings.Contains(g.Warnings, "refuses") || len(unread.list) != 2 || !unread.list[0].Has(1) || unread.list[1] != "" {
				t.Errorf("got %+v, with %q unread", g, unread.list)
			}
		})
	})
}

// reloading is a server whose node is deleted at 5 s, and added again at 7 s. An item from before that stays dead.
type reloading struct {
	secureChannel
	began               time.Time
	sent, made, deleted uint32
	due                 *ua.DataValue
}

func (s *reloading) Call(ctx context.Context, _ *ua.NodeID, request ua.Request, answer any) error {
	now, age := time.Since(noon).Seconds(), time.Since(s.began).Seconds()
	switch answer := answer.(type) {
	case *readResponse:
		return new(booting).Call(ctx, nil, request, answer)
	case *ua.DeleteMonitoredItemsResponse:
		s.deleted = request.(*ua.DeleteMonitoredItemsRequest).MonitoredItemIDs[0]
	case *ua.CreateMonitoredItemsResponse:
		answer.Results = []*ua.MonitoredItemCreateResult{{StatusCode: ua.StatusBadNodeIDUnknown}}
		if age < 5 || age > 7 {
			s.made++
			answer.Results[0], s.due = &ua.MonitoredItemCreateResult{MonitoredItemID: s.made, RevisedQueueSize: 300}, good(float64(s.made), now)
		}
	case *publishResponse:
		if time.Sleep(250 * time.Millisecond); age == 5 {
			s.due = &ua.DataValue{Status: ua.StatusBadNodeIDInvalid, SourceTimestamp: at(now)}
		}
		if *answer = *notified(s.sent+1, now); s.due != nil {
			s.sent++
			*answer, s.due = *notified(s.sent, now, s.due), nil
		}
	}
	return ctx.Err()
}

func TestANodeThatIsDeletedIsReadOnceItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &reloading{began: time.Now()}
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			sub := &subscription{session: &session{channel: server}, line: line, next: 1}
			must.Do(sub.monitor(ctx, d.Sensors))
			return sub.run(ctx)
		}, directtest.Device("name,unit,hz,on change,node\noil,,1,yes,i=1", "opc.tcp://plc", ""))
		for _, want := range []struct{ last, warnings string }{{"NaN(bad)", "refuses"}, {"2", ""}} {
			time.Sleep(6100 * time.Millisecond)
			line.Look(func(g *directtest.Got) {
				if g.Last("oil") != want.last || !strings.Contains(g.Warnings, want.warnings) {
					t.Errorf("got %+v, want %v", g, want)
				}
			})
		}
		if server.deleted != 1 {
			t.Error("the dead item is left")
		}
	})
}

// keeper is a line that keeps its messages.
type keeper struct {
	transcript
	messages []direct.Message
}

func (k *keeper) Deliver(m direct.Message) { k.messages = append(k.messages, m) }

// One sensor's change would have the farm go on with the old values of the rest of its kind.
func TestTheChangesOfABacklogWaitForItsLastPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sub, _ := subscribed(10)
		line := new(keeper)
		sub.line, sub.items[0].Sensors = line, 2
		for i := range uint32(5) {
			answer := notified(1+i, 1+float64(i), good(float64(i), 0.1*float64(i)))
			answer.More = i != 2
			must.Do(sub.take(t.Context(), answer))
			time.Sleep(gatheredFor)
		}
		if sub.deliverRest(); len(line.messages) != 4 || len(line.messages[3].Readings) != 2 || !line.messages[3].IsPart {
			t.Fatalf("if its session ends in the next backlog, it gives %+v", line.messages)
		}
		part, whole := line.messages[0], line.messages[1]
		if !part.IsPart || len(part.Readings) > 0 || part.Logged != nil || len(whole.Readings) != 3 || sub.unacknowledged[0].isDue != whole.Logged {
			t.Errorf("it gives %+v", line.messages)
		}
	})
}
