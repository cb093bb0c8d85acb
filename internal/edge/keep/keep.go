package keep

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
)

// ErrNotPlaced says that the farm has no place for a turbine's samples yet.
var ErrNotPlaced = errors.New("the farm has not yet placed this turbine")

// Options configure a Keeper.
type Options struct {
	Self string
	Boot uint64
	Mesh *mesh.Mesh
	// Cores is how many processors the edge has.
	Cores int
	// Scheduler may be nil.
	Scheduler *sched.Scheduler
	// Arrived is given each entry that is logged here, after it has become readable. It must be quick.
	// One turbine's come in turn, and several turbines' at once.
	Arrived func(e *log.Entry)
	// Listed returns once the ledger lists all that has so far come late here of some turbines, or of all if nil.
	// It returns the ledger's index of that.
	Listed func(ctx context.Context, turbines []int) (lateAt uint64, err error)
	// Read calls a function with the ledger's state.
	Read func(func(*state.State))
	// Commit returns once the ledger has applied a command here.
	Commit func(context.Context, state.Command) error
	// Pin returns once the log has been told of all that the ledger wanted kept at the time of the call.
	Pin func(context.Context) error
}

// Keeper is one edge's part in keeping entries. It is safe for concurrent use.
type Keeper struct {
	Options
	log    *log.Log
	table  atomic.Pointer[route.Table]
	number atomic.Uint64 // Of the last entry that it made.
	moved  chan struct{}
	placed chan struct{} // Closed once it has a table.
	// leaving wakes the handover.
	leaving chan struct{}
	// openedAt is the log's last stamp from before this process.
	openedAt log.Stamp
	// checked says that this process knows whether its disk is an old one.
	checked atomic.Bool
	// syncIsDue says that one follows the next step.
	syncIsDue atomic.Bool

	secure *mesh.Method[secureRequest, uint64]
	read   *mesh.Method[readRequest, readReply]
	tally  *mesh.Method[tallyRequest, tally]
	ask    *mesh.Method[[]byte, log.Holding]
	prove  *mesh.Method[[]byte, log.Holding]
	give   *mesh.Method[[]byte, struct{}]
	divert *mesh.Method[laneRequest, [][]byte]
	bypass *mesh.Method[bypassRequest, struct{}]

	// arriving is held for reading from an entry's append until Arrived has returned, and so is its turbine's one of inTurn.
	arriving sync.RWMutex
	inTurn   [256]sync.Mutex
	twins    twins
	backlogs backlogs

	mu         sync.Mutex
	lastTicket uint64
	tickets    map[uint64]*ticket
	resending  resending
	unsynced   []*held              // In the order of logging.
	unsettled  map[int]*unsettled   // By turbine.
	holding    map[sender]bool      // Who waits for those.
	urgent     map[string]log.Stamp // By edge: acknowledgements up to here go at once.
	unkept     map[int]time.Time    // By turbine: when its last entry for a source stage here failed to get onto two disks.
	streaks    map[int]streak       // By turbine.
	eagerness  map[int]eagerness    // By turbine.
	nextSync   chan struct{}        // If not nil, it is closed after the next sync.
	repeats    repeats
	audit      audit
	spares     spares
	count      count
	adopted    adopted
}

// New registers a keeper with its mesh. The log must call Synced.
func New(opts Options, l *log.Log) *Keeper {
	k := &Keeper{
		Options: opts, log: l, streaks: map[int]streak{}, eagerness: map[int]eagerness{}, leaving: make(chan struct{}, 1),
		placed: make(chan struct{}), moved: make(chan struct{}, 1), tickets: map[uint64]*ticket{}, holding: map[sender]bool{}, urgent: map[string]log.Stamp{},
	}
	k.unsettled, k.unkept, k.repeats, k.resending = map[int]*unsettled{}, map[int]time.Time{}, newRepeats(), newResending()
	k.twins.byTurbine = map[int]*firsts{}
	k.lastTicket = opts.Boot // An acknowledgement for an earlier process matches nothing.
	k.openedAt = l.Last()
	k.Mesh.Handle(mesh.KeepOffer, k.receiveOffer)
	k.Mesh.Handle(mesh.KeepCopy, k.receiveCopy)
	k.Mesh.Handle(mesh.KeepAck, k.receiveAck)
	k.Mesh.Handle(mesh.KeepHurry, k.receiveHurry)
	k.Mesh.Handle(mesh.KeepRemind, k.receiveReminder)
	k.Mesh.Handle(mesh.KeepUnknown, k.receiveUnknown)
	k.secure = mesh.NewMethod(k.Mesh, mesh.KeepSecure, k.answerSecure)
	k.read = mesh.NewMethod(k.Mesh, mesh.KeepRead, k.answerRead).OnlyWhileAsked()
	k.tally = mesh.NewMethod(k.Mesh, mesh.KeepTally, k.answerTally)
	k.ask = mesh.NewMethod(k.Mesh, mesh.KeepAsk, k.answerAsk)
	k.prove = mesh.NewMethod(k.Mesh, mesh.KeepProve, k.answerProve)
	k.give = mesh.NewMethod(k.Mesh, mesh.KeepGive, k.answerGive)
	k.divert = mesh.NewMethod(k.Mesh, mesh.KeepDivert, k.answerDivert)
	k.bypass = mesh.NewMethod(k.Mesh, mesh.KeepBypass, k.answerBypass)
	return k
}

// SetTable changes the routing.
func (k *Keeper) SetTable(t *route.Table) {
	if k.table.Swap(t) == nil {
		close(k.placed)
	}
	chans.Signal(k.moved)
}

// Run does the keeper's timed work until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { k.runCensus(ctx) })
	work.Go(func() { k.runHandover(ctx) })
	beats := chans.Every(ctx, mesh.Beat)
	for {
		select {
		case <-ctx.Done():
			return
		case <-beats:
		case <-k.moved:
		}
		k.offerSpares(ctx)
		k.resend()
		k.Mesh.SetLone(k.hasLone())
	}
}
