package direct

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// An edge that is no longer placed waits this long for both its successors to settle.
	successorPatience = 30 * sample.Second
	// After a server's stall, the writer has this long to go on before another starts. The farm's doubt of a dead writer reaches
	// a second back from its successor's start, so it then lies within the successor's connection.
	stalledPatience = 1100 * sample.Millisecond
	// A connection that goes on for this long after another has not ended with it.
	outlivedBy = 500 * sample.Millisecond
	// mostDrift is how far a device's clock may move against this edge's before the farm is told.
	mostDrift = 200 * sample.Millisecond
)

// reader decides what this edge writes of one device's messages.
type reader struct {
	// Device, digest and earlier change only with both its own mutex and that of all held.
	*Device
	all         *Readers
	digest      uint32
	earlier     editions
	every       Set
	names       [][]byte
	isPeriodic  []bool
	memos       []field.Memo // Of the names.
	hasChanges  bool         // Some sensor reports on change.
	mayBeSteady bool         // Some sensor may get made samples.
	line        *connection
	hangUp      context.CancelFunc
	place       *ingest.Place
	// isPast says that it holds only an earlier process's messages, and has no connection.
	isPast bool

	held      []*held
	latest    []latest    // Among the messages that are no longer held.
	heard     sample.Time // When the last message came.
	completed sample.Time // When the last came that was no part.
	ended     sample.Time // When the last connection to have ended was last heard.
	liveFrom  sample.Time // When messages last began to come, or went on after a pause that was not this edge's doing.
	resumed   sample.Time // The same, after any pause.
	away      sample.Span // The last time of over slack in which none was read.
	lostUntil sample.Time // When the last message with a loss was read.
	wrote     sample.Time // When a write was last handed to the farm.
	filled    sample.Time // When it last wrote whole messages that no edge had kept in time.
	placedAt  sample.Time // When this edge was last seen to be the owner or the standby.
	// tookOver is the time of the last takeover's newest message, and lag is that one's. epoch is the farm's view then.
	tookOver, lag sample.Time
	epoch         uint64
	relook        relook
	regrets       regrets
	hasVouched    bool // On this connection.
	standsIn      bool // It has had to copy, and has heard no writer since.
	// lastChange has the latest time among each sensor's changes since it was vouched for, or zero until it is.
	lastChange []sample.Time
	disputes   []dispute   // By sensor.
	elsewhere  []elsewhere // The same.
	made       []lastMade  // The same.
	// owed has the sensors whose last change it wrote while another edge may have been the writer. That one may never see them change back.
	owed map[int32]bool

	// version is that of the last catalogue to have its device as it is.
	version atomic.Uint32
	kinds   []catalog.Kind // That catalogue's.
	// outdatedAt is when an import first asked for another connection, or zero. isDropped says that one has left it nothing to read.
	outdatedAt sample.Time
	isDropped  bool
	// attended is the time up to which it has seen to the messages that were read.
	attended atomic.Int64
	// isAtGate says that it waits for the farm to take a backlog.
	isAtGate atomic.Bool

	mu sync.Mutex
	// share has the sensors that it writes as they come: all if it is writing, and else those that the writer does not read.
	share Set
	// whole says that the farm has been given all that is held of those, so that the next message can just be added.
	writing, whole bool
	parts          *parts // Of the span that is coming, or nil.
	awaitsWhole    bool   // The last takeover was at a part, and has vouched for nothing.
	takeovers      int    // Those that have begun, and whose writes have yet to end.
	// These are as in a Status. Only run changes vouched and unread.
	read, kept, watched                         sample.Spans
	unread                                      Set
	vouched, unsettled, through, taken, secured sample.Time
}

func newReader(ctx context.Context, all *Readers, d *Device) *reader {
	r := &reader{all: all, place: all.Inputs.Gate.NewPlace(), latest: make([]latest, len(d.Sensors)), placedAt: sample.Now(), owed: map[int32]bool{}}
	r.setDevice(d)
	r.lastChange, r.disputes, r.elsewhere = make([]sample.Time, len(d.Sensors)), make([]dispute, len(d.Sensors)), make([]elsewhere, len(d.Sensors))
	r.made = make([]lastMade, len(d.Sensors))
	r.line = &connection{inbox: make(chan *received, 16), taken: make(chan struct{}, 1), rooms: make(chan []Reading, 8), heard: sample.Now(), log: all.Inputs.Log.With("turbine", d.Turbine, "address", d.Address.String())}
	r.attended.Store(int64(sample.Now()))
	r.line.load, r.line.hasClock = &all.load, d.Protocol == catalog.OPCUA
	r.line.isClockFarOff = all.IsClockFarOff
	r.line.fitting.Store(newFitting(d, change{}))
	r.line.record = func(m *received) {
		m.catalog = r.version.Load()
		m.refit(r.line.fitting.Load())
		m.stream = m.fitting.spooled
		m.number = all.spool.Add(m.stream, m.spooled(), m.Logged)
	}
	var known uint64
	r.line.epoch = func() uint64 {
		if epoch := all.epoch.Load(); r.version.Load() == uint32(all.Table().Catalog.Version) && r.line.ctx.Err() == nil {
			known = epoch
		}
		return known
	}
	r.line.ctx, r.hangUp = context.WithCancel(ctx)
	return r
}

