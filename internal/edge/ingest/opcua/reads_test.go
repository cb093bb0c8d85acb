package opcua

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua/channel"
	"github.com/windsnap/windsnap/internal/sample"
)

// bridged is a server of steady nodes, some of which are on a device behind it. A request for one of those waits for that.
type bridged struct {
	secureChannel
	nodes   int
	isSlow  func(node uint32) bool
	takes   time.Duration
	refuses uint32 // A node, which is slow too once the subscription runs.
	// isSerial says that it takes each channel's requests in turn. It has room for mostSessions.
	isSerial                     bool
	sessions, mostSessions, made int
	takesEach                    time.Duration // Over any node of a Read.

	mu             sync.Mutex
	published      time.Time
	longestWait    time.Duration // For a Publish.
	open, mostOpen int
}

func level() *ua.DataValue {
	v := good(60, time.Since(noon).Seconds()-600)
	v.UpdateMask()
	return v
}

func (s *bridged) Call(ctx context.Context, _ *ua.NodeID, request ua.Request, answer any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := func(d time.Duration) {
		s.open++
		s.mostOpen = max(s.mostOpen, s.open)
		s.mu.Unlock()
		chans.Sleep(ctx, d)
		s.mu.Lock()
		s.open--
	}
	switch answer := answer.(type) {
	case *ua.CreateMonitoredItemsResponse:
		for _, item := range request.(*ua.CreateMonitoredItemsRequest).ItemsToCreate {
			result := &ua.MonitoredItemCreateResult{RevisedQueueSize: 300}
			if item.ItemToMonitor.NodeID.IntID() == s.refuses {
				if result.StatusCode = ua.StatusBadNoCommunication; !s.published.IsZero() {
					wait(s.takes)
				}
			}
			answer.Results = append(answer.Results, result)
		}
	case *ua.CreateSessionResponse:
		if s.sessions == s.mostSessions {
			return ua.StatusBadTooManySessions
		}
		s.sessions, s.made, answer.AuthenticationToken = s.sessions+1, s.made+1, ua.NewTwoByteNodeID(1)
	case *readResponse:
		nodes := request.(*ua.ReadRequest).NodesToRead
		if slices.ContainsFunc(nodes, func(n *ua.ReadValueID) bool { return s.isSlow(n.NodeID.IntID()) }) {
			if wait(min(s.takes, channel.AnswerPatience)); s.takes > channel.AnswerPatience {
				return ua.StatusBadTimeout
			}
		}
		wait(time.Duration(len(nodes)) * s.takesEach)
		for range nodes {
			value := level()
			value.ServerTimestamp, answer.Results = time.Now(), append(answer.Results, (*dataValue)(value))
		}
	case *publishResponse:
		s.publish(answer, wait)
	}
	return ctx.Err()
}

func (s *bridged) publish(answer *publishResponse, wait func(time.Duration)) {
	isFirst := s.published.IsZero()
	if !isFirst {
		s.longestWait = max(s.longestWait, time.Since(s.published))
	}
	wait(200 * time.Millisecond)
	now := time.Since(noon).Seconds()
	if s.published, *answer = time.Now(), *notified(2, now); !isFirst {
		return
	}
	var changes ua.DataChangeNotification
	for node := uint32(1); int(node) <= s.nodes; node++ {
		if node != s.refuses {
			changes.MonitoredItems = append(changes.MonitoredItems, &ua.MonitoredItemNotification{ClientHandle: node, Value: level()})
		}
	}
	*answer = *notified(1, now, level())
	answer.Notification.Data[0].Body = must.Get(ua.Encode(&changes))
}

// check holds all but some nodes to a sample at least every so often, since some time. It returns the warnings.
func (s *bridged) check(t *testing.T, line *directtest.Line, d *direct.Device, since, longest sample.Time, except ...int) (warnings string) {
	line.Look(func(g *directtest.Got) {
		for i, sensor := range d.Sensors {
			last := since
			delivered := direct.Reading{Time: sample.Now() - usualPace - sample.Time(asideAfter)} // A later sample may be waiting for its message.
			for _, r := range append(slices.Clip(g.Readings[sensor.Name]), delivered) {
				if r.Time-last > longest && !slices.Contains(except, i+1) {
					t.Errorf("%s has no sample for %v", sensor.Name, time.Duration(r.Time-last))
				}
				last = max(last, r.Time)
			}
		}
		warnings = g.Warnings
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	mayWait := 2 * asideAfter
	if s.isSerial { // Once.
		mayWait += overdueAfter
	}
	if s.longestWait > mayWait || s.mostOpen > mostProbes+4 {
		t.Errorf("notifications waited for %v, and %d requests were open at once", s.longestWait, s.mostOpen)
	}
	return warnings
}

func (s *bridged) connect(t *testing.T) (*directtest.Line, *direct.Device) {
	d := directtest.Device(fmt.Sprintf("name,count,unit,hz,on change,node\nlevel,%d,,1,,i={n}", s.nodes), "opc.tcp://plc", "")
	return directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
		sub := &subscription{session: &session{channel: s}, line: line, next: 1, pace: usualPace}
		if s.isSerial {
			sub.dial = func(context.Context, *session) (secureChannel, error) { return newOneAtATime(s), nil }
			sub.Policy, sub.userPolicy, sub.channel = ua.SecurityPolicyURINone, &ua.UserTokenPolicy{}, nil
			must.Do(sub.connect(ctx))
		}
		must.Do(sub.monitor(ctx, d.Sensors))
		return sub.run(ctx)
	}, d), d
}

