package controller

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// longestNotification keeps one of the fastest turbine's under the 2 MiB that a client takes.
const longestNotification = 400 * sample.Millisecond

func declareNodes(cat *catalog.Catalog) {
	for i := range cat.Kinds {
		for index := range cat.Kinds[i].Count {
			cat.Kinds[i].Nodes = append(cat.Kinds[i].Nodes[:index], fmt.Sprintf("ns=1;s={turbine}/%d/%d", i, index))
		}
	}
}

// subscription reports every sample of some sensors of one turbine, with its own time. Its queues never overflow.
type subscription struct {
	*server
	turbine  *sim.Turbine
	handles  [][]uint32 // By kind and sensor. Zero stands for none.
	sent     sample.Time
	sequence uint32
	body     encoded
}

// encoded is a DataChangeNotification. The library's own encoding of a farm's would take more processors than the edges do.
type encoded []byte

func (e *encoded) Encode() ([]byte, error) { return *e, nil }

func (sub *subscription) monitor(item *ua.MonitoredItemCreateRequest) *ua.MonitoredItemCreateResult {
	var number, kind, index uint
	_, err := fmt.Sscanf(item.ItemToMonitor.NodeID.StringID(), "%d/%d/%d", &number, &kind, &index)
	turbine, kinds := sub.model.Turbine(sub.farm, int(number)), sub.model.Catalog().Kinds
	if err != nil || turbine == nil || kind >= uint(len(kinds)) || index >= uint(kinds[kind].Count) || sub.turbine != nil && sub.turbine != turbine {
		return &ua.MonitoredItemCreateResult{StatusCode: ua.StatusBadNodeIDUnknown}
	}
	if sub.turbine == nil {
		sub.turbine, sub.handles = turbine, make([][]uint32, len(kinds))
	}
	if sub.handles[kind] == nil {
		sub.handles[kind] = make([]uint32, kinds[kind].Count)
	}
	sub.handles[kind][index], sub.sent = item.RequestedParameters.ClientHandle, sample.Now()
	return &ua.MonitoredItemCreateResult{RevisedSamplingInterval: 1000 * turbine.Step(sample.KindID(kind)).Seconds(), RevisedQueueSize: item.RequestedParameters.QueueSize}
}

func (sub *subscription) publish(ctx context.Context) *ua.PublishResponse {
	chans.Sleep(ctx, time.Duration(sub.turbine.BatchEnd(sub.sent+1)-sample.Now()))
	now := sample.Now()
	span := sample.Span{From: sub.sent, To: min(now, sub.sent+longestNotification)}
	message := &ua.NotificationMessage{SequenceNumber: sub.sequence + 1, PublishTime: span.To.UTC()}
	if sub.sent = span.To; sub.encode(span.Clip(sample.Span{From: sub.model.Start(), To: sample.Forever})) > 0 {
		sub.sequence++
		message.NotificationData = []*ua.ExtensionObject{{
			EncodingMask: ua.ExtensionObjectBinary, TypeID: ua.NewFourByteExpandedNodeID(0, id.DataChangeNotification_Encoding_DefaultBinary), Value: &sub.body,
		}}
	}
	return &ua.PublishResponse{SubscriptionID: 1, NotificationMessage: message, MoreNotifications: span.To < now}
}

func (sub *subscription) encode(span sample.Span) (count uint32) {
	const ticksTo1970 = 116_444_736_000_000_000 // Of 100 ns, from 1601.
	le := binary.LittleEndian
	body, values := le.AppendUint32(sub.body[:0], 0), []byte(nil)
	for _, kind := range sub.turbine.Kinds() {
		for run := range sub.turbine.Layout(kind, span) {
			values = sub.turbine.AppendValues(values[:0], kind, run.Start, run.Count)
			for sensor, handle := range sub.handles[kind] {
				for row := 0; row < run.Count && handle != 0; row, count = row+1, count+1 {
					ticks := uint64(run.Time(row))/100 + ticksTo1970
					body = append(le.AppendUint32(body, handle), ua.DataValueValue|ua.DataValueSourceTimestamp|ua.DataValueServerTimestamp, byte(ua.TypeIDFloat))
					body = append(body, values[4*(row*run.Sensors+sensor):][:4]...)
					body = le.AppendUint64(le.AppendUint64(body, ticks), ticks)
				}
			}
		}
	}
	le.PutUint32(body, count)
	sub.body = le.AppendUint32(body, 0) // No diagnostics.
	return count
}