func (r *reader) setDevice(d *Device) {
	r.Device, r.digest, r.every = d, d.digest(), SetOf(len(d.Sensors), func(int) bool { return true })
	r.names, r.isPeriodic, r.memos = nil, nil, make([]field.Memo, len(d.Sensors))
	for _, s := range d.Sensors {
		r.names, r.isPeriodic = append(r.names, []byte(s.Name)), append(r.isPeriodic, !s.OnChange)
	}
	r.hasChanges = slices.Contains(r.isPeriodic, false)
	r.mayBeSteady = slices.ContainsFunc(d.Sensors, func(s Sensor) bool { return s.MayBeSteady })
}

func (r *reader) status() Status {
	s := r.line.status(sample.Now())
	r.mu.Lock()
	defer r.mu.Unlock()
	s.Writing, s.Vouched, s.Unsettled, s.Digest = r.writing && s.Live, r.vouched, r.unsettled, r.digest
	s.Read, s.Kept, s.Unread, s.Through = slices.Clone(r.read), slices.Clone(r.kept), []byte(r.unread), r.through
	s.Vouching = r.hasChanges && r.share != "" && (!r.whole || r.awaitsWhole || r.takeovers > 0)
	s.Behind = s.Behind || s.Live && r.isAtGate.Load()
	s.Watched, s.Taken, s.Secured, s.UnreadBefore = slices.Clone(r.watched), r.taken, r.secured, r.earlier.unreadBefore(r.unread)
	return s
}

// isInUse reports whether it is writing some sensors as they come.
func (r *reader) isInUse() bool {
	isLive := r.line.status(sample.Now()).Live
	r.mu.Lock()
	defer r.mu.Unlock()
	return isLive && r.share != ""
}

// run returns when the connection has been hung up, and either nothing is held or ctx has ended.
func (r *reader) run(ctx context.Context) {
	defer r.hangUp()
	r.all.load.readers.Add(1)
	defer r.all.load.readers.Add(-1)
	defer func() { r.line.hold(-r.line.held.Load()) }()
	looks := time.NewTicker(100 * time.Millisecond)
	defer looks.Stop()
	for inbox := r.line.inbox; inbox != nil || len(r.held) > 0 && ctx.Err() == nil; {
		select {
		case m, isOpen := <-inbox:
			if isOpen {
				r.line.noteTaken(m)
			}
			switch {
			case !isOpen:
				inbox = nil
			case ctx.Err() != nil:
			case m.isEnd:
				r.end(ctx, m.at)
			default:
				r.take(ctx, &held{received: m})
			}
		case <-looks.C:
			r.tick(ctx)
		}
	}
}

func (r *reader) tick(ctx context.Context) {
	r.followImport(ctx)
	now := sample.Now()
	v := r.rivals(now)
	r.line.noteOthers(v.higher.Live || v.lower.Live, now)
	attended := now
	if len(r.line.inbox) > 0 {
		attended = r.heard
	}
	if r.isDropped { // A new connection reports each value, and its edges don't speak for these sensors.
		r.held = slices.DeleteFunc(r.held, func(m *held) bool { return m.Lacks == NotConnected })
	}
	r.look(ctx, &v, now)
	r.attended.Store(int64(max(attended, min(now, sample.Time(r.attended.Load())))))
	r.leaveIfReplaced(&v, now)
}