func TestASlowNodeCostsOnlyItself(t *testing.T) {
	for _, takes := range []time.Duration{3 * time.Second, 8 * time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := sample.Now()
			mends := began + 30*sample.Second
			s := &bridged{nodes: 100, takes: takes, refuses: 50, isSlow: func(node uint32) bool { return node == 7 || node == 90 && sample.Now() < mends }}
			line, d := s.connect(t)
			time.Sleep(time.Duration(mends - began))
			s.check(t, line, d, began, 9*sample.Second, 7, 50, 90) // While the slow ones are being found.
			if got := s.check(t, line, d, began+10*sample.Second, 1500*sample.Millisecond, 7, 50, 90); !strings.Contains(got, "not changed: level 7, level 90.") {
				t.Errorf("the warnings are %q", got)
			}
			time.Sleep(40 * time.Second)
			if got := s.check(t, line, d, mends+25*sample.Second, 1500*sample.Millisecond, 7, 50); !strings.Contains(got, "not changed: level 7.") {
				t.Errorf("once one has mended, the warnings are %q", got)
			}
			line.Look(func(g *directtest.Got) {
				if n := len(g.Readings["level 7"]); takes > channel.AnswerPatience && n != 1 {
					t.Errorf("a node that is never given has %d samples", n)
				}
			})
		})
	}
}

func TestAServerThatIsSlowOverEveryNodeStillGivesThemAll(t *testing.T) {
	for _, isSerial := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			began, s := sample.Now(), &bridged{nodes: 100, takes: 1500 * time.Millisecond, isSerial: isSerial, mostSessions: 1, isSlow: func(uint32) bool { return true }}
			line, d := s.connect(t)
			time.Sleep(time.Minute)
			if got := s.check(t, line, d, began+5*sample.Second, 2800*sample.Millisecond); got != "" {
				t.Errorf("the warnings are %q", got)
			}
		})
	}
}

func TestAServerThatIsSlowOnlyOverManyNodesIsNotSearchedAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &bridged{nodes: 16, takesEach: 200 * time.Millisecond, isSerial: true, mostSessions: 4, isSlow: func(uint32) bool { return false }}
		s.connect(t)
		time.Sleep(4 * time.Minute)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.made > 1+2*(1+spareSessions) {
			t.Errorf("it has made %d sessions", s.made)
		}
	})
}

// oneAtATime is a channel of a server that is serial.
type oneAtATime struct {
	*bridged
	turn, closed chan struct{}
}

func newOneAtATime(s *bridged) *oneAtATime {
	return &oneAtATime{s, make(chan struct{}, 1), make(chan struct{})}
}

func (c *oneAtATime) Call(ctx context.Context, token *ua.NodeID, request ua.Request, answer any) error {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
		return c.bridged.Call(ctx, token, request, answer)
	case <-c.closed:
		return io.EOF
	}
}

func (*oneAtATime) Limit(uint32) {}

func (c *oneAtATime) Close(token *ua.NodeID) bool {
	close(c.closed)
	c.mu.Lock()
	defer c.mu.Unlock()
	if token != nil {
		c.sessions--
	}
	return true
}

// It allows four sessions, of which the other edge has one.
func TestASlowNodeHoldsUpNoNotificationOfAServerThatTakesOneRequestAtATime(t *testing.T) {
	for _, takes := range []time.Duration{3 * time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := sample.Now()
			mends := began + sample.Minute
			s := &bridged{nodes: 100, takes: takes, isSerial: true, mostSessions: 3, isSlow: func(node uint32) bool { return node == 7 && sample.Now() < mends }}
			line, d := s.connect(t)
			time.Sleep(time.Minute)
			s.check(t, line, d, began+45*sample.Second, 1500*sample.Millisecond, 7)
			time.Sleep(30 * time.Second)
			if got := s.check(t, line, d, mends+15*sample.Second, 1500*sample.Millisecond); got != "" || s.sessions != 1 {
				t.Errorf("once it has mended, there are %d sessions, and the warnings %q", s.sessions, got)
			}
		})
	}
}

// The other edge has two of its four.
func TestSuchAServerWithNoRoomForASecondSessionStillGivesEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &bridged{nodes: 20, takes: 2500 * time.Millisecond, isSerial: true, mostSessions: 2, isSlow: func(node uint32) bool { return node == 7 }}
		line, d := s.connect(t)
		time.Sleep(time.Minute)
		line.Look(func(g *directtest.Got) {
			if s.mu.Lock(); s.sessions != 1 {
				t.Errorf("it has %d sessions, and leaves too few for other edges", s.sessions)
			}
			s.mu.Unlock()
			for _, sensor := range d.Sensors {
				if n := len(g.Readings[sensor.Name]); n < 12 || g.Err != nil {
					t.Errorf("%s has %d samples (%v)", sensor.Name, n, g.Err)
				}
			}
		})
	})
}

func TestSuchAServerIsAskedAgainOnceADeadEdgesSessionsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &bridged{nodes: 4, takes: 3 * time.Second, isSerial: true, mostSessions: 1, isSlow: func(node uint32) bool { return node == 2 }}
		line, d := s.connect(t)
		time.Sleep(keptFor)
		s.mu.Lock()
		s.mostSessions = 3
		s.mu.Unlock()
		time.Sleep(30 * time.Second)
		s.mu.Lock()
		s.longestWait = 0
		s.mu.Unlock()
		since := sample.Now()
		time.Sleep(30 * time.Second)
		s.check(t, line, d, since, 1500*sample.Millisecond, 2)
	})
}
