package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/spool"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	firstRetry, slowestRetry = 100 * time.Millisecond, 5 * time.Second
	// slack is how much later than two of its paces a message may come, for its connection to count as live throughout.
	slack = 400 * sample.Millisecond
	// settlesAfter is how long a connection must have lasted to show that nothing was lost when another ended.
	settlesAfter = series.AliveGap + 2*sample.Second
	// mostWaiting is how many readings may wait for their reader. Beyond that the device's own queues hold them.
	mostWaiting = 1 << 19
)

// received is a message, or else the end of a connection.
type received struct {
	Message
	read, connected sample.Time // When it was read, and its connection's first message.
	// at is when it can have come at the latest, to judge by its span. That is long before it was read, if this process has stood still.
	at sample.Time
	// sampled is just before its earliest timely reading, in a connection's first message. In any other it is at.
	sampled sample.Time
	// began is where the span of its connection's first message ends.
	began sample.Time
	// lag is how far the clock of its span is behind this edge's.
	lag   sample.Time
	epoch uint64 // Of the farm's view when it was read.
	// catalog is the version by which it was read, and number is its own in the spool.
	catalog uint32
	number  uint64
	stream  *spool.Stream
	// fitting is that by whose places it goes.
	fitting *fitting
	// bytes is what it counts for in the edge's load.
	bytes int64
	// isUnbroken says that its connection has counted as live ever since the message before, however long that was.
	isUnbroken bool
	isEnd      bool
}

// connection keeps a device connected, and is the Line of its Protocol.
type connection struct {
	ctx   context.Context
	log   *slog.Logger
	epoch func() uint64
	// record puts a message in the spool.
	record func(*received)
	inbox  chan *received
	// waiting counts the readings in that, and held the bytes of all that have not been let go. taken signals that there may be room.
	waiting, held atomic.Int64
	taken         chan struct{}
	load          *load
	rooms         chan []Reading // Of messages that have been let go.
	// hasClock says that the device dates its messages itself.
	hasClock bool
	// Otherwise this edge does, and gives up a connection while its own clock is far off. isClockFarOff may be nil.
	isClockFarOff func() bool
	giveUp        context.CancelCauseFunc
	// fitting is its reader's latest.
	fitting atomic.Pointer[fitting]

	mu                 sync.Mutex
	reads              *fitting    // The one with which the Protocol was last begun.
	connected, heard   sample.Time // The first is zero between connections.
	pace, started, lag sample.Time
	began              sample.Time
	// awaited is since when it has waited for the device, or sample.Forever while it waits for its reader.
	// hasLapsed says that one such wait since the last message has been too long for it to be live.
	awaited   sample.Time
	hasLapsed bool
	// leftSince is since when some readings have waited in the device, for room at its edge or for their turn in a backlog, or zero.
	leftSince sample.Time
	problem   string
	warnings  []string
	gaps      gaps
}

// run closes the inbox when the context has ended.
func (c *connection) run(protocol Protocol) {
	defer close(c.inbox)
	for wait := firstRetry; ; wait = min(2*wait, slowestRetry) {
		began := time.Now()
		c.Interrupted(c.once(protocol))
		c.mu.Lock()
		end := &received{at: c.heard, connected: c.connected, isEnd: true}
		c.connected, c.warnings, c.leftSince = 0, nil, 0
		c.mu.Unlock()
		if end.connected != 0 {
			c.inbox <- end
		}
		if time.Since(began) > 4*slowestRetry {
			wait = firstRetry
		}
		if !chans.Sleep(c.ctx, wait) {
			return
		}
	}
}

// once lets a library's panic at a device's nonsense cost only that connection.
func (c *connection) once(protocol Protocol) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("its answer can't be read: %v", p)
		}
	}()
	reads := c.fitting.Load()
	c.mu.Lock()
	c.reads = reads
	c.mu.Unlock()
	if c.cannotDate() {
		return errClockFarOff
	}
	ctx, giveUp := context.WithCancelCause(c.ctx)
	defer giveUp(nil)
	c.giveUp = giveUp
	err = protocol(ctx, reads.device, c)
	return cmp.Or(context.Cause(ctx), err)
}

var errClockFarOff = errors.New("this edge's clock is far from the other edges', so it can't date the answers")

func (c *connection) cannotDate() bool {
	return !c.hasClock && c.isClockFarOff != nil && c.isClockFarOff()
}

func (c *connection) Deliver(m Message) {
	if c.cannotDate() {
		c.giveUp(errClockFarOff)
		return
	}
	epoch := c.epoch()
	now := sample.Now()
	c.mu.Lock()
	at := min(now, c.heard+m.Span.Len()+slack)
	sampled := at
	c.measureLag(&m, now)
	isUnbroken := c.connected != 0 && c.problem == "" && !c.hasLapsed && c.isAnswered(now)
	if c.connected == 0 {
		c.connected, c.began, at, sampled = now, m.Span.To, now, now
		for _, r := range m.Readings {
			for _, t := range [...]sample.Time{r.Time, r.Time + c.lag} {
				if t > now-series.Timely {
					sampled = min(sampled, t-sample.Millisecond)
				}
			}
		}
	}
	if g := c.gaps.open(); g != nil {
		g.Span.To = now
	}
	if m.Lacks != "" {
		c.gaps.add(sample.Span{From: now - m.Span.Len(), To: now}, m.Lacks)
	}
	if c.problem != "" {
		c.log.Info("connected to a turbine")
	}
	c.heard, c.pace, c.problem = at, m.Pace, ""
	r := &received{Message: m, read: now, at: at, sampled: sampled, lag: c.lag, epoch: epoch, connected: c.connected, began: c.began, fitting: c.reads}
	r.bytes, r.isUnbroken, c.awaited, c.hasLapsed = bytesOf(m.Readings), isUnbroken, at, false
	c.mu.Unlock()
	c.record(r)
	c.waiting.Add(int64(len(r.Readings)))
	c.hold(r.bytes)
	mustWait := c.isFull() || len(c.inbox) == cap(c.inbox)
	if c.noteLeft(mustWait, m.IsPart); mustWait {
		c.setAwaited(sample.Forever)
		defer func() { c.setAwaited(sample.Now()) }()
	}
	for c.inbox <- r; c.isFull(); {
		<-c.taken
	}
}

