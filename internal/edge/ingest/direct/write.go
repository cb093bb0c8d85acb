package direct

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// gateway is the name under which every edge writes, so that the farm takes them all for one source.
const gateway = "edge machines"

// batch gives a device's readings to the farm, in as many writes as they need.
type batch struct {
	*reader
	ctx   context.Context
	place *ingest.Place
	write *field.Write
	part  *field.Part
	waits []func() error
	err   error
	// session and catalog are those of its samples.
	session uint16
	catalog uint32
	// lead is by how many views those rank above their messages' own.
	lead int
	// opensView says that it is this edge's first takeover in the farm's view. After a restart of the farm, every value must be reported again.
	opensView bool
	// came, unless zero, is when this edge got the readings of its next write.
	came sample.Time
	// confirms is that of the message which its next write is of.
	confirms bool
	// bornLag is the lag for its next birth.
	bornLag sample.Time
	// sinceTurn counts the readings since its last turn at the gate, and one more for each write.
	sinceTurn int
	// unsettles is for Status.Unsettled, and isTakeover for Status.Vouching.
	unsettles, isTakeover bool
	usual                 field.Reading // It is kept for addSample.
}

// newBatch takes the newest message that it will have.
func (r *reader) newBatch(ctx context.Context, m *held) *batch {
	b := &batch{reader: r, ctx: ctx, place: r.place, came: m.read, confirms: m.Confirms, lead: r.lead(), catalog: r.version.Load()}
	b.session = b.sessionIn(m.epoch)
	b.checkClock(m)
	return b
}

// sessionIn is this edge's own, and is higher in a later view. So where two edges have written one value, the sample that stands is
// nearly always the one that the farm has judged already. The other way round costs only judging it again.
// An outdated reader has another, or its samples among its successor's would look like a clock's step back.
func (b *batch) sessionIn(epoch uint64) uint16 {
	const each, views = series.SessionsInAView, 1023
	table := b.all.Table()
	own := max(0, slices.Index(table.Edges(), table.Self))
	if b.outdatedAt != 0 || b.isDropped {
		own += each / 2
	}
	return uint16(1 + min(max(int(epoch%views)+b.lead, 0), views-1)*each + own%each)
}

// hasRoom begins a write if need be, and reports whether that could be done.
func (b *batch) hasRoom() bool {
	if b.write != nil && b.write.Len() >= field.HalfFull {
		b.flush()
	}
	if b.write == nil && b.err == nil {
		in := b.all.Inputs
		who := trust.Identity{Role: trust.Gateway, Farm: in.Farm, Name: gateway, Turbines: []int{b.Turbine}}
		var place *ingest.Place
		if b.sinceTurn == 0 || b.sinceTurn >= field.HalfFull {
			place, b.sinceTurn = b.place, 0
		}
		b.isAtGate.Store(true)
		b.write, b.err = field.InTurn(b.ctx, place, func() (*field.Write, error) { return in.NewWrite(b.Protocol, who) })
		if b.isAtGate.Store(false); b.err == nil {
			b.write.HeldSince(cmp.Or(b.came, b.write.Arrived))
			b.write.Unawaited = true
			if b.part = b.write.Turbine(0, nil); b.part != nil {
				b.part.ReadBy(b.catalog)
			}
		}
	}
	return b.part != nil
}

func (b *batch) flush() {
	if b.part != nil && b.Protocol == catalog.Modbus {
		b.part.MarkPolled()
	}
	if b.part != nil && !b.confirms {
		b.part.MarkNoSign()
	}
	if b.write != nil {
		b.sinceTurn += 1 + b.write.Len()
		b.waits, b.write, b.part = append(b.waits, b.write.Start(b.ctx)), nil, nil
	}
}

// start is field.Write.Start.
func (b *batch) start() (wait func() error) {
	b.flush()
	return func() error {
		for _, wait := range b.waits {
			b.err = errors.Join(b.err, wait())
		}
		b.waits = nil // Its messages may outlast it.
		return b.err
	}
}

