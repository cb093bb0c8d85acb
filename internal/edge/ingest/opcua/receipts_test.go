package opcua

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
)

// slowDisk is a server and a line. It publishes a notification at each request, and logs a message some requests after its delivery.
type slowDisk struct {
	secureChannel
	transcript
	takes, sent  int
	delivered    []*atomic.Bool
	acknowledged []string
}

func (s *slowDisk) Deliver(m direct.Message) { s.delivered = append(s.delivered, m.Logged) }

func (s *slowDisk) Call(_ context.Context, _ *ua.NodeID, request ua.Request, answer any) error {
	for _, a := range request.(*ua.PublishRequest).SubscriptionAcknowledgements {
		s.acknowledged = append(s.acknowledged, fmt.Sprint(a.SequenceNumber, " after ", s.sent))
	}
	if s.sent++; s.sent > 7 {
		return ua.StatusBadSessionIDInvalid
	}
	if at := len(s.delivered) - s.takes; at >= 0 {
		s.delivered[at].Store(true)
	}
	*answer.(*publishResponse) = *notified(uint32(s.sent), float64(s.sent), good(float64(s.sent), float64(s.sent)))
	answer.(*publishResponse).More = s.sent == 2
	return nil
}

func TestANotificationIsAcknowledgedOnceItIsLogged(t *testing.T) {
	sub, _ := subscribed(10)
	s := &slowDisk{takes: 2}
	sub.channel, sub.line = s, s
	_ = sub.run(t.Context()) // The server ends it.
	if got, want := strings.Join(s.acknowledged, ", "), "1 after 4, 2 after 5, 3 after 5, 4 after 6, 5 after 7"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
