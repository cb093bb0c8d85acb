package uplink

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const oneWay = 300 * time.Millisecond

// rig is an uplink, the real transport over the standard link, and machines that
// acknowledge whatever they get. It is the uplink's Farm, which has only alerts.
type rig struct {
	Farm
	t        *testing.T
	world    *memnet.World
	uplink   *Uplink
	sockets  []string
	machines map[string]*memnet.Host

	otherKnows func([]state.Notice) ([]bool, error)

	mu      sync.Mutex
	state   *state.State
	pending map[records.AlertID]*records.Alert
	returns []records.Alert // What the next answer hands back.
	copies  []records.Alert // All that arrived.
	arrived map[records.AlertID]sample.Time
	hellos  []string // The machines that got one, in turn.
	dials   int
	healths []sample.Time // When each report of health arrived.
	hearing atomic.Int64  // How many groups the farm hears.
	mute    atomic.Bool   // The machines answer nothing, as when the farm has no news.
	givesUp atomic.Bool   // The next commit is given up, as on a busy leader.
	noRoute atomic.Bool   // Dials fail at once.
	owes    atomic.Bool   // As the last status had it.
	unled   atomic.Bool   // Another edge has led, and gone.
	parted  atomic.Bool   // The first machine is the nearest, and hangs up.
	pieces  map[sample.Group][]arrival
	release int // The machines', if it is not this one.
	rounds  int
	bytes   int // Of all messages.
	largest int // The largest message that arrived, before compression.
}

type arrival struct {
	span sample.Span
	at   sample.Time
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newRig returns once the connection has settled. It must run in a bubble.
func newRig(t *testing.T, seed uint64, machines int, loss float64) *rig {
	return newRigOver(t, seed, machines, memnet.Conditions{Delay: oneWay, Loss: loss, Bits: 4e6, Queue: 500 * time.Millisecond}, 0)
}

func (r *rig) shape(link memnet.Conditions) {
	addrs := slices.Collect(maps.Keys(r.machines))
	r.world.Share(r.sockets, addrs, link)
	r.world.Share(addrs, r.sockets, link)
}

func newRigOver(t *testing.T, seed uint64, machines int, link memnet.Conditions, maxBits float64) *rig {
	r := &rig{t: t, world: memnet.New(seed), machines: map[string]*memnet.Host{}, state: state.New(1), arrived: map[records.AlertID]sample.Time{}, pieces: map[sample.Group][]arrival{}}
	authority := must(trust.NewAuthority())
	var addrs []string
	var work sync.WaitGroup
	for i := range machines {
		addr, creds := fmt.Sprintf("10.0.0.%d:7000", i+1), must(authority.Issue(trust.Identity{Role: trust.HQ, Name: fmt.Sprint("hq-", i+1)}))
		addrs, r.machines[addr] = append(addrs, addr), r.world.Host(addr, creds.Identity())
		listener := satlink.ListenOver(r.machines[addr].ListenPacket(), creds)
		work.Go(func() {
			defer listener.Close()
			for conn, err := listener.Accept(t.Context()); err == nil; conn, err = listener.Accept(t.Context()) {
				if i == 0 && r.parted.Load() {
					_ = conn.Close()
				}
				work.Go(func() { r.acknowledge(addr, conn) })
			}
		})
	}
	for i := range 256 {
		r.sockets = append(r.sockets, fmt.Sprint("10.1.0.1:", 8000+i))
	}
	r.shape(link)

	creds := must(authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge"}))
	r.uplink = New(Options{Self: "edge", HQ: addrs, MaxBits: maxBits, Farm: r, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, addr string, opts satlink.Options) (satlink.Conn, error) {
			if r.noRoute.Load() {
				return nil, syscall.ENETUNREACH
			}
			if r.parted.Load() && addr != addrs[0] {
				time.Sleep(20 * time.Millisecond)
			}
			r.mu.Lock()
			host := r.world.Host(r.sockets[r.dials%len(r.sockets)], creds.Identity())
			r.dials++
			r.mu.Unlock()
			return satlink.DialOver(ctx, host.ListenPacket(), memnet.Addr(addr), creds, opts)
		},
	})
	work.Go(func() { r.uplink.Run(t.Context()) })
	t.Cleanup(work.Wait)
	time.Sleep(3*time.Second + time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(time.Second))))
	return r
}