// add takes, for a birth or a doubt, when the connection vouched.
func (b *batch) add(r Reading, mode field.Mode, born sample.Time) {
	switch {
	case r.isLast: // None of this reader's changes arrives later.
		mode, r.Time = field.Doubt, b.came
	case r.Lost:
		mode = field.LostAfter
	case r.Initial && !b.Sensors[r.Sensor].OnChange:
		mode = field.Birth
	}
	switch {
	case !b.hasRoom():
	case mode == field.LostAfter && b.mayRegret():
		b.addLoss(r)
	default:
		b.write.Add(0, b.part, b.names[r.Sensor], field.Reading{Time: r.Time, Value: r.Value, Quality: r.Quality, Mode: mode, Born: born, Lag: b.bornLag, Status: r.Status, Age: r.Age, Session: b.session})
	}
}

// addSample is add for a periodic sensor, and quicker.
func (b *batch) addSample(r *Reading) {
	if r.Lost || r.Initial {
		b.add(*r, field.Live, 0)
	} else if b.part != nil && b.write.Len() < field.HalfFull || b.hasRoom() {
		usual := &b.usual
		usual.Time, usual.Value, usual.Quality, usual.Status, usual.Age, usual.Session = r.Time, r.Value, r.Quality, r.Status, r.Age, b.session
		b.write.AddAgain(0, b.part, b.names[r.Sensor], &b.memos[r.Sensor], usual)
	}
}

// confirm says that the device was alive throughout a message, unless its samples show that.
func (b *batch) confirm(m *held) {
	isSign := func(r Reading) bool {
		s := &b.Sensors[r.Sensor]
		return !s.OnChange && s.Period <= sample.Second && !r.Lost
	}
	isShown := m.Span.Len() <= sample.Second && slices.ContainsFunc(m.Readings, isSign)
	if b.hasChanges && m.Confirms && !isShown && b.hasRoom() {
		b.write.Alive(b.part, m.Span, m.at)
	}
	b.addPauses(m)
}

// writeNext writes the share of a message that follows the last one written.
func (r *reader) writeNext(ctx context.Context, m *held, v *rivals) {
	b := r.newBatch(ctx, m)
	for i := range m.Readings {
		if !r.writing && !r.share.Has(int(m.Readings[i].Sensor)) {
			continue
		}
		if one := &m.Readings[i]; !one.Lost && r.isPeriodic[one.Sensor] {
			b.addSample(one)
			continue
		}
		reading := m.Readings[i]
		switch last := &r.lastChange[reading.Sensor]; {
		case reading.Lost:
			if *last = 0; !m.isLossExcused(v, reading, m.Span.Hull(sample.Span{From: reading.Time, To: m.Span.To})) {
				b.add(reading, field.Live, 0)
			}
		case *last == 0:
			b.vouch(reading, m)
		case reading.Time < *last: // Only then does its arrival count. Where two edges write, theirs cross.
			b.add(reading, field.Live, 0)
		default:
			*last = reading.Time
			b.add(reading, field.InOrder, 0)
		}
	}
	if r.writing {
		b.loseUnread(m, v, false)
	}
	b.confirm(m)
	r.await([]*held{m}, r.share, b)
}

// fill writes what the farm lacks of a range of the held messages.
func (r *reader) fill(ctx context.Context, from, to int) {
	defer r.roomToCompare(ctx, from, to)()
	messages := r.held[from:to]
	b, compared := r.newBatch(ctx, r.held[to-1]), r.compare(ctx, from, to, r.every.Has, false)
	b.addUnvouched(messages, compared)
	b.addPeriodic(messages, compared)
	r.await(messages, r.every, b)
}

