package pubsub

import (
	"errors"
	"maps"
	"time"

	"github.com/windsnap/windsnap/internal/history"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// GatewayKeeps is how far back a gateway can send again.
	GatewayKeeps = 2 * sample.Minute
	// ResendPatience is how long a request to send again stands. It covers a gateway's
	// move from an edge that has failed.
	ResendPatience = 3 * time.Second
	// sameLoss is how far apart the requests of several tasks for one loss may come.
	sameLoss = time.Second
)

var errResend = errors.New("the farm has lost some of this turbine's samples: connect again to resend them")

type resendRequest struct {
	Shard history.Shard
	Span  sample.Span
}

// resends is the spans that gateways have lately been asked for. It never changes.
type resends map[history.Shard]resend

type resend struct {
	span  sample.Span
	asked time.Time
}

func (r resend) expired() bool { return time.Since(r.asked) > ResendPatience }

// AskResend has a shard's gateway send a span again, and all that follows it. Every edge
// is told, since the gateway may be on any of them, or on its way to one.
func (n *Node) AskResend(shard history.Shard, span sample.Span) {
	for edge := range n.Mesh.Statuses() {
		n.Mesh.SendRecord(edge, kindResend, resendRequest{shard, span})
	}
}

func (n *Node) receiveResend(from string, body []byte) {
	var request resendRequest
	if err := report.Unmarshal(body, &request); err != nil {
		n.Log.Error("unreadable request to resend", "from", from, "error", err)
		return
	}
	n.sessionsMu.Lock()
	defer n.sessionsMu.Unlock()
	next := maps.Clone(*n.resends.Load())
	maps.DeleteFunc(next, func(_ history.Shard, r resend) bool { return r.expired() })
	next[request.Shard] = resend{next[request.Shard].span.Hull(request.Span), time.Now()}
	n.resends.Store(&next)
}

// resume returns where a new session's source must start, given how far it has come.
func (s *session) resume(through sample.Time) sample.Time {
	s.resends, s.opened, s.resumed = s.node.resends.Load(), time.Now(), through
	for _, shard := range s.shards {
		if r := (*s.resends)[shard]; s.source.Resends && !r.expired() {
			s.resumed = min(s.resumed, r.span.From)
		}
	}
	return s.resumed
}

// mustResend reports whether the source has been asked for a span that this session won't bring.
func (s *session) mustResend() bool {
	latest := s.node.resends.Load()
	if !s.source.Resends || latest == s.resends {
		return false
	}
	s.resends = latest
	for _, shard := range s.shards {
		r := (*latest)[shard]
		brings := s.resumed <= r.span.From && (s.end < r.span.To || r.asked.Sub(s.opened) < sameLoss)
		if !brings && !r.expired() {
			return true
		}
	}
	return false
}
