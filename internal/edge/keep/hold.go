package keep

import (
	"container/list"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// sender is who waits for an entry's acknowledgement.
type sender struct {
	edge   string
	ticket uint64
}

// origin is where a copy was first logged.
type origin struct {
	edge     string
	stamp    log.Stamp
	placedAt uint64
}

// held is an entry in this edge's log, until it is safe and the audit has passed it.
type held struct {
	stamp    log.Stamp
	placedAt uint64 // Of the table under which it was logged.
	turbine  int
	kinds    sample.Kinds
	span     sample.Span
	isField  bool
	pace     mesh.Pace
	patience patience
	arrived  sample.Time
	content  content

	from    sender
	origin  origin // This edge itself, unless the entry came as a copy.
	primary bool   // A source stage on this edge took it.
	copied  bool   // Another disk has it.
	safe    bool
	// abandoned says that no second disk was found for it.
	abandoned bool
	synced    bool
	// isBeingFed says that it went to its disks before its source stage had it. It is not safe before that has.
	isBeingFed bool
	standby    string // Where its copy was last sent.

	// number and place are its own among the unsettled. settled, if not nil, is closed when it leaves those.
	number  uint64
	place   *list.Element
	settled chan struct{}
	// followers are twins' entries that repeat some of it. One of those is not logged, and awaits so many others.
	followers []*held
	awaits    int
}

// answer is a call to make, or else an acknowledgement to send, once k.mu is free.
type answer struct {
	call func()
	to   sender
	pace mesh.Pace
}

func (k *Keeper) receiveOffer(from string, body []byte) {
	if len(body) < 8 {
		return
	}
	e, rest, err := log.Parse(body[8:])
	if err == nil && len(rest) == 1 {
		e.Twin = rest[0]&twinBit != 0
		k.hold(&e, sender{edge: from, ticket: le.Uint64(body)}, nil, patience(rest[0]&^twinBit))
	}
}

func (k *Keeper) receiveCopy(from string, body []byte) {
	if e, first, p, ok := parseCopy(from, body); ok {
		k.hold(&e, sender{edge: from, ticket: le.Uint64(body)}, &first, p)
	}
}

func parseCopy(from string, body []byte) (e log.Entry, first origin, p patience, ok bool) {
	if len(body) < 24 {
		return e, first, p, false
	}
	e, rest, err := log.Parse(body[24:])
	if err != nil || len(rest) != 1 {
		return e, first, p, false
	}
	return e, origin{edge: from, stamp: log.Stamp(le.Uint64(body[8:])), placedAt: le.Uint64(body[16:])}, patience(rest[0] &^ twinBit), true
}

// hold logs an entry. Unless it is a copy, one is sent on. If the log can't take it, its sender tries again.
// Of a copy, it reports whether the log has taken it.
func (k *Keeper) hold(e *log.Entry, from sender, copyOf *origin, p patience) bool {
	table := k.table.Load()
	k.mu.Lock()
	repeat, pace := k.holding[from], k.paceOf(e, p)
	k.mu.Unlock()
	if table == nil || repeat {
		return false
	}
	lane := laneID{e.Turbine, laneOf(table, e).Kinds}
	gains := k.backlogs.gains(lane, e)
	mayWait, needsProcessor := k.backlogs.mayWaitBehind(lane, e, p, gains)
	if gains || needsProcessor {
		k.Scheduler.Reserve(lane)
	}
	if mayWait {
		pace = mesh.Now
	}
	if e.Flags&log.Carry != 0 && from.edge != k.Self && !isFromPrimary(laneOf(table, e), copyOf) {
		e.Belated = true
	}
	h := &held{
		placedAt: table.PlacedAt, turbine: e.Turbine, kinds: e.Kinds, span: reach(e), isField: e.Form == log.Field, content: contentOf(e),
		pace: pace, patience: p, arrived: e.Arrived, from: from, primary: laneOf(table, e).Primary == k.Self,
		copied: copyOf != nil || len(table.View.Edges) == 1,
	}
	if len(table.View.Edges) == 1 {
		defer k.recountIfGrown(table)
	}
	if e.Twin && (h.primary || laneOf(table, e).Standby == k.Self) {
		k.holdTwin(e, h)
		return false
	}
	return k.logAndCopy(e, h, copyOf)
}

// logAndCopy reports whether the log has the entry.
func (k *Keeper) logAndCopy(e *log.Entry, h *held, copyOf *origin) bool {
	needsCopy := !h.copied
	if k.takeRepeat(h, e.Data) {
		k.syncAndCopy(e, h, needsCopy)
		return true
	}
	// A gateway waits for this one, so its disks work while its source stage does. Any other is likely to be live, and rules go first.
	goesAhead := needsCopy && h.pace == mesh.Now
	h.isBeingFed = goesAhead
	switch {
	case !k.logAndFeed(e, h, copyOf):
		return false
	case goesAhead:
		k.noteFed(h)
	default:
		k.syncAndCopy(e, h, needsCopy)
	}
	return true
}

func (k *Keeper) noteFed(h *held) {
	k.mu.Lock()
	h.isBeingFed = false
	answers := k.settle(h, nil)
	k.mu.Unlock()
	k.answer(answers)
}

// syncAndCopy takes an entry that is in the log, and is listed as waiting for its disks.
func (k *Keeper) syncAndCopy(e *log.Entry, h *held, needsCopy bool) {
	stamp := h.stamp
	if needsCopy {
		k.issue(&ticket{entry: *e, held: h, patience: h.patience})
	}
	if k.log.Synced() >= stamp {
		k.Synced(stamp) // The sync came before the entry was listed.
	} else {
		k.sync(h.pace)
	}
}

// isFromPrimary reports whether an entry is a copy from an edge that has been its lane's primary since it logged that.
func isFromPrimary(lane route.Lane, copyOf *origin) bool {
	return copyOf != nil && copyOf.edge == lane.Primary && copyOf.placedAt >= lane.Since
}

// takeRepeat reports whether the log has an entry already. It then only has to be made safe.
func (k *Keeper) takeRepeat(h *held, data []byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	h.stamp = k.repeats.find(h.content, data)
	if h.stamp == 0 {
		return false
	}
	k.enter(h)
	return true
}

// enter lists an entry as waiting for its disks. The caller holds k.mu.
func (k *Keeper) enter(h *held) {
	if k.unsettled[h.turbine] == nil {
		k.unsettled[h.turbine] = new(unsettled)
	}
	k.unsettled[h.turbine].add(h)
	k.unsynced, k.holding[h.from] = append(k.unsynced, h), true
}

// logAndFeed reports whether the log has taken an entry. The source stage gets it either way, so alerting goes on without a disk.
func (k *Keeper) logAndFeed(e *log.Entry, h *held, copyOf *origin) bool {
	turn := &k.inTurn[e.Turbine%len(k.inTurn)]
	turn.Lock()
	defer turn.Unlock()
	k.arriving.RLock()
	defer k.arriving.RUnlock()
	defer k.Arrived(e)
	goesAhead := h.isBeingFed
	if !k.logAndList(e, h, copyOf) {
		return false
	}
	if goesAhead {
		k.issue(&ticket{entry: *e, held: h, patience: h.patience})
		k.log.Hurry()
	}
	return true
}

func (k *Keeper) logAndList(e *log.Entry, h *held, copyOf *origin) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	stamp, err := k.log.Append(*e) // Under k.mu, so that entries are listed in the order of their stamps.
	if err != nil {
		k.noteOutcome(h)
		return false
	}
	h.stamp = stamp
	h.origin = origin{edge: k.Self, stamp: stamp, placedAt: h.placedAt}
	if copyOf != nil && !h.primary {
		h.origin = *copyOf
	}
	k.enter(h)
	k.repeats.add(h.content, e.Data, stamp)
	k.audit.add(h)
	return true
}