// copy is fill for a range of the held messages that another edge may yet write. They stay held.
func (r *reader) copy(ctx context.Context, from, to int, v *rivals) {
	defer r.roomToCompare(ctx, from, to)()
	messages, isRead := r.held[from:to], make([]bool, len(r.Sensors))
	for _, m := range messages {
		for _, reading := range m.Readings {
			isRead[reading.Sensor] = true
		}
	}
	b, compared := r.newBatch(ctx, r.held[to-1]), r.compare(ctx, from, to, func(sensor int) bool { return isRead[sensor] }, false)
	for i, c := range compared {
		// Another connection may yet show that a first value is no change. It may make up for a loss, and else tells of its own.
		mayWait := func(r Reading) bool { return r.message < 0 || r.Initial && c.restates || r.Lost && v.areConnected() }
		compared[i].lacking = slices.DeleteFunc(c.lacking, mayWait)
	}
	b.addUnvouched(messages, compared)
	b.addPeriodic(messages, compared)
	for _, m := range messages {
		m.offered = true
	}
	r.await(messages, "", b)
}

// addUnvouched adds the changes that the farm lacks of some messages.
func (b *batch) addUnvouched(messages []*held, compared []comparison) {
	for i, c := range compared {
		if b.isPeriodic[i] {
			continue
		}
		for _, reading := range c.lacking {
			b.add(reading, field.InOrder, 0)
			b.owed[reading.Sensor], b.unsettles = true, b.unsettles || reading.Lost || messages[0].connected <= b.ended
		}
		if c.isShared {
			delete(b.owed, int32(i))
		}
	}
}

// addPeriodic gives each message's lacking samples and signs of life a write of their own, which says when they came. A test of silence goes by that.
func (b *batch) addPeriodic(messages []*held, compared []comparison) {
	done := make([]int, len(compared)) // Of each sensor's lacking readings.
	for at, m := range messages {
		if m.read != b.came || m.Confirms != b.confirms {
			b.flush()
			b.came, b.confirms = m.read, m.Confirms
		}
		b.session = b.sessionIn(m.epoch)
		b.vouchFromStart(m, compared)
		for i := range compared {
			for lacking := compared[i].lacking; b.isPeriodic[i] && done[i] < len(lacking) && int(lacking[done[i]].message) <= at; done[i]++ {
				b.addSample(&lacking[done[i]])
			}
		}
		b.confirm(m)
	}
}

// takeOver writes what the farm lacks of its share of all that is held, and has the connection vouch for those values from its last message on.
func (r *reader) takeOver(ctx context.Context, v *rivals) {
	r.mu.Lock()
	r.whole, r.takeovers, r.awaitsWhole = true, r.takeovers+1, r.held[len(r.held)-1].IsPart
	r.mu.Unlock()
	from := r.fillBacklog(ctx)
	if r.writing { // A standby's share is a few sensors.
		defer r.roomToCompare(ctx, from, len(r.held))()
	}
	messages, last := r.held[from:], r.held[len(r.held)-1]
	b, compared := r.newBatch(ctx, last), r.compare(ctx, from, len(r.held), r.share.Has, true)
	b.isTakeover = true
	for _, m := range messages {
		r.checkFirstValues(ctx, m, compared)
	}
	if last.IsPart { // Some sensors' changes may have yet to come.
		b.addUnvouched(messages, compared)
	} else {
		b.vouchForShare(last, compared, v)
	}
	b.addPeriodic(messages, compared)
	r.await(messages, r.share, b)
}

// vouchForShare is the part of a takeover for the report-on-change values.
func (b *batch) vouchForShare(last *held, compared []comparison, v *rivals) {
	r := b.reader
	b.opensView, r.epoch, r.tookOver, r.lag = last.epoch != r.epoch, last.epoch, last.at, last.lag
	last.isReported = true
	for i, c := range compared { // Changes go first, since signs of life move their frontier on.
		if r.Sensors[i].OnChange && r.share.Has(i) && !b.addChanges(i, &c, last) {
			r.mu.Lock()
			r.whole = false
			r.mu.Unlock()
		}
	}
	if r.writing {
		b.loseUnread(last, v, true)
		clear(r.owed)
	}
	if r.hasChanges && b.hasRoom() {
		b.write.Unbroken(b.part, r.unbroken(v))
	}
}

