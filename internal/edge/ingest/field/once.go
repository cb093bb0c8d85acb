package field

import (
	"context"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Samples with no times of their own get that of their arrival, so a resend would be new samples. But some
// protocols name each message until its sender has released the name, as MQTT does at QoS 2. Both facts are
// logged beside the samples, so that any edge can give a resend the time that the message had at first.

const (
	// resentWithin is how far back the first copy of a resend is looked for.
	resentWithin = sample.Hour
	// After longPause with nothing read, this edge may have stood still while the client went on at another.
	// What it reads in the next longPause may then have been resent there.
	longPause = 2 * sample.Second
	// lookPatience is how long a look in the logs waits for an edge that hangs.
	lookPatience = 500 * time.Millisecond
)

// lookBacks are how far the logs are searched, in turn, for a connection's last word.
var lookBacks = [...]sample.Time{30 * sample.Second, 5 * sample.Minute, resentWithin}

// Sender is one connection of a client that names its messages. It belongs to one goroutine.
type Sender struct {
	name      string
	client    uint32
	connected sample.Time
	heard     sample.Time
	named     sample.Time // The time of its last named message.
	pause     sample.Span // The last long one.
	looks     map[look]looked
	// latest has the farm time of each sensor's last change.
	latest   map[turbineSensor]sample.Time
	turbines []string // The names of those sensors' turbines, in order.
	joined   []int    // The turbines of which it has itself sent a change.
	will     []*willed
	standing sample.Time // This edge's, when the will's sensors were last vouched for.
	debut    debut
}

type turbineSensor struct {
	turbine int
	sensor  records.SensorID
}

// look is a search of the logs, from some time on.
type look struct {
	group sample.Group
	from  sample.Time
}

// looked is what that found. isWhole is false if edges that are away may have more.
type looked struct {
	series.Names
	isWhole bool
}

// NewSender takes a client's id among those of the write's gateway, and when it connected.
func (w *Write) NewSender(id string, connected sample.Time) *Sender {
	s := &Sender{
		name: id, client: crc32.ChecksumIEEE([]byte(id)) ^ w.gateway(), connected: connected, heard: w.Arrived,
		looks: map[look]looked{}, latest: map[turbineSensor]sample.Time{},
	}
	s.recallTurbines(w)
	return s
}

// Hear notes that the connection has been read.
func (s *Sender) Hear(w *Write) {
	if w.Arrived-s.heard > longPause {
		s.pause = sample.Span{From: s.heard, To: w.Arrived}
		clear(s.looks)
	}
	s.heard, w.sender = w.Arrived, s
	w.OnLeg(s.name)
}

// noteChanges takes a part whose samples have their offsets. There may be no sender.
func (s *Sender) noteChanges(w *Write, p *Part, onChange []sample.KindID) {
	if s == nil {
		return
	}
	for _, kind := range onChange {
		for _, r := range p.readings[kind] {
			if key := (turbineSensor{p.entry.ID, records.SensorOf(kind, r.Sensor)}); r.IsSample() {
				if s.latest[key] == 0 {
					s.noteTurbine(p.name)
					s.join(w, p)
				}
				s.latest[key] = max(s.latest[key], r.Farm())
			}
		}
	}
}

// after returns the first time from t on that follows the changes of a sensor that it has sent. A clock may be a little fast, and a will is dated before a stall.
func (s *Sender) after(p *Part, sensor catalog.Sensor, t sample.Time) sample.Time {
	if s == nil {
		return t
	}
	return max(t, s.latest[turbineSensor{p.entry.ID, idOf(sensor)}]+1)
}

// Message is a named message.
type Message struct {
	From *Sender
	// Name is a hash of its id and its content.
	Name uint32
	// Resent says that the client may have sent it before.
	Resent bool
	// ID is the part of its name that the client uses again.
	ID uint16

	time     sample.Time // That of its samples which have none, or zero until there is one.
	receipts []receipt
}

// timeFrom takes when the message came. It has a time to itself, which tells it from its neighbours when it comes again.
func (m *Message) timeFrom(came sample.Time) sample.Time {
	if m.time == 0 {
		m.time = max(came, m.From.named+1)
		m.From.named = m.time
	}
	return m.time
}

// receipt is what became of a message's untimed samples of one turbine.
type receipt struct {
	turbine string
	id      int
	sensor  catalog.Sensor // The first, with which the message's notices are kept.
	stamp   stamp
}

// stamp is the time and mode that samples get if they have no time.
type stamp struct {
	time sample.Time
	mode series.Mode
}

// AddMessage calls decode, which adds a named message's samples.
func (w *Write) AddMessage(m *Message, decode func()) {
	w.message = m
	w.untimed++
	decode()
	w.message = nil
	w.untimed++
}

// Release notes that a message's sender will not send it again, and may give its name to another.
func (w *Write) Release(place int, m *Message) {
	for _, r := range m.receipts {
		if p := w.Turbine(place, []byte(r.turbine)); p != nil {
			p.add(r.sensor, series.Release(m.From.client, r.stamp.time, w.Arrived))
		}
	}
}

// release is when a client released an id on a later connection than its message's.
type release struct {
	ID uint16
	At sample.Time
}

func (w *Write) releases(s *Sender) (key uint64, list []release) {
	key = w.deviceKey("releases of " + strconv.Itoa(int(s.client)))
	if note := w.in.Sink.Noted(key); note != nil {
		must.Do(records.Unmarshal(note, &list))
	}
	return key, list
}

// ReleaseID is Release for a message that came on an earlier connection, of which only the id is known.
func (w *Write) ReleaseID(s *Sender, id uint16) {
	const most = 64
	key, list := w.releases(s)
	list = append(list[max(0, len(list)+1-most):], release{id, w.Came})
	w.in.Sink.Note(state.Note{Key: key, Value: records.Marshal(list)})
}

func (w *Write) releasedAt(s *Sender, id uint16) sample.Time {
	_, list := w.releases(s)
	for _, r := range slices.Backward(list) {
		if r.ID == id {
			return r.At
		}
	}
	return 0
}

// stampFor returns the stamp for a sensor's sample that has no time.
func (w *Write) stampFor(p *Part, s catalog.Sensor) stamp {
	m, given := w.message, stamp{w.sender.after(p, s, w.untimedCame()), series.Untimed}
	if m != nil {
		given.time = m.timeFrom(given.time)
	}
	if w.noteStall(p, s, given.time); m == nil {
		return given
	}
	for _, r := range m.receipts {
		if r.id == p.entry.ID {
			return r.stamp
		}
	}
	g := sample.Group{Turbine: p.entry.ID, Kind: s.Kind}
	if first, found := w.firstCopy(m, g); found {
		given = stamp{first, series.Again}
	} else {
		w.suspect(m, g, given.time)
	}
	p.add(s, series.Name(m.From.client, m.Name, given.time))
	m.receipts = append(m.receipts, receipt{p.name, p.entry.ID, s, given})
	return given
}

// firstCopy returns the time that another connection gave a message.
func (w *Write) firstCopy(m *Message, g sample.Group) (first sample.Time, found bool) {
	s := m.From
	switch {
	case m.Resent:
		names := w.names(s, look{group: g})
		first, found = names.Times[m.Name]
		return first, found && first > max(names.Released, w.releasedAt(s, m.ID))
	case w.Arrived-s.pause.To < longPause:
		since := s.pause.From + sample.Millisecond // Past the times of its own messages.
		first, found = w.names(s, look{g, since}).Times[m.Name]
		return first, found && first > since
	}
	return 0, false
}

// names returns what the logs had of a sender's messages when it first looked.
func (w *Write) names(s *Sender, l look) looked {
	if names, ok := s.looks[l]; ok {
		return names
	}
	span := sample.Span{From: max(l.from, w.Arrived-resentWithin), To: sample.Forever}
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	entries, isWhole := w.in.Sink.GatherWhole(ctx, log.Query{Turbine: l.group.Turbine, Kinds: sample.KindsOf(l.group.Kind), Span: span})
	s.looks[l] = looked{series.NamesIn(entries, l.group.Kind, s.client), isWhole}
	return s.looks[l]
}