// reach is the span in which an entry can change what a rule sees.
func reach(e *log.Entry) sample.Span {
	span := e.Span
	span.To += series.NudgeRoom // Its last sample is served a little later if another has the same time.
	if e.Flags&log.Changes != 0 {
		span.To = max(span.To, e.Arrived)
	}
	return span
}

// Synced takes the log's word that it has synced.
func (k *Keeper) Synced(log.Stamp) {
	k.mu.Lock()
	var answers []answer
	for synced := k.log.Synced(); len(k.unsynced) > 0 && k.unsynced[0].stamp <= synced; k.unsynced = k.unsynced[1:] {
		k.unsynced[0].synced = true
		answers = k.settle(k.unsynced[0], answers)
	}
	if k.nextSync != nil {
		close(k.nextSync)
		k.nextSync = nil
	}
	k.mu.Unlock()
	k.answer(answers)
}

// settle adds the answers for an entry, the first time that it is safe or given up. The caller holds k.mu.
func (k *Keeper) settle(h *held, answers []answer) []answer {
	if !h.synced || h.isBeingFed || !h.copied && !h.abandoned || h.place == nil {
		return answers
	}
	h.safe = h.copied
	k.noteOutcome(h)
	delete(k.holding, h.from)
	answers = k.unsettled[h.turbine].remove(h, answers)
	if h.settled != nil {
		close(h.settled)
	}
	if answers = k.settleFollowers(h, answers); !h.safe {
		return answers
	}
	delete(k.repeats.logged, h.content)
	return k.acknowledge(h, answers)
}

// acknowledge adds the answer for an entry's sender, if it has one. The caller holds k.mu.
func (k *Keeper) acknowledge(h *held, answers []answer) []answer {
	switch h.from.edge {
	case "":
		return answers
	case k.Self:
		return k.acknowledged(h.from.ticket, answers)
	}
	return append(answers, answer{to: h.from, pace: k.answerPace(h)})
}

func (k *Keeper) answer(answers []answer) {
	for _, a := range answers {
		if a.call != nil {
			a.call()
			continue
		}
		k.Mesh.Send(a.to.edge, mesh.KeepAck, a.pace, func(dst []byte) []byte { return le.AppendUint64(dst, a.to.ticket) })
	}
}

// receiveHurry syncs the copies that an edge has sent so far.
func (k *Keeper) receiveHurry(from string, _ []byte) {
	k.mu.Lock()
	k.urgent[from] = k.log.Last()
	k.mu.Unlock()
	k.log.Hurry()
	k.Mesh.Send(from, mesh.KeepAck, mesh.Now, func(dst []byte) []byte { return dst }) // Those that wait for the beat go with it.
}
