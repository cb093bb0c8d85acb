package opcua

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// transcript is a line that writes down its messages.
type transcript struct {
	direct.Line
	strings.Builder
}

func (*transcript) Room() []direct.Reading { return nil }

func (*transcript) Warn([]string) {}

func (*transcript) Receiving() {}

func (l *transcript) Deliver(m direct.Message) {
	for _, r := range m.Readings {
		if seconds := (r.Time - sample.At(noon)).Seconds(); r.Lost {
			fmt.Fprintf(l, "lost after %v, ", seconds)
		} else {
			fmt.Fprintf(l, "%v at %v, ", r.Value, seconds)
		}
	}
	l.WriteString(string(m.Lacks))
}

type deaf struct{ secureChannel }

func (deaf) Call(context.Context, *ua.NodeID, ua.Request, any) error { return ua.StatusBadTimeout }

// asRead sends an answer from the library's encoder to this package's types.
func asRead(n *ua.NotificationMessage) *publishResponse {
	sent, got := &ua.PublishResponse{ResponseHeader: &ua.ResponseHeader{ServiceDiagnostics: &ua.DiagnosticInfo{}}, NotificationMessage: n}, new(publishResponse)
	must.Get(ua.Decode(must.Get(ua.Encode(sent)), got))
	return got
}

// subscribed has one report-on-change item with a queue, and a server that answers no request.
func subscribed(queue uint32) (*subscription, *transcript) {
	device, line := directtest.Device("name,unit,hz,on change,node\ndoor,,1,yes,i=1", "opc.tcp://plc", ""), new(transcript)
	door := item{Sensor: &device.Sensors[0], granted: ua.MonitoredItemCreateResult{RevisedQueueSize: queue}}
	door.request = requestFor(door.Sensor, ua.NewTwoByteNodeID(1), 1)
	return &subscription{session: &session{channel: deaf{}}, line: line, next: 1, items: []item{door}}, line
}

func published(sequence uint32, second time.Duration, status ua.StatusCode, count int) *publishResponse {
	at, data := noon.Add(second*time.Second), new(ua.DataChangeNotification)
	for range count {
		value := &ua.DataValue{Value: ua.MustVariant(float32(sequence)), SourceTimestamp: at, ServerTimestamp: at, Status: status}
		value.UpdateMask()
		data.MonitoredItems = append(data.MonitoredItems, &ua.MonitoredItemNotification{ClientHandle: 1, Value: value})
	}
	return asRead(&ua.NotificationMessage{SequenceNumber: sequence, PublishTime: at, NotificationData: []*ua.ExtensionObject{ua.NewExtensionObject(data)}})
}

func TestAnOverflowLosesOnlyTheTimeSinceTheLastNotification(t *testing.T) {
	for queue, status := range map[uint32]ua.StatusCode{10: 0x480, 1: 0} {
		sub, line := subscribed(queue)
		answers := []*publishResponse{published(1, 0, 0, 1)}
		for second := range 60 {
			answers = append(answers, notified(2, float64(second+1)))
		}
		for _, answer := range append(answers, published(2, 80, status, 1)) {
			must.Do(sub.take(t.Context(), answer))
		}
		if want := "1 at 0, lost after 60, 2 at 80, " + string(direct.QueueOverflowed); line.String() != want {
			t.Errorf("with a queue of %d: %s", queue, line)
		}
	}
}

func TestANotificationThatCannotBeHadEndsTheConnection(t *testing.T) {
	sub, line := subscribed(10)
	must.Do(sub.take(t.Context(), published(1, 0, 0, 1)))
	if err := sub.take(t.Context(), published(3, 1, 0, 1)); fmt.Sprint(err) != string(direct.MessageMissed) || line.String() != "1 at 0, " {
		t.Errorf("got %s and %v", line, err)
	}
}

func TestNoRequestThatChangesATurbineCanBeSent(t *testing.T) {
	for _, request := range []ua.Request{&ua.WriteRequest{}, &ua.CallRequest{}, &ua.HistoryUpdateRequest{}, &ua.AddNodesRequest{}, &ua.DeleteNodesRequest{}} {
		sub, _ := subscribed(1)
		if _, err := ask[ua.WriteResponse](t.Context(), sub.session, request); !strings.Contains(fmt.Sprint(err), "only reads") {
			t.Errorf("%T: %v", request, err)
		}
	}
}

func BenchmarkANotification(b *testing.B) {
	const samples = 2000
	sub, _ := subscribed(10)
	encoded := must.Get(ua.Encode(published(1, 0, 0, samples).Notification))
	b.ReportAllocs()
	for b.Loop() {
		var n notification
		must.Get(ua.Decode(encoded, &n))
		sub.message.Readings = sub.message.Readings[:0]
		must.Do(sub.add(&n))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
}

// scripted is a channel whose server answers each request with a function's error.
type scripted struct {
	secureChannel
	answer func(ua.Request) error
}

func (s scripted) Call(_ context.Context, _ *ua.NodeID, request ua.Request, _ any) error {
	return s.answer(request)
}

func (l *transcript) Interrupted(error) { l.WriteString("interrupted") }

func TestAServerThatEndsOnlyTheConnectionIsAskedForTheSessionAgain(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for code, isKept := range map[ua.StatusCode]bool{
		ua.StatusBadTCPServerTooBusy: true, ua.StatusBadTCPSecureChannelUnknown: true, ua.StatusBadSecureChannelTokenUnknown: true,
		ua.StatusBadSessionIDInvalid: false, ua.StatusBadSecurityChecksFailed: false,
	} {
		sub, line := subscribed(10)
		sub.channel = scripted{answer: func(ua.Request) error { return code }}
		if err := sub.run(ended); (line.String() == "interrupted") != isKept {
			t.Errorf("after %v: %q", err, line)
		}
	}
}

func TestASessionSignsOnlyTheFirstOfAServersCertificates(t *testing.T) {
	own, issuer := must.Get(newIdentity(2048)), must.Get(newIdentity(1024))
	s := &session{nonce: []byte("nonce"), userPolicy: new(ua.UserTokenPolicy)}
	s.Policy, s.Key, s.Server = policies[0], own.Key, slices.Concat(own.Certificate, issuer.Certificate) // Both ends have one key.
	keys := must.Get(s.Asymmetric(s.Policy))
	s.channel = scripted{answer: func(r ua.Request) error {
		return keys.VerifySignature(slices.Concat(own.Certificate, s.nonce), r.(*ua.ActivateSessionRequest).ClientSignature.Signature)
	}}
	if err := s.activate(t.Context(), keys); err != nil {
		t.Error(err)
	}
}