// fillBacklog returns the first of the held messages that a takeover must compare. A writer first fills all but their last slice.
func (r *reader) fillBacklog(ctx context.Context) (from int) {
	last := len(r.held) - 1
	for {
		r.mu.Lock()
		for from < last && (r.held[from].kept || r.held[from].written) && !r.owes(r.held[from]) {
			from++
		}
		r.mu.Unlock()
		to := r.sliceEnd(from, last)
		if to == last || !r.writing {
			return from
		}
		r.fill(ctx, from, to)
		from = to
	}
}

// addChanges is takeOver for a report-on-change sensor. It reports false if that must be done again with the next message.
func (b *batch) addChanges(sensor int, c *comparison, m *held) (isDone bool) {
	isKnown := c.last.connected == m.connected && !c.last.Lost
	b.owed[int32(sensor)] = true
	unsampled := sample.Span{From: m.Span.To - b.Sensors[sensor].Interval() - m.Pace, To: m.Span.To + records.OnTime}
	mustWait := isKnown && c.belied && (unsampled.Has(c.beliedAt) || sample.Now()-m.at > patience(m.Pace))
	if !b.disputes[sensor].note(c, m, b.Sensors[sensor].Interval()) && isKnown && c.belied {
		mustWait = true
	}
	for _, reading := range c.lacking {
		if !isKnown || c.belied || !reading.Is(c.last.Reading) {
			b.add(reading, field.InOrder, 0)
		}
	}
	if b.lastChange[sensor] = 0; isKnown && !mustWait {
		if c.belied { // The device has given no time for the value's return.
			c.last.Time = field.NoTime
		}
		b.vouch(c.last.Reading, m)
	}
	return !mustWait
}

// vouch adds a value that holds for as long as the connection does.
func (b *batch) vouch(r Reading, m *held) {
	b.mu.Lock()
	b.vouched, b.hasVouched = m.at, true
	b.mu.Unlock()
	if b.lastChange[r.Sensor] = r.Time; r.Time == field.NoTime {
		b.lastChange[r.Sensor] = sample.Now()
	}
	b.report(r, m)
}

// report adds a value that the connection had at a message.
func (b *batch) report(r Reading, m *held) {
	// A birth disputes any later change that came before it, and another edge may have one, above all across a partition.
	needsBirth := r.Initial || r.Time == field.NoTime || b.opensView && r.Time <= m.Span.To-records.OnTime
	born := m.at
	if r.Initial {
		born = m.sampled
	}
	if b.bornLag = m.lag; needsBirth && b.all.Inputs.Sink.Healthy() {
		b.add(r, field.Birth, born)
	} else if b.add(r, field.InOrder, 0); b.part != nil {
		b.write.Vouch(b.part, catalog.Sensor{Kind: b.Sensors[r.Sensor].Kind, Index: b.Sensors[r.Sensor].Index}, born, m.lag)
	}
}

// doubt tells the farm that a connection no longer vouches for the values that came by some times.
func (r *reader) doubt(ctx context.Context, vouched sample.Time, unread Set, from ...sample.Time) {
	r.writeUntilKept(ctx, func(b *batch) {
		for i := range b.Sensors {
			for _, t := range from {
				if !unread.Has(i) {
					b.add(Reading{Sensor: int32(i), Time: max(t, vouched+sample.Millisecond)}, field.Doubt, vouched)
				}
			}
		}
	})
}

// asItIs returns what it takes to write for the reader in another goroutine, since it may yet follow an import.
func (r *reader) asItIs() *reader { return &reader{Device: r.Device, all: r.all, names: r.names} }

// writeUntilKept starts a write of what a function adds, and goes on trying until that is on two disks.
func (r *reader) writeUntilKept(ctx context.Context, add func(*batch)) {
	asItIs := r.asItIs()
	write := func() (wait func() error) {
		b := &batch{reader: asItIs, ctx: ctx}
		add(b)
		return b.start()
	}
	wait := write()
	r.all.work.Go(func() {
		for wait() != nil && chans.Sleep(ctx, time.Second) {
			wait = write()
		}
	})
}
