// Package modbus polls a turbine by Modbus TCP. It only ever reads.
//
// Every edge polls a sensor once in each of the same slots of time, and dates a periodic sample by its slot. So two edges' polls count once.
package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	answerPatience = 3 * time.Second
	// longestHoldUp is how long a device that has a mute register may give nothing, before it is taken for gone.
	longestHoldUp = 5 * answerPatience
	// slowAnswer is what a device is allowed until it has shown its pace.
	slowAnswer = 400 * sample.Millisecond
	// Polls are delivered every shortestPace at most, and something is every longestPace at least.
	shortestPace, longestPace = 50 * sample.Millisecond, 200 * sample.Millisecond
	// longestIdle is how long a connection is left unused. Many devices hang up after a minute.
	longestIdle = 10 * sample.Second
	// A register that is refused is asked for again within askAgain. One that is mute, and a block whose parts are being read, are within tryAgain.
	askAgain, tryAgain = sample.Second, 30 * sample.Second
)

var (
	// Any one of a request's registers may be the cause of these.
	ofARegister = []error{
		modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrServerDeviceFailure,
		modbus.ErrMemoryParityError, modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond, modbus.ErrRequestTimedOut,
	}
	ofTheDevice = []error{modbus.ErrServerDeviceBusy, modbus.ErrAcknowledge, errLate}
	errLate     = errors.New("the answer came too late to be dated")
)

// isRefusal reports whether an error is an exception, or no answer. The library has only words for a maker's own exceptions.
func isRefusal(err error) bool {
	return slices.Contains(ofARegister, err) || slices.Contains(ofTheDevice, err) || strings.HasPrefix(err.Error(), "unknown exception code")
}

// isMute takes how a request ended, how long that took, and how long an answer does. A gateway refuses only once its own wait for a device is over.
func isMute(err error, took, usual sample.Time) bool {
	return errors.Is(err, modbus.ErrRequestTimedOut) || isBreak(err) || err != nil && isRefusal(err) && !slices.Contains(ofTheDevice, err) && took > longestPace+2*usual
}

// Client is all that is used of the library's, so nothing here can write to a turbine.
type Client interface {
	ReadCoils(address, count uint16) ([]bool, error)
	ReadDiscreteInputs(address, count uint16) ([]bool, error)
	ReadRegisters(address, count uint16, table modbus.RegType) ([]uint16, error)
	Close() error
}

// Poll is a direct.Protocol.
func Poll(ctx context.Context, d *direct.Device, line direct.Line) error {
	return PollOver(ctx, func() (Client, error) {
		c, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + d.Address.Host, Timeout: answerPatience, Logger: log.New(io.Discard, "", 0)})
		if err != nil {
			return nil, err
		}
		return c, errors.Join(c.SetUnitId(d.Address.Unit), c.Open())
	}, d.Sensors, line)
}

// poller reads a device for as long as that gives anything.
type poller struct {
	link    *link
	prober  prober
	line    direct.Line
	sensors []direct.Sensor
	states  []state
	blocks  []*block
	message direct.Message
	began   sample.Time
	isNews  bool // Some sensor's refusal has changed.
	// The last answer came at answered, and took answeredIn. waits counts the requests that were mute, and lastMute says how the last one was.
	answered   time.Time
	answeredIn sample.Time
	waits      int
	lastMute   error
	early
}

// state is how one sensor's polls have gone.
type state struct {
	slot    sample.Time // The start of the interval in which it was last read.
	polled  sample.Time // When that was, or zero if a poll has been missed since.
	value   float64
	refusal error // Of its last request.
}

// PollOver is Poll for connections that a function makes.
func PollOver(ctx context.Context, dial func() (Client, error), sensors []direct.Sensor, line direct.Line) error {
	l, err := openLink(dial)
	if err != nil {
		return err
	}
	defer l.close()
	p := &poller{link: l, prober: prober{dial: dial}, line: line, sensors: sensors, states: make([]state, len(sensors)), blocks: blocksOf(sensors)}
	p.began, p.answeredIn = sample.Now(), slowAnswer
	p.message.Span.From = p.began
	l.waitsFor, l.pacing = p.waitsFor, pacingFor(p.blocks)
	if err = p.run(ctx); ctx.Err() == nil {
		p.deliverLast()
	}
	return err
}

func (p *poller) run(ctx context.Context) error {
	for began := sample.Now(); ; {
		if err := p.pollDue(ctx); err != nil {
			return err
		}
		now := sample.Now()
		next, nextFast := p.nextDue(sample.Forever), p.nextDue(sample.Second)
		// A slot that has begun may yet be missed, and another edge must then make up for it. No alert waits for that of a slow sensor.
		end := min(now, nextFast-1)
		from := p.message.Span.From
		isDelivered := now-from >= shortestPace && end > from || now < from
		if next == sample.Forever {
			if p.prober.witness != nil || now-from > tryAgain {
				return p.lastMute
			}
			p.wakeOne()
			next = now
			chans.Sleep(ctx, time.Duration(min(p.link.asked-now, 0)+askAgain)) // A device that is full hangs up at once.
		} else if isDelivered {
			p.isMidRound = false
			p.deliver(end, min(longestPace+now-began, records.OnTime))
		}
		if !chans.Sleep(ctx, time.Duration(min(next, now+longestPace)-sample.Now())) || ctx.Err() != nil {
			return ctx.Err()
		}
		if isDelivered || next > now {
			began = sample.Now()
		}
	}
}