// take holds a message, and writes it if that falls to this edge.
func (r *reader) take(ctx context.Context, m *held) {
	if r.followImport(ctx); r.isDropped {
		m.Readings, m.Confirms, m.Pauses = nil, false, nil
		r.held = append(r.held, m)
		return
	}
	if m.refit(r.line.fitting.Load()); r.heard == 0 {
		r.noteNoReader(m)
	}
	r.loseVouched(m)
	v := r.awaitRivals(ctx, m)
	r.noteUnread(m, &v)
	r.noteMade(ctx, m)
	if m.read-r.heard > patience(m.Pace) {
		r.resumed = m.at
	}
	wasLive := m.read-r.heard <= patience(m.Pace) || m.isUnbroken
	isFresh := sample.Now()-m.at <= patience(m.Pace) || m.isUnbroken && r.all.load.grace(m.at) > 0
	if r.held, r.heard = append(r.held, m), m.at; !m.IsPart {
		r.completed = m.at
	}
	if !wasLive {
		r.liveFrom = m.at
	}

	r.mu.Lock()
	r.noteParts(m)
	r.standsIn = r.standsIn && wasLive && !r.writing && !v.haveWriter()
	goesOn := r.writing && wasLive && !v.shouldStop()
	mustWait := !r.writing && v.hasStalled && m.at-r.resumed < stalledPatience
	mustWait = mustWait || v.isUnsure && m.at-r.liveFrom < freshFor                 // This edge may only just have woken.
	isLeftToIt := v.isUnsure && !v.haveWriter() && r.filled > m.at-patience(m.Pace) // The others are too busy to say that they have stopped.
	starts := isFresh && !mustWait && (isLeftToIt || v.mayStart(r.writing || m.at-m.connected >= settlesAfter))
	share := r.every
	if r.writing = goesOn || starts; !r.writing {
		share = r.standbyShare(&v, isFresh && !mustWait).minus(m.Unread)
	}
	r.share, r.whole = share, r.whole && wasLive && r.writing == goesOn && share == r.share && !r.mustVouch(m, &v)
	whole := r.whole
	r.mu.Unlock()

	if share != "" {
		if whole {
			r.writeNext(ctx, m, &v)
		} else {
			r.takeOver(ctx, &v)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteWatched(m)
	r.read, r.through, r.taken = r.with(r.read, m), m.completes(), r.completed
}

// standbyShare is for one that is not writing. If it has had to copy while it hears no writer, that may have ended, and the values with it.
// So they go by this connection, which may end too before it knows.
func (r *reader) standbyShare(v *rivals, isUpToDate bool) Set {
	if r.standsIn && (isUpToDate || r.share != "") {
		return SetOf(len(r.Sensors), func(i int) bool { return !r.isPeriodic[i] })
	}
	return v.leftOver()
}

// mustVouch is for one that has a share. The values go by the connection that vouched last, and are in doubt from its end, so that must be this one.
func (r *reader) mustVouch(m *held, v *rivals) bool {
	// An edge that the farm has dropped may have vouched unheard.
	isOutdone := r.writing && (v.vouched >= r.tookOver || v.lower.Writing) || v.unsettled >= r.tookOver || m.epoch != r.epoch || m.regains
	// Before this, a takeover could void no other connection's doubt.
	ofAge := m.connected + series.AliveGap
	hasDrifted := max(m.lag-r.lag, r.lag-m.lag) > mostDrift && m.lag <= lastvalue.MostLag
	// One that is out of touch takes over again with the next view.
	mustRelook := r.relook.isDue(m.read) && r.all.Inputs.Sink.Healthy()
	return r.hasChanges && !m.IsPart && (r.awaitsWhole || isOutdone || hasDrifted || mustRelook || r.tookOver <= ofAge && ofAge < m.at)
}

// end is for a connection that was last heard at some time.
func (r *reader) end(ctx context.Context, heard sample.Time) {
	r.mu.Lock()
	r.writing, r.whole, r.share, r.parts = false, false, "", nil
	r.loseUnkept()
	if len(r.owed) > 0 {
		r.unsettled = sample.Now()
	}
	r.mu.Unlock()
	if r.hasVouched {
		// The last message's changes came to the farm after they were heard.
		times := slices.Compact([]sample.Time{min(r.completed, heard), heard, max(heard, r.wrote)})
		r.regretDoubts(times)
		r.doubt(ctx, r.vouched, r.unread, times...)
	}
	if r.hasVouched, r.standsIn, r.ended = false, false, heard; r.outdatedAt != 0 {
		r.hangUp()
	}
}

// leaveIfReplaced ends the connection of an edge that is no longer placed, or an outdated one, once others do its work.
func (r *reader) leaveIfReplaced(v *rivals, now sample.Time) {
	vouchedLast := r.hasVouched && (r.vouched >= v.vouched || v.higher.Vouching) // Some values would end with it.
	if r.outdatedAt != 0 && r.isInTheWay(v, now) {
		r.hangUp()
	} else if v.isPlaced {
		r.placedAt = now
	} else if v.allSettled && v.higher.Writing && r.share == "" && !vouchedLast && r.regrets.list == nil || !r.status().Writing && now-r.placedAt > successorPatience {
		r.hangUp()
	}
}
