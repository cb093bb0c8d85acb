package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// farmsIncarnations is the first that the protocol leaves to the farm.
const farmsIncarnations = 0xfff00000

// PublishOptions describes one source: a gateway's part of one turbine.
type PublishOptions struct {
	// Edges lists the ingest address of each of the farm's edge machines.
	Edges []string
	// First is the one of Edges to try first. By default, turbines take them in turn.
	First string
	// TLS comes from GatewayTLS. It may be nil only if Dial secures its own connections.
	TLS     *tls.Config
	Turbine int
	// Components limits the source to part of the turbine, so that another gateway can send the rest.
	Components []string

	// Incarnation tells this run's sequence numbers from any other's. The default is random.
	Incarnation uint32
	// Clock reads the clock that stamps the samples. The default is time.Now.
	Clock func() time.Time
	// BufferBytes bounds unacknowledged data, though the last two minutes are always
	// kept. The default is 256 MiB.
	BufferBytes int
	// Dial opens a connection. The default is TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Log hears of moves between edge machines and of refusals. The default is slog's.
	Log *slog.Logger
}

// GatewayTLS loads the gateway credentials in a folder.
func GatewayTLS(dir string) (*tls.Config, error) {
	creds, err := trust.Load(dir)
	if err != nil {
		return nil, err
	}
	return creds.ClientConfig(trust.Identity{Role: trust.Edge, Farm: creds.Identity().Farm}), nil
}

// Publisher sends one source's samples. It is safe for concurrent use.
type Publisher struct {
	link *edgeLink
	stop context.CancelFunc
	done chan struct{}

	mu      sync.Mutex
	closed  bool
	clock   sourceClock
	pending pendingSamples
}

// Publish connects to the farm. It keeps trying until an edge machine gives it the
// catalogue, the farm refuses the source, or ctx ends. Later, ctx has no effect.
func Publish(ctx context.Context, options PublishOptions) (*Publisher, error) {
	switch {
	case len(options.Edges) == 0:
		return nil, errors.New("list at least one edge machine")
	case options.Incarnation >= farmsIncarnations:
		return nil, fmt.Errorf("incarnations from %#x on are the farm's", uint32(farmsIncarnations))
	case options.TLS == nil && options.Dial == nil:
		return nil, errors.New("a publisher needs gateway credentials")
	case options.Dial == nil:
		options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	if options.Clock == nil {
		options.Clock = time.Now
	}
	options.Log = cmp.Or(options.Log, slog.Default()).With("turbine", options.Turbine)
	options.BufferBytes = cmp.Or(options.BufferBytes, 256<<20)

	p := &Publisher{link: newEdgeLink(options), done: make(chan struct{})}
	p.clock = sourceClock{read: options.Clock, farm: &p.link.clock}
	p.pending.incarnation = cmp.Or(options.Incarnation, 1+rand.Uint32N(math.MaxInt32))
	p.clock.start()
	p.link.clock.ahead.Store(int64(p.clock.skew))
	first, err := p.link.first(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect turbine %d to its farm: %w", options.Turbine, err)
	}
	p.clock.aim()

	ctx, p.stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(p.done)
		p.link.run(ctx, first)
	}()
	return p, nil
}

// SensorSet is one sensor, or all sensors of one kind.
type SensorSet struct {
	Name  string // As the catalogue has it, such as "gearbox bearing temp 3".
	Count int
	Unit  string
	Hz    float64

	kind  *pendingKind
	first int
}