// noteLeft takes each message, and whether the next must wait for the reader. After a part, some sensors have been waiting already.
func (c *connection) noteLeft(mustWait, isPart bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case isPart:
		c.leftSince = cmp.Or(c.leftSince, sample.Now()-sample.Second)
	case mustWait:
		c.leftSince = cmp.Or(c.leftSince, sample.Now())
	default:
		c.leftSince = 0
	}
}

// left returns that time, from a second before its last call at the earliest, and until the next message may have come. It is empty if the device has stopped.
func (c *connection) left(now sample.Time) sample.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leftSince == 0 || now-c.awaited > series.AliveGap+c.load.grace(c.awaited) {
		return sample.Span{}
	}
	span := sample.Span{From: c.leftSince, To: now + sample.Second}
	c.leftSince = max(c.leftSince, now-sample.Second)
	return span
}

func (c *connection) isFull() bool {
	return c.waiting.Load() > mostWaiting || c.load.isOver(c.held.Load()) && c.ctx.Err() == nil
}

func (c *connection) hold(bytes int64) {
	c.held.Add(bytes)
	c.load.hold(bytes)
}

func (c *connection) setAwaited(since sample.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awaited = since
}

func (c *connection) Receiving() {
	now := sample.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited, c.hasLapsed = now, c.hasLapsed || !c.isAnswered(now); c.hasLapsed { // A backlog has begun, whose first part may take seconds.
		c.leftSince = cmp.Or(c.leftSince, now-sample.Second)
	}
}

// isAnswered reports whether the device is not overdue. It needs the mutex held.
func (c *connection) isAnswered(now sample.Time) bool {
	return now-c.awaited <= patience(c.pace)+c.load.grace(c.awaited)
}

// noteTaken takes each message that leaves the inbox.
func (c *connection) noteTaken(m *received) {
	c.waiting.Add(-int64(len(m.Readings)))
	chans.Signal(c.taken)
}

// measureLag lets the lag grow only slowly, since a message that is held up shows nothing of the clock. The log keeps it to a millisecond.
func (c *connection) measureLag(m *Message, now sample.Time) {
	lag := now - m.Span.To
	if c.connected != 0 {
		lag = min(lag, c.lag+min(m.Span.Len(), m.Pace)/10)
	}
	if c.hasClock {
		c.lag = lag - lag%sample.Millisecond
	}
}

func (c *connection) Room() []Reading {
	select {
	case room := <-c.rooms:
		return room
	default:
		return nil
	}
}

// giveBack takes a message that has been let go. It keeps its room, unless that is a backlog's.
func (c *connection) giveBack(m *received) {
	c.hold(-m.bytes)
	readings := m.Readings
	if cap(readings) > min(2*len(readings), mostCompared) {
		return
	}
	select {
	case c.rooms <- readings[:0]:
	default:
	}
}

func (c *connection) Interrupted(err error) {
	if c.ctx.Err() != nil {
		return
	}
	problem := string([]rune(fmt.Sprintf("%.500s", err.Error()))) // It may have a device's text, which need not be UTF-8.
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.problem == "" {
		c.log.Warn("can't read a turbine", "error", problem)
	}
	if c.problem == "" || c.gaps.open() != nil {
		c.gaps.begin(c.heard, err)
	}
	c.problem, c.leftSince = problem, 0
}

func (c *connection) Warn(warnings []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.warnings = warnings
}

func (c *connection) Started(at sample.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.gaps); n > 0 && c.gaps[n-1].Span.To > c.heard && c.started != 0 && c.started != at {
		c.gaps[n-1].Detail = string(ServerRestarted)
	}
	c.started = at
}

// noteOthers takes whether another edge hears the device. For as long as one does, this one's trouble explains no gap.
func (c *connection) noteOthers(areLive bool, now sample.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.gaps.open(); g != nil && areLive && now-g.Span.From > leastHold {
		g.Span.To = now
	} else if !areLive && c.problem != "" {
		c.gaps.begin(now-patience(c.pace), nil)
	}
}

func (c *connection) hasProblem() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem != ""
}

// status leaves out what only the reader knows.
func (c *connection) status(now sample.Time) Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	isSound := c.connected != 0 && c.problem == ""
	live := isSound && (c.isAnswered(now) || len(c.inbox) > 0)
	return Status{Live: live, Behind: live && (c.load.isBusy() || c.awaited == sample.Forever), Settled: live && now-c.connected >= settlesAfter, Stalled: isSound && !live, Gaps: c.gaps.lately(now)}
}

func patience(pace sample.Time) sample.Time { return 2*pace + slack }