// waitsFor takes why the device is away. If its last connection was too short for a whole poll, the poller keeps its place for as long as it takes.
// To begin again would be to ask for the first blocks alone, each time.
func (p *poller) waitsFor(why error) bool {
	p.endWait()
	isLeftOut := func(b *block) bool { return b.parts == nil && !b.isMute && !p.link.answered[b] }
	if len(p.link.answered) == 0 || !slices.ContainsFunc(slices.Collect(walk(p.blocks)), isLeftOut) {
		return false
	}
	if len(p.message.Readings) > 0 {
		p.deliverEarly(records.OnTime)
	}
	p.line.Interrupted(why)
	return true
}

// wakeOne is for when all blocks are mute, so that no other waits for it. Bad registers tend to be neighbours, so each try is far from the last ones.
func (p *poller) wakeOne() {
	mute := muteBlocks(p.blocks, sample.Forever)
	mute = slices.DeleteFunc(mute, func(b *block) bool { return b.due > mute[0].due })
	_, place := math.Modf(float64(p.waits) * math.Phi)
	mute[int(place*float64(len(mute)))].wake()
}

// nextDue returns when the next poll is among those of up to some interval, or sample.Forever.
func (p *poller) nextDue(slowest sample.Time) sample.Time {
	next := sample.Forever
	for b := range walk(p.blocks) {
		if b.parts == nil && !b.isMute && b.interval <= slowest {
			next = min(next, b.due)
		}
	}
	return next
}

func (p *poller) deliver(end, pace sample.Time) {
	m := p.message
	if p.isNews {
		p.line.Warn(p.warnings())
		p.isNews, m.Unread = false, direct.SetOf(len(p.states), func(i int) bool { return p.states[i].refusal != nil })
	}
	m.Span.To, m.Pace, m.Confirms = end, pace, true
	unread := m.Unread
	p.noteDelivery(&m)
	p.line.Deliver(m)
	p.message = direct.Message{Span: sample.Span{From: end}, Readings: p.line.Room(), Unread: unread}
}

// deliverLast gives the readings that came before a failure, if any.
func (p *poller) deliverLast() {
	m := &p.message
	if !p.isMidRound && !slices.ContainsFunc(m.Readings, func(r direct.Reading) bool { return !r.Lost }) {
		return
	}
	m.Span.To = m.Span.From + 1
	for i := range p.states {
		m.Span.To = max(m.Span.To, p.states[i].polled)
		p.miss(i)
	}
	m.Pace, m.Lacks = longestPace, direct.NotConnected
	p.line.Deliver(*m)
}

// pollDue reads the blocks whose time has come, the fastest first. Once a faster one is due again, it reads only one of each rate, and any that has missed a slot.
func (p *poller) pollDue(ctx context.Context) error {
	if p.prober.witness != nil {
		p.prober.goOn(ctx, p.blocks, p.answeredIn, p.link.habits)
	}
	hasSteppedBack := sample.Now() < p.link.asked
	var interval, fasterDue sample.Time // Of the last request.
	for b := range walk(p.blocks) {
		if hasSteppedBack {
			b.due = 0
		}
		now := sample.Now()
		if ctx.Err() != nil || b.isMute || !b.isWorthAsking() || now < b.due && now-p.link.asked < longestIdle {
			continue
		}
		if b.interval != interval {
			interval, fasterDue = b.interval, p.nextDue(b.interval-1)
		} else if now >= fasterDue && now < cmp.Or(b.due, p.began)+b.interval {
			continue
		}
		switch err := p.pollOne(ctx, b); {
		case err == nil:
			p.noteAnswer(b)
			b.due, b.refusedSince, b.parts, b.hasAnswered = b.slotAt(p.link.asked)+b.interval, 0, nil, true
		case !isRefusal(err) && !isBreak(err):
			return err
		case errors.Is(err, modbus.ErrRequestTimedOut) && b.hasAnswered && p.mayBeHeldUp():
			p.line.Interrupted(unanswered(b, err))
			if isAlone := b.refusedSince != 0 && p.answered.After(b.refusedSince.UTC()); !isAlone {
				err = errLate
			}
			p.refuse(b, err)
		case errors.Is(err, modbus.ErrRequestTimedOut) && b.hasAnswered: // More likely the connection is dead.
			return unanswered(b, err)
		case !isBreak(err) || !p.isCrowdedOut(ctx, b):
			p.refuse(b, err)
		case time.Since(p.answered) > answerPatience:
			return unanswered(b, err)
		default: // It stays due, so that no message vouches for this time.
			chans.Sleep(ctx, time.Duration(shortestPace))
		}
	}
	return nil
}