// Sensors looks up a kind ("pitch angle"), one of its sensors ("pitch angle 2") or a site tag.
func (p *Publisher) Sensors(name string) (SensorSet, error) {
	known := p.link.sensors.Load()
	found := known.names.Find(name)
	if len(found) == 0 {
		return SensorSet{}, fmt.Errorf("this source has no sensor with the name or tag %q", name)
	}
	k := &known.kinds[found[0].Kind]
	if len(found) > 1 {
		return SensorSet{}, fmt.Errorf("%q stands for more than one sensor of the catalogue, such as %s", name, k.Name)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := SensorSet{Name: k.Name, Count: k.Count, Unit: k.Unit, Hz: k.Hz, kind: p.pending.kind(k, known)}
	if i := found[0].Index; i != catalog.Whole {
		s.Name, s.Count, s.first = k.SensorName(i), 1, i
	}
	return s, nil
}

// SampleQuality is what a source says of a sample.
type SampleQuality uint8

// Rules ignore a sample that is bad or uncertain. Snapshots keep it, with its flag.
const (
	GoodSample      SampleQuality = 0
	BadSample                     = SampleQuality(sample.Bad)
	UncertainSample               = SampleQuality(sample.Uncertain)
)

// Errors for samples that a Publisher refuses. Their sequence numbers are skipped, so snapshots show the gap,
// but for a repeat of a sensor's last sample. If one may have been a change, its sensor is unknown until its next sample.
var (
	ErrLateSample   = errors.New("the time is not after the last flush and the sensor's last sample")
	ErrFutureSample = errors.New("the time is more than 2 s ahead of the gateway's clock")
	ErrNotFlushed   = errors.New("64 MiB of samples are waiting for a flush")
	ErrUnitChanged  = errors.New("an import has changed the sensor's unit: look it up again")
)

var errPublisherClosed = errors.New("the publisher is closed")

// Add adds one good sample to each sensor of a set.
func (p *Publisher) Add(s SensorSet, at time.Time, values ...float64) error {
	return p.AddWithQuality(s, at, GoodSample, values...)
}

// AddWithQuality adds one sample to each sensor of a set.
func (p *Publisher) AddWithQuality(s SensorSet, at time.Time, quality SampleQuality, values ...float64) error {
	if s.kind == nil || len(values) != s.Count || quality > BadSample|UncertainSample {
		return fmt.Errorf("%q needs %d values and a known quality", s.Name, s.Count)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := sample.At(at)
	if err := p.admit(s, t, t); err != nil {
		for i, v := range values {
			s.sensor(i).refuse(sample.Point{Time: t, Value: v, Quality: sample.Quality(quality)}, 1)
		}
		return err
	}
	for i, v := range values {
		p.pending.addPoint(s.kind, s.first+i, t, v, sample.Quality(quality))
	}
	return nil
}

// AddTable adds evenly spaced rows of good samples, each with a value for every sensor
// of the set. It is the fast way to send many.
func (p *Publisher) AddTable(s SensorSet, start time.Time, step time.Duration, values []float32) error {
	if s.kind == nil || len(values) == 0 || len(values)%s.Count != 0 || step <= 0 {
		return fmt.Errorf("a table of %q needs a step and whole rows of %d values", s.Name, s.Count)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r := sample.Run{First: s.first, Sensors: s.Count, Count: len(values) / s.Count, Start: sample.At(start), Step: sample.Time(step)}
	if err := p.admit(s, r.Start, r.End()); err != nil {
		for i, v := range values[len(values)-s.Count:] {
			s.sensor(i).refuse(sample.Point{Time: r.End(), Value: float64(v)}, uint64(r.Count))
		}
		return err
	}
	p.pending.addTable(s.kind, &r, values)
	return nil
}

// Lose declares that each sensor of a set took n samples that never reached the gateway.
// A report-on-change sensor is then unknown until its next sample.
func (p *Publisher) Lose(s SensorSet, n uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.use()
	for i := range s.Count {
		s.sensor(i).lose(n)
	}
}

func (s SensorSet) sensor(i int) *pendingSensor { return &s.kind.sensors[s.first+i] }

// admit checks rows from one source time to another.
func (p *Publisher) admit(s SensorSet, from, to sample.Time) error {
	s.use()
	err := p.observe(from, to, s.kind.latest(s.first, s.Count), false)
	if err == nil && p.pending.size > maxPending {
		err = ErrNotFlushed
	}
	if s.kind.hasOtherUnit {
		err = ErrUnitChanged
	}
	if err != nil {
		return fmt.Errorf("%s at %s: %w", s.Name, from.UTC().Format(time.RFC3339Nano), err)
	}
	return nil
}

// observe checks source times that should follow after, perhaps with a pause. If they jump because the
// source's clock has stepped, what came before leaves under the old offset.
func (p *Publisher) observe(from, to, after sample.Time, paused bool) error {
	c := &p.clock
	if p.closed {
		return errPublisherClosed
	}
	lateBy := max(after, c.flushed) + 1 - from
	late := lateBy > 0
	if (late || paused || to > c.limit()) && c.stepped(lateBy, to) {
		if c.highest > c.flushed {
			p.flush(c.highest)
		}
		p.pending.forgetTimes()
		c.step()
		late = false
	}
	switch {
	case late, from < c.floor:
		return ErrLateSample
	case to > c.now+batchproto.ClockTolerance:
		return ErrFutureSample
	}
	c.reach(to)
	return nil
}

// Flush sends the samples up to a time, and promises that no more will come from before
// it. Call it about every 100 ms, also with nothing added: that tells the farm that the
// source is alive, and how far it has come.
func (p *Publisher) Flush(through time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := sample.At(through)
	if err := p.observe(t+1, t, 0, false); err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	if t > p.clock.flushed {
		p.flush(t)
	}
	return nil
}

// Resume declares that the source was silent from the last flush until a time. Call it
// before adding the samples that follow. A report-on-change sensor is then unknown until it is reported again.
func (p *Publisher) Resume(at time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := sample.At(at)
	if err := p.observe(t+1, t, 0, true); err != nil {
		return fmt.Errorf("resume: %w", err)
	}
	if p.pending.size > 0 {
		return errors.New("resume: flush the samples that were added first")
	}
	p.clock.flushed, p.clock.silent = t, true
	p.pending.noteSilence()
	return nil
}

func (p *Publisher) flush(through sample.Time) {
	p.followSetBack()
	b, offset := p.clock.seal(min(p.pending.earliest(), through), through)
	if b.Timing == records.Stepped && p.pending.hasSkipped() {
		b.Timing = "" // At a window's end, the leap would excuse the loss.
	}
	b.Runs = p.pending.take(through, offset, b.Span.To)
	p.link.queue.push(b, dating{offset, p.clock.skew})
	p.pending.follow(p.link.sensors.Load(), through, offset)
}

// PublisherStatus is how far a Publisher has come. Its times are farm time.
type PublisherStatus struct {
	Edge                  string    // The edge machine in use, or "".
	Flushed, Acknowledged time.Time // Two disks have everything up to Acknowledged.
	Offset                time.Duration
	BufferedBytes         int
	DroppedBatches        int // Never acknowledged, and given up for lack of room or as refused.
}

// Status reports progress.
func (p *Publisher) Status() PublisherStatus {
	s := p.link.queue.status()
	if addr := p.link.edge.Load(); addr != nil {
		s.Edge = *addr
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.Offset = time.Duration(p.clock.offset)
	return s
}

// Close flushes what was added, and waits until it is all acknowledged or ctx ends.
func (p *Publisher) Close(ctx context.Context) error {
	p.mu.Lock()
	if !p.closed && p.clock.highest > p.clock.flushed {
		p.flush(p.clock.highest)
	}
	p.closed = true
	p.mu.Unlock()
	defer func() {
		p.stop()
		<-p.done
	}()
	for !p.link.queue.drained() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("some samples were not acknowledged: %w", ctx.Err())
		case <-p.done:
			return errPublisherClosed
		case <-time.After(watchEvery):
		}
	}
	return nil
}
