package judge

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

// maxBehind is how many rows and pieces may wait. A panel that is further behind starts afresh.
const maxBehind = 1 << 20

// ErrBehind ends Run when the panel has missed batches. A new one must take over.
var ErrBehind = errors.New("the judges have fallen behind the archive")

// Config is what a Panel works with.
type Config struct {
	Archive *archive.Archive
	// Scope fails only if the archive does.
	Scope   func(*records.Alert) (*assemble.Scope, error)
	Explain assemble.Explain
	Trends  func(farm int) trend.Source
	// Connection returns the number of a farm's latest, as of the batches that have been applied.
	Connection func(farm int) uint64
	// Saving may add to a batch that saves records of these rows.
	Saving func(*archive.Batch, []*index.Row)
	// TakeSnapshot stores a request for a snapshot by hand, unless it is stored.
	TakeSnapshot func(context.Context, records.Alert) error
	CPU          *fair.Queue // One unit for each running piece of work.
	Log          *slog.Logger
}

// Panel is one run of judging. It has a judge for each farm's alerts.
type Panel struct {
	Config
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	source  assemble.Source
	// rounds bounds how many judges work at once. They don't use CPU, whose turns may wait for another machine.
	rounds *fair.Queue

	behind     atomic.Int64
	unrecorded atomic.Int64 // How many jobs have no record.

	mu      sync.Mutex
	running bool
	judges  map[int]*judge
	// readers has, by farm, the judges that have needed its pieces. A list is replaced, never changed.
	readers map[int][]*judge
}

// New returns a panel that takes in batches from now on, and acts once it is Run.
func New(ctx context.Context, c Config) *Panel {
	p := &Panel{
		Config: c, judges: map[int]*judge{}, readers: map[int][]*judge{},
		rounds: fair.NewQueue(fair.Limits{Size: max(1, c.CPU.Size()/2), Spare: 1, Waiting: math.MaxInt32}),
	}
	p.ctx, p.stop = context.WithCancelCause(ctx)
	p.source = index.Source(p.ctx, c.Archive)
	return p
}

// Run judges until the context ends or a judge fails, and returns why.
func (p *Panel) Run() error {
	open, err := index.ByFarm(p.Archive, index.Open)
	for farm, ids := range open {
		p.judgeOf(farm).inherited = ids
	}
	if err := errors.Join(err, p.readCuts()); err != nil {
		p.stop(err)
	}
	p.setRunning(true)
	<-p.ctx.Done()
	p.setRunning(false)
	p.workers.Wait()
	return context.Cause(p.ctx)
}

// setRunning starts the judges or, once they are stopping, keeps more from starting.
func (p *Panel) setRunning(running bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = running
	if !running {
		return
	}
	for _, j := range p.judges {
		p.workers.Go(j.run)
	}
}

func (p *Panel) judgeOf(farm int) *judge {
	p.mu.Lock()
	defer p.mu.Unlock()
	j := p.judges[farm]
	if j == nil {
		j = newJudge(p, farm)
		p.judges[farm] = j
		if p.running {
			p.workers.Go(j.run)
		}
	}
	return j
}

// follow has a judge told of a farm's pieces. One that was stored before is there for it to read.
func (p *Panel) follow(j *judge, farm int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.readers[farm], j) {
		p.readers[farm] = append(slices.Clip(p.readers[farm]), j)
	}
}

func (p *Panel) readersOf(farm int) []*judge {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.readers[farm]
}

// Applied tells the judges of a durable batch. It never blocks.
func (p *Panel) Applied(changes []index.Change, pieces []archive.FarmPiece) {
	rows, arrivals := map[int][]index.Record[index.Row]{}, map[int][]arrival{}
	for _, c := range changes {
		farm := c.After.Value.Alert.Farm
		rows[farm] = append(rows[farm], c.After)
	}
	for i := range pieces {
		// Without the samples, which would be held in memory.
		piece := &pieces[i]
		head := arrival{assemble.Place{Farm: piece.Farm, Group: piece.Piece.Group}, piece.Piece.Span, string(piece.Summary)}
		arrivals[piece.Farm] = append(arrivals[piece.Farm], head)
	}
	for farm, list := range rows {
		j := p.judgeOf(farm)
		j.post(len(list), func() {
			for _, row := range list {
				j.row(row)
			}
		})
	}
	for farm, list := range arrivals {
		for _, j := range p.readersOf(farm) {
			j.post(len(list), func() {
				for _, a := range list {
					j.piece(a)
				}
			})
		}
	}
}

// Skipped tells the panel that it has missed batches.
func (p *Panel) Skipped() { p.stop(ErrBehind) }
