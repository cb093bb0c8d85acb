package mqtt

import (
	"strings"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

// A bridge opens a connection with what it has queued, and then its retained messages. It has sent them all
// once it has had every answer, and then nothing to say for openingPause. One that never pauses gets longestOpening.
const openingPause, longestOpening = sample.Second, 10 * sample.Minute

// isBridgeState reports whether a topic is where a broker tells that its bridge is up.
func isBridgeState(topic string) bool { return strings.HasPrefix(topic, "$SYS/broker/connection/") }

func (s *session) isBridge() bool {
	return s.codec.isBridge || s.hello.will != nil && isBridgeState(s.hello.will.topic)
}

// mayBeReplay reports whether a broker may have sent a message only because it had retained it. A resend at QoS 2 goes by its name.
func (s *session) mayBeReplay(p *packet) bool {
	return p.retain && (p.qos < 2 || !p.resent) && !s.hasOpened && s.heard-s.connected < longestOpening
}

// lull is a time in which a client awaits no answer.
type lull struct {
	mu      sync.Mutex
	awaited int
	since   sample.Time
}

// end is for each commit that begins. It takes when its packets came, and returns the lull before them.
func (l *lull) end(came sample.Time) sample.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited++; l.awaited > 1 {
		return 0
	}
	return came - l.since
}

// answer is for the end of each of those.
func (l *lull) answer() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaited, l.since = l.awaited-1, sample.Now()
}
