package mqtt

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/semaphore"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// One commit takes the packets that came since the last began, up to these limits.
	maxGroup, maxGroupBytes = 1024, 128 << 10
	// After a small commit the next waits a moment, so that a stream of small messages doesn't
	// make a log entry of each.
	smallGroupBytes, gatherFor = 16 << 10, 10 * time.Millisecond
	// Limits on the commits that wait for their disks. Past them, the client waits too.
	maxCommits, maxCommitBytes = 1024, 8 << 20
	// maxReadAhead is more than most clients send before they wait for an answer. A QoS 0 message behind that is then seen at once.
	maxReadAhead = 2 << 20
	// answerBytes is counted for each packet, besides its own size.
	answerBytes = 256
	// lastWords is how long a connection that is taken over is still read, for what its client sent before it left.
	lastWords = 100 * time.Millisecond
	// The gate may have left much of a backlog unread. That is read until it pauses for backlogPause, for up to longestHandOver.
	backlogPause, longestHandOver = time.Second, time.Minute
	// quietAfter is how often a Sparkplug connection that brings nothing is checked for births that are needed.
	quietAfter = 250 * time.Millisecond
)

var errTakenOver = errors.New("another connection has come with this client id: give each client its own")

// connection moves a session's packets through three goroutines: one reads, one decodes and starts
// commits, and one answers each in turn once it is on two disks. None waits for the next, so neither
// a client's throughput nor the judging of its samples is tied to the disks' syncs.
type connection struct {
	*session
	waiting *undecoded
	commits chan commit
	room    *semaphore.Weighted // Of maxCommitBytes.
	place   *ingest.Place
	caller  *ingest.Caller
	pace    pace
	lull    lull
	// gatherUntil is the earliest that the decoder takes its next messages.
	gatherUntil time.Time
	// inUse ends at a takeover. What is left to read then waits for no turn, since the next connection waits for it.
	inUse  context.Context
	endUse context.CancelFunc
	// patient ends, with inUse at the latest, once a message at QoS 0 may have arrived. No group then waits past longestUnread.
	patient     context.Context
	endPatience context.CancelFunc
	handed      chan struct{}   // Closed once the last commit has begun.
	stays       context.Context // It ends when there is no more to read.

	mu             sync.Mutex
	takenAt, endBy time.Time // Set by a takeover.
}

// commit is samples on their way to two disks, and what to tell the client then.
type commit struct {
	wait    func() error
	answers []byte
	size    int64
	began   sample.Time
}

func newConnection(s *session) *connection {
	s.hungUp = make(chan struct{})
	return &connection{
		session: s, waiting: newUndecoded(), commits: make(chan commit, maxCommits),
		room: semaphore.NewWeighted(maxCommitBytes), handed: make(chan struct{}), place: s.inputs.Gate.NewPlace(),
		caller: s.inputs.Gate.Holds().Caller(s.who, s.conn.RemoteAddr().String()),
	}
}

// serve starts with the CONNACK. It returns why the connection ended, or nil if the client said goodbye.
func (c *connection) serve(ctx context.Context, connected *clients, accepted packet) error {
	if err := c.awaitAdmission(ctx); err != nil {
		return err
	}
	c.inUse, c.endUse = context.WithCancel(ctx)
	defer c.endUse()
	c.patient, c.endPatience = context.WithCancel(c.inUse)
	id := clientID{c.who.Name, c.hello.clientID}
	c.pace.paces, c.pace.sender = connected.paces, ingest.SenderAt(c.who.Name, c.conn.RemoteAddr().String())
	connected.enter(id, c)
	defer connected.leave(id, c)
	c.lull.since = sample.Now()
	c.tell(c.appendPacket(nil, accepted))

	var leave context.CancelFunc
	c.stays, leave = context.WithCancel(ctx)
	var readErr error
	var others sync.WaitGroup
	others.Go(func() {
		defer leave()
		defer close(c.hungUp)
		readErr = c.read()
	})
	others.Go(c.answer)

	err := c.decodeGroups(ctx)
	if err == nil {
		err = readErr
	}
	if ctx.Err() == nil {
		c.commits <- commit{wait: c.hangUp(ctx, err)}
	}
	if c.sparkplug.close(); err != nil {
		c.place.End(!errors.Is(err, io.EOF))
		c.commits <- commit{wait: func() error { return err }}
	}
	close(c.commits)
	close(c.handed)
	for more := true; more; {
		_, more = c.awaitGroup(nil) // The reader goes on until answer has closed the socket.
	}
	others.Wait()
	return err
}