func (r *rig) acknowledge(addr string, conn satlink.Conn) {
	for message, err := conn.Receive(r.t.Context()); err == nil; message, err = conn.Receive(r.t.Context()) {
		var up records.Up
		if err := records.Unmarshal(message, &up); err != nil {
			r.t.Error(err)
		}
		if copied := up.Copy; copied != nil {
			if err := records.Unmarshal(copied, &up); err != nil {
				r.t.Error(err)
			}
			up = records.Up{Alerts: up.Alerts, Pieces: up.Pieces}
		}
		var down records.Down
		if up.N != 0 {
			down.Saved = []uint64{up.N}
		}
		r.mu.Lock()
		down.Pending, r.returns = r.returns, nil
		if up.Hello != nil {
			r.hellos, down.Welcome = append(r.hellos, addr), &records.Welcome{Release: cmp.Or(r.release, records.Release)}
		}
		if up.Status != nil {
			r.owes.Store(up.Status.Owes)
		}
		if up.Status != nil && up.Status.Health != nil {
			r.healths = append(r.healths, sample.Now())
		}
		r.largest = max(r.largest, len(records.Marshal(up)))
		r.bytes, r.rounds = r.bytes+len(message), r.rounds+min(len(up.Periods), 1)
		for _, p := range up.Pieces {
			r.pieces[p.Group] = append(r.pieces[p.Group], arrival{p.Span, sample.Now()})
		}
		r.copies = append(r.copies, up.Alerts...)
		for i := range up.Alerts {
			if id := up.Alerts[i].ID(); r.arrived[id] == 0 {
				r.arrived[id] = sample.Now()
			}
		}
		r.mu.Unlock()
		if !r.mute.Load() {
			_ = conn.Send(records.Pack(down), satlink.Urgent, 0) // Receive fails too.
		}
	}
}

// raise commits some alerts, each of which differs from the others as a storm's do.
func (r *rig) raise(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range count {
		n := len(r.state.Alerts)
		random := rand.New(rand.NewPCG(uint64(n), 1))
		a := &state.Alert{Alert: records.Alert{
			Farm: 1, Rule: 1, Key: plan.Key{Turbine: 1 + n/67, Sensor: 1 + n%67}, Severity: plan.Critical, Snapshot: "s1",
			Time: sample.Now() - sample.Time(random.IntN(10))*10*sample.Millisecond, Value: 600 * random.Float64(), Raised: sample.Now(),
		}}
		r.state.Alerts[a.ID()] = a
		r.state.MarkUnsent(a.ID())
	}
	r.uplink.Changed()
}

// slowest waits, and returns the longest that an alert took to reach any machine.
func (r *rig) slowest() time.Duration {
	time.Sleep(6 * time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	var worst sample.Time
	for id, a := range r.state.Alerts {
		if r.arrived[id] == 0 {
			r.t.Fatalf("only %d of %d alerts arrived", len(r.arrived), len(r.state.Alerts))
		}
		worst = max(worst, r.arrived[id]-a.Raised)
	}
	return time.Duration(worst)
}

func (r *rig) greeted() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hellos
}

func (r *rig) Leader() string {
	if r.unled.Load() {
		return "gone"
	}
	return "edge"
}

func (r *rig) PullCopies(context.Context, int, sample.Kinds, sample.Span) ([]records.Piece, []records.Mark) {
	return nil, nil
}

func (r *rig) HearsLeader() bool { return false }

func (r *rig) Fellows() []string { return nil }

func (r *rig) Hearing() int { return int(r.hearing.Load()) }

func (r *rig) IsFarBehind() bool { return false }

func (r *rig) Stranded() bool { return r.unled.Load() }

func (r *rig) LongUnled() bool { return r.unled.Load() }

func (r *rig) SetEager(bool) {}

func (r *rig) SetUnrouted(bool) {}

func (r *rig) Read(f func(*state.State)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(r.state)
}

func (r *rig) Pending(*state.NewsCursor) (map[records.AlertID]*records.Alert, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	alerts := map[records.AlertID]*records.Alert{}
	for id, a := range r.pending {
		alerts[id] = new(*a)
	}
	return alerts, true
}

func (r *rig) AskKnows(_ context.Context, _ string, offered []state.Notice) ([]bool, error) {
	return r.otherKnows(offered)
}

func (r *rig) HasPending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.pending) > 0
}

func (r *rig) Commit(_ context.Context, c state.Command) error {
	if r.givesUp.Swap(false) {
		return context.Canceled
	}
	r.Read(func(s *state.State) { s.Apply(0, &c) })
	return nil
}

func (r *rig) Inspect(context.Context) (records.Health, []records.RuleStatus) {
	return records.Health{}, nil
}
