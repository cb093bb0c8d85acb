package mqtt

import (
	"hash/crc32"
	"strings"
	"sync"

	v5 "github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

// A bridge opens a connection with what it has queued, and its retained messages. It has sent them all
// once it has had every answer, and then nothing to say for openingPause. One that never pauses gets longestOpening.
const openingPause, longestOpening = sample.Second, 10 * sample.Minute

// mostSuspects bounds the messages of one opening that are taken for replays.
const mostSuspects = 1 << 19

// isBridgeState reports whether a topic is where a broker tells that its bridge is up.
func isBridgeState(topic string) bool { return strings.HasPrefix(topic, "$SYS/broker/connection/") }

func (s *session) isBridge() bool {
	return s.codec.isBridge || s.hello.will != nil && isBridgeState(s.hello.will.topic)
}

// opening is what a bridge has sent since it connected. Mosquitto queues a copy of each retained message whenever it tries to
// connect, and one more of each, all in a row, when it has. Its packet ids rise, so they tell what it had queued from what is fresh.
type opening struct {
	isOver bool
	// isLive says that a fresh message has come that is not of that row. No fresh one is a replay from then on.
	isLive bool
	// isPassed says that any message has come that is not of that row. At QoS 0 the row overtakes the queue, so it has then had each of its topics.
	isPassed bool
	// greeted is the id of the first packet that only a new connection has, newest that of the last fresh one, and queued of the last other.
	greeted, newest, queued uint16
	isFresh                 bool // The packet in hand is.
	topics                  map[uint64]retained
	suspects                int
}

// retained is a topic's first message. isPast says that a fresh copy of it has come, and isReplaced that another message has.
type retained struct {
	payload            uint32
	isPast, isReplaced bool
}

// note takes each packet.
func (o *opening) note(p *packet) {
	const mostSkipped = 1024
	o.isPassed = o.isPassed || o.greeted != 0 && p.typ == v5.PUBLISH && !p.retain && !p.resent
	if o.isFresh = false; p.id == 0 || p.resent || p.typ == v5.PUBREL {
		return
	}
	if o.greeted == 0 && (p.typ != v5.PUBLISH || isBridgeState(p.topic)) {
		o.greeted, o.newest, o.queued, o.isFresh = p.id, p.id, 0, true
		return
	}
	// A long queue has each id more than once. Only at its end does it leave out the greeting's.
	ahead := p.id - o.queued
	isQueued := p.typ == v5.PUBLISH && o.queued != 0 && ahead < mostSkipped && o.greeted-o.queued-1 >= ahead-1
	if o.isFresh = !isQueued && (o.newest == 0 || p.id-o.newest-1 < mostSkipped); !o.isFresh {
		o.queued = p.id
		return
	}
	if o.newest, o.queued = p.id, 0; p.typ == v5.PUBLISH && !p.retain {
		o.noteLive()
	}
}

// noteLive takes a fresh packet that is no replay. With no greeting, the queue passes for fresh too.
func (o *opening) noteLive() { o.isLive = o.greeted != 0 }

// mayBeReplay reports whether a broker may have sent a message only because it had retained it. A resend at QoS 2 goes by its name.
func (s *session) mayBeReplay(p *packet) bool {
	o := &s.opening
	if o.isOver || s.heard-s.connected >= longestOpening || o.suspects == mostSuspects {
		o.topics = nil
		return false
	}
	if !p.retain || p.qos == 2 && p.resent || o.isFresh && o.isLive {
		return false
	}
	topic, payload := ingest.NoteKey(p.topic), crc32.ChecksumIEEE(p.payload)
	first, isSeen := o.topics[topic]
	if !isSeen {
		first.payload, first.isReplaced = payload, p.qos == 0 && o.isPassed
	}
	o.isPassed = o.isPassed || o.greeted != 0 && isSeen && p.qos == 0
	isFresh := o.isFresh || p.qos == 0 && s.came-s.connected > openingPause
	if o.isFresh && first.isPast {
		o.noteLive()
	}
	first.isReplaced = first.isReplaced || payload != first.payload || isFresh && first.isPast
	if first.isPast = first.isPast || isFresh; o.topics == nil {
		o.topics = map[uint64]retained{}
	}
	if o.topics[topic] = first; !first.isReplaced {
		o.suspects++
	}
	return !first.isReplaced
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