// awaitAdmission holds the CONNACK back while the edge owes answers, and fails if the client leaves meanwhile.
// One that sends without waiting for it is let in at once, since what has arrived at QoS 0 can't wait.
func (c *connection) awaitAdmission(ctx context.Context) error {
	if c.inputs.Gate.TryAdmit() {
		return nil
	}
	defer c.caller.Wait()()
	silent, stop := context.WithCancel(ctx)
	defer stop()
	_ = c.conn.SetReadDeadline(time.Time{}) // If it fails, so does the read.
	peeked := make(chan error)
	go func() {
		_, err := c.codec.reader.Peek(1)
		stop()
		peeked <- err
	}()
	_ = c.inputs.Gate.Admit(silent, nil) // The peek says why not.
	_ = c.conn.SetReadDeadline(time.Now())
	if err := <-peeked; !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return ctx.Err()
}

func (c *connection) read() error {
	var came arrivals
	for {
		for c.hasReadEnough() {
			c.endPatience() // Anything may lie behind what it has read.
			<-c.waiting.room
		}
		c.setReadDeadline()
		began := time.Now()
		p, err := c.codec.read()
		if errors.Is(err, os.ErrDeadlineExceeded) && c.takenOver() {
			return errors.Join(errTakenOver, os.ErrDeadlineExceeded)
		}
		if err != nil {
			return err
		}
		if p.typ == v5.PUBLISH && p.qos == 0 {
			c.endPatience()
		}
		c.pace.noteRead(&p)
		c.waiting.add(p, came.earliest(p.size, began))
		if p.typ == v5.DISCONNECT {
			c.saidGoodbye.Store(true)
			return nil
		}
	}
}

// hasReadEnough keeps little in hand of a backlog that can't wait, since all that may have to go without a turn.
func (c *connection) hasReadEnough() bool {
	size, read := c.waiting.sizes()
	if c.patient.Err() == nil {
		return size >= maxReadAhead
	}
	return size >= maxGroupBytes || read >= smallGroupBytes && c.place.HasBacklog()
}

func (c *connection) setReadDeadline() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.endBy.IsZero() && time.Since(c.takenAt) < longestHandOver && c.place.HasBacklog() {
		c.endBy = time.Now().Add(backlogPause)
	}
	deadline := c.endBy
	if deadline.IsZero() && c.hello.keepAlive > 0 {
		deadline = time.Now().Add(time.Duration(c.hello.keepAlive) * 1500 * time.Millisecond)
	}
	_ = c.conn.SetReadDeadline(deadline) // If it fails, so does the read.
}

func (c *connection) takenOver() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.endBy.IsZero()
}

// takeOver ends the connection, and returns once its last commit has begun.
func (c *connection) takeOver() {
	c.mu.Lock()
	c.takenAt, c.endBy = time.Now(), time.Now().Add(lastWords)
	c.mu.Unlock()
	c.setReadDeadline()
	c.endUse()
	<-c.handed
}

func (c *connection) decodeGroups(ctx context.Context) error {
	for {
		g, ok := c.nextGroup()
		if !ok {
			return nil
		}
		began := time.Now()
		if err := c.decodeGroup(ctx, g); err != nil {
			return err
		}
		if g.size < smallGroupBytes {
			c.gatherUntil = began.Add(gatherFor)
		}
	}
}