// mayBeHeldUp follows a timeout. A device with one queue gives nothing while either edge asks it for a mute block.
// To begin again would be to forget which that is, and so to ask for it at once.
func (p *poller) mayBeHeldUp() bool {
	return muteBlocks(p.blocks, sample.Forever) != nil && time.Since(p.answered) < longestHoldUp
}

// isCrowdedOut takes a block that has failed on a new connection. The device may have given its only room to another, such as the prober's.
func (p *poller) isCrowdedOut(ctx context.Context, b *block) bool {
	if witness := p.prober.witness; witness != nil && witness != b {
		_, err := p.read(ctx, witness)
		return isBreak(err)
	}
	return p.prober.probes != nil
}

// noteAnswer takes a block that has been read. If it is the first, and several were mute, the whole device may have been.
func (p *poller) noteAnswer(b *block) {
	if p.prober.witness == nil && p.waits > 1 {
		for _, whole := range p.blocks {
			if whole.isMute && !slices.Contains(whole.sensors, b.sensors[0]) {
				whole.parts = nil
			}
		}
		for other := range walk(p.blocks) {
			if other.isMute {
				other.wake()
			}
		}
	}
	if p.message.Span.From == p.began && p.answered.IsZero() { // It has read nothing of the time until the device woke.
		p.message.Span.From = max(p.began, p.link.asked-1)
	}
	p.prober.witness, p.answered, p.answeredIn = b, time.Now(), sample.Now()-p.link.asked
}

func (p *poller) refuse(b *block, err error) {
	isDevices := slices.Contains(ofTheDevice, err)
	if b.isMute = isMute(err, sample.Now()-p.link.asked, p.answeredIn); b.isMute {
		p.waits, p.lastMute = p.waits+1, unanswered(b, err)
	}
	if b.isMute && (!isBreak(err) || p.prober.witness == nil) {
		p.line.Interrupted(p.lastMute)
	}
	if !isDevices {
		b.split(p.sensors)
	}
	if b.isMute || b.parts != nil {
		b.putOff(sample.Now(), tryAgain)
	} else {
		b.putOff(sample.Now(), askAgain)
	}
	for part := range walk([]*block{b}) {
		if part.parts != nil || part != b && !part.isMute {
			continue // It may yet be read in this slot.
		}
		for _, i := range part.sensors {
			if p.miss(i); isDevices {
				p.message.Lacks = direct.PollMissed
			}
			p.setRefusal(i, err)
		}
	}
}

func (p *poller) setRefusal(sensor int, err error) {
	s := &p.states[sensor]
	p.isNews, s.refusal = p.isNews || !errors.Is(err, s.refusal), err
}

func (p *poller) pollOne(ctx context.Context, b *block) error {
	words, err := p.read(ctx, b)
	if err != nil {
		return err
	}
	now := p.link.asked
	slot := b.slotAt(now)
	dated := now - (now-slot)%sample.Second // A slow sensor's first poll is far into its slot.
	if sample.Now()-dated > records.OnTime {
		return errLate
	}
	for _, i := range b.sensors {
		s, last, r := &p.sensors[i], &p.states[i], direct.Reading{Time: dated, Sensor: int32(i)}
		if p.setRefusal(i, nil); last.slot == slot && (last.polled != 0 || !s.OnChange) {
			continue
		}
		if last.slot != 0 && last.slot+b.interval != slot || p.message.Unread.Has(i) {
			p.miss(i)
			p.message.Lacks = direct.PollMissed
		}
		r.Value, r.Quality = valueOf(s, words[s.Register.Address-b.first.Address:])
		if s.OnChange {
			r.Time = now - now%sample.Millisecond
		}
		if !s.OnChange || last.polled == 0 || math.Float64bits(r.Value) != math.Float64bits(last.value) {
			p.message.Readings = append(p.message.Readings, r)
		}
		last.slot, last.polled, last.value = slot, now, r.Value
	}
	return nil
}

// miss notes the first poll that a sensor lacks. If it reports on change, it is unknown since it was last read.
func (p *poller) miss(sensor int) {
	s := &p.states[sensor]
	if s.polled == 0 {
		return
	}
	if p.sensors[sensor].OnChange {
		p.message.Readings = append(p.message.Readings, direct.Reading{Time: s.polled, Sensor: int32(sensor), Lost: true})
	}
	s.polled, p.message.Lacks = 0, direct.PollMissed
}

func (p *poller) warnings() []string {
	var refused []string
	for i, s := range p.states {
		if s.refusal != nil {
			refused = append(refused, fmt.Sprintf("%s (%s: %v)", p.sensors[i].Name, p.sensors[i].Register, s.refusal))
		}
	}
	if refused == nil {
		return nil
	}
	return []string{"The device does not give " + catalog.SomeOf(refused) + "."}
}