// nextGroup asks for the births that are needed while it waits: a node that reports only changes may send nothing for long.
func (c *connection) nextGroup() (g group, ok bool) {
	for {
		if g, ok = c.awaitGroup(c.whenQuiet()); !ok || len(g.packets) > 0 {
			return g, ok
		}
		if requests := c.handleQuiet(); len(requests) > 0 {
			c.tell(requests)
		}
	}
}

// awaitGroup returns an empty group if quiet comes first. It reports false when there will be no more.
func (c *connection) awaitGroup(quiet <-chan time.Time) (group, bool) {
	for {
		if _, read := c.waiting.sizes(); read > 0 { // To sleep before anything has come would only wake the edge once more.
			time.Sleep(time.Until(c.gatherUntil))
		}
		if g, ok := c.waiting.take(); ok {
			return g, true
		}
		select {
		case <-c.waiting.more:
		case <-c.hungUp:
			return c.waiting.take()
		case <-quiet:
			return group{}, true
		}
	}
}

// tell sends packets that wait for no disk of their own, after the answers that are due.
func (c *connection) tell(packets []byte) {
	c.commits <- commit{wait: func() error { return nil }, answers: packets}
}

func (c *connection) decodeGroup(ctx context.Context, g group) error {
	defer c.caller.Wait()()
	for rest := g.packets; len(rest) > 0; {
		size := int64(g.size)
		if err := c.room.Acquire(ctx, size); err != nil {
			return err
		}
		w, err := c.beginInTime(&g)
		if err != nil {
			return err
		}
		w.Paced, w.Caller = c.pace.isTheFarms(), c.caller
		c.opening.isOver = c.lull.end(min(c.inputs.Stalls.UnreadSince(), sample.At(g.read))) > openingPause || c.opening.isOver
		rest, err = c.handle(w, rest)
		w.Unawaited = len(c.out) == 0
		c.commits <- commit{w.Start(ctx), c.out, size, w.Arrived}
		if err != nil {
			return err
		}
	}
	return nil
}

// beginInTime starts a write in the connection's turn, or when a group can wait no longer.
func (c *connection) beginInTime(g *group) (*field.Write, error) {
	if c.patient.Err() == nil {
		return field.InTurnOrWithout(c.patient, c.place, c.begin)
	}
	due := g.came.Add(longestUnread)
	if time.Now().After(due) {
		c.place.WasHeld(g.read)
	}
	inTime, cancel := context.WithDeadline(c.inUse, due)
	defer cancel()
	return field.InTurnOrWithout(inTime, c.place, c.begin)
}

// awaitCommit counts as the client's wait if it is owed an answer, and for as long as it stays.
func (c *connection) awaitCommit(next commit) error {
	if next.size > 0 && len(next.answers) > 0 {
		done := sync.OnceFunc(c.caller.Wait())
		defer done()
		defer context.AfterFunc(c.stays, done)()
	}
	return next.wait()
}

// answer closes the socket at the first commit that fails, so that the client sends again all
// that it has no answer to.
func (c *connection) answer() {
	var failed, deaf error
	for next := range c.commits {
		c.place.SetUnanswered(next.began)
		err := c.awaitCommit(next)
		c.place.SetUnanswered(0)
		if c.room.Release(next.size); next.began != 0 {
			c.lull.answer()
		}
		if next.size > 0 && len(next.answers) > 0 && c.place.HasBacklog() {
			c.pace.noteAnswer()
		}
		switch {
		case failed != nil:
		case err != nil:
			failed = err
			if deaf == nil {
				_ = c.write(c.farewell(err))
			}
			c.conn.Close()
		case deaf == nil:
			// A client that has hung up takes no answers, but what it sent is still to be read.
			deaf = c.write(next.answers)
		}
		if errors.Is(cmp.Or(failed, deaf), os.ErrDeadlineExceeded) {
			c.conn.NetConn().Close()
		}
	}
}
