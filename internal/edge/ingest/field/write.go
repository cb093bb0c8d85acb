package field

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// MaxMessage bounds a request's body or a message's payload, in bytes.
	MaxMessage = 4 << 20
	// MaxReadings bounds the samples of one Write.
	MaxReadings = 1 << 19
	// HalfFull is the number of samples past which further messages or lines belong in a new Write.
	HalfFull = MaxReadings / 2
	// maxProblems is how many of a Write's places are described.
	maxProblems = 1024
	// noPlace is that of a refusal which is not about a message in hand.
	noPlace = -1
)

// Write gathers one gateway's samples, and then commits them. What is wrong with one
// sample never costs the others. Each call names a place, such as a line, for its errors.
type Write struct {
	// Arrived is when the samples were read, by this edge's clock. Came is the earliest that they may have come.
	Arrived, Came sample.Time
	// SaidGoodbye, if set, tells whether a connection that has ended was ended properly.
	SaidGoodbye *atomic.Bool
	// Paced says that the answers to earlier writes decided when it was sent.
	Paced bool
	// Unawaited says that its gateway gets no answer to it.
	Unawaited bool
	// Caller, if set, is told what the write has brought.
	Caller *ingest.Caller

	in          *Inputs
	protocol    string
	who         trust.Identity
	index       *index
	parts       []*Part
	count       int
	samples     int // Those of count that are no notices or heartbeats.
	refused     map[records.Refused]*tally
	problems    map[int]Problem
	woke        sample.Time     // When the stall ended, if Came is from before one.
	hungUp      <-chan struct{} // Closed once its gateway has ended the connection.
	untimed     sample.Time     // The time for samples that have none.
	heard       sample.Time     // When its last heartbeat came, if the edge has held that since.
	sent        sample.Time     // The source time of the message at hand, if it has one beside its samples'.
	message     *Message        // The one at hand, if it has a name.
	sender      *Sender         // Its connection, if that outlasts it.
	place       *ingest.Place   // Its connection's at the gate, if it has entered that.
	refusing    bool            // What is being added has been refused.
	voices      map[int]voices  // By turbine.
	mayBeReplay bool            // The message at hand may be an old one that a broker has retained.
	hasReplays  bool            // Some message has been.
	declared    Gateway
	leg         series.Leg // Zero unless it is a twin's.
	raised      []*question
	dialect
	status  lastStatus
	parking parking
	willOf  uint32 // The client whose will it has, or zero.
}

// Problem is the first thing that was refused at one place.
type Problem struct {
	Place           int
	Reason, Message string
}

// maxTallies is how many unknown tags of one write are counted one by one.
const maxTallies = 256

type tally struct {
	n       int
	example string
}

// NewWrite starts a Write. It fails until the farm has a catalogue.
func (in *Inputs) NewWrite(protocol string, who trust.Identity) (*Write, error) {
	x := in.currentIndex()
	if x == nil {
		return nil, ingest.ErrNotReady
	}
	now, declared := sample.Now()-in.Sink.Ahead(), in.gatewayOf(who)
	who.Name = declared.Name
	return &Write{
		declared: declared,
		Arrived:  now, Came: now, untimed: now, in: in, protocol: protocol, who: who, index: x,
		refused: map[records.Refused]*tally{}, problems: map[int]Problem{},
	}, nil
}

// GatewayOf numbers a sender by its protocol and record, which outlast its connections and credentials, and are the same on every edge.
func GatewayOf(protocol, name string) uint32 {
	return crc32.ChecksumIEEE([]byte(protocol+" "+name)) | 1
}

func (w *Write) gateway() uint32 { return GatewayOf(w.protocol, w.who.Name) }

// Len is the number of samples added.
func (w *Write) Len() int { return w.count }

// Refuse records one refusal. It calls describe only if the words are needed.
func (w *Write) Refuse(place int, reason string, describe func() string) {
	w.refuse(place, records.Refused{Reason: reason}, describe)
}

func (w *Write) refuse(place int, what records.Refused, describe func() string) {
	if w.refusing {
		return
	}
	if w.refused[what] == nil && len(w.refused) >= maxTallies {
		what = records.Refused{Reason: what.Reason}
	}
	t := w.refused[what]
	if t == nil {
		t = &tally{example: describe()}
		w.refused[what] = t
	}
	t.n++
	if _, have := w.problems[place]; !have && len(w.problems) < maxProblems {
		w.problems[place] = Problem{place, what.Reason, describe()}
	}
}

// Malformed refuses input that could not be read.
func (w *Write) Malformed(place int, err error) { w.Refuse(place, Malformed, err.Error) }

// TurbineNumber reads the site's name for a turbine, or a number such as T17, which the catalogue need not have.
func (w *Write) TurbineNumber(name string) (int, bool) {
	if t := w.index.names.Turbine(w.in.Farm, name); t != nil {
		return t.ID, true
	}
	for _, e := range slices.Backward(w.index.eras[:len(w.index.eras)-1]) {
		if t := e.index().names.Turbine(w.in.Farm, name); t != nil && w.index.cat.Farm(w.in.Farm).Turbine(t.ID) == nil {
			return t.ID, true
		}
	}
	return catalog.TurbineNumber(name)
}

// Turbine returns the part for a turbine's name, or refuses it and returns nil. No name
// means the gateway's only turbine.
func (w *Write) Turbine(place int, name []byte) *Part {
	for _, p := range w.parts {
		if p.name == string(name) {
			return p
		}
	}
	return w.findTurbine(place, name)
}

func (w *Write) findTurbine(place int, name []byte) *Part {
	id, ok := w.TurbineNumber(string(name))
	if len(name) == 0 && len(w.who.Turbines) == 1 {
		id, ok = w.who.Turbines[0], true
	}
	x, entry := w.lastWith(id)
	was, isDropped := w.index.dropped.Turbines[catalog.Fold(string(name))]
	misnamed := entry == nil && isDropped
	if misnamed {
		id, ok = was, true
		x, entry = w.lastWith(id)
	}
	switch {
	case !ok:
		w.refuseName(place, string(name))
	case !w.who.MayPublish(w.in.Farm, id):
		w.Refuse(place, Forbidden, func() string { return fmt.Sprintf("%s may not send for turbine %d of farm %d", w.who, id, w.in.Farm) })
	case entry == nil:
		w.refuseTurbine(place, id)
	default:
		i := slices.IndexFunc(w.parts, func(p *Part) bool { return p.entry == entry })
		if i < 0 {
			p := w.in.parts.Get().(*Part)
			p.reset(entry, w.index.cat.Kinds, w.gateway())
			p.index, p.spellings = x, &x.models[entry.Model]
			if len(w.index.eras) > 1 {
				p.clocks = w.in.turbine(id).currentClocks()
			}
			p.plainAfter = w.plainAfter(p)
			i, w.parts = len(w.parts), append(w.parts, p)
		}
		w.parts[i].name, w.parts[i].misnamed = string(name), misnamed
		return w.parts[i]
	}
	return nil
}

func (w *Write) refuseName(place int, name string) {
	w.Refuse(place, UnknownTurbine, func() string {
		return fmt.Sprintf("name the turbine by its number, such as 17 or T17, or by its name in the catalogue, not %.40q", name)
	})
}

func (w *Write) refuseTurbine(place, id int) {
	w.Refuse(place, UnknownTurbine, func() string { return fmt.Sprintf("the catalogue has no turbine %d in farm %d", id, w.in.Farm) })
}

// IsTag reports whether a key that a format reserves, such as "quality", is spelled just as some sensor's name or tag.
func (w *Write) IsTag(key []byte) bool { return w.index.spelled[string(key)] }

// Knows reports whether a name or tag is one of a turbine's sensors.
func (w *Write) Knows(p *Part, name []byte) bool {
	_, ok := p.index.find(p, name)
	return ok
}

var notices = [...]series.Mode{Doubt: series.Doubt, Lost: series.Lost, Suspect: series.Suspect}

// addAny is Add for a reading that need not be plain.
func (w *Write) addAny(place int, p *Part, name []byte, r Reading) {
	if r.Guess == undeclaredZero {
		r.Guess = 0
		w.refuseUndeclared(place, qualityQuestion)
	}
	var room [2]catalog.Sensor
	sensors := w.sensorsFor(room[:0], p, name, r)
	isKnown := len(sensors) > 0
	if !isKnown && p.index == w.index {
		if s, ok := lookUp(w.index.byDropped, p.entry, string(name)); ok {
			sensors = append(sensors, s)
		}
	}
	lose := func(t sample.Time) {
		for _, s := range sensors {
			w.lose(p, s, t, 0)
		}
	}
	switch {
	case r.Mode == Doubt || r.Mode == Lost || r.Mode == Suspect:
		since := min(r.Time, w.Arrived)
		from := cmp.Or(r.Born, since)
		if r.Mode == Suspect {
			from = w.Arrived + sample.Millisecond // The log keeps it no finer.
		}
		for _, s := range sensors {
			if w.index.cat.Kinds[s.Kind].OnChange {
				p.addLegsNotice(s, notices[r.Mode], since, since-from, r.Leg)
			}
		}
	case r.Mode == LostAfter:
		for _, s := range sensors {
			w.lose(p, s, r.Time, r.Leg)
		}
	case p.misnamed:
		w.doubtMisnamed(p, sensors, r.Time)
		w.refuseName(place, p.name)
	case !isKnown && p.index != w.index:
		w.refuseTurbine(place, p.entry.ID)
	case !isKnown && w.addHeartbeat(p, name, r):
	case !isKnown:
		w.doubtMisnamed(p, sensors, r.Time)
		unknown := records.Refused{Reason: UnknownSensor, Turbine: p.entry.ID, Tag: string(name)}
		w.refuse(place, unknown, func() string { return w.index.whyUnknown(p.entry, string(name)) })
	case w.refusing:
		lose(r.Time)
	case r.Time != NoTime && !w.isLikely(p, sensors[0], r.Time):
		lose(NoTime)
		w.Refuse(place, Malformed, func() string {
			return fmt.Sprintf("the time reads as %s: check its unit, and the source's clock", r.Time.UTC().Format(time.DateOnly))
		})
	case w.count >= MaxReadings:
		lose(NoTime)
		w.Refuse(place, TooLarge, func() string { return fmt.Sprintf("a message may hold %d samples at most", MaxReadings) })
	case r.Time != NoTime:
		w.addStamped(p, sensors, r, w.stampOf(p, sensors[0], r.Time))
	case w.isReplay(NoTime, 0):
		w.addReplay(place, p, sensors, r)
	case w.declared.IsTwin && w.willOf == 0:
		lose(NoTime)
		w.Refuse(place, Malformed, func() string {
			return fmt.Sprintf("%.80q has no time. Gateway %s is declared a twin, so it would count twice: send its source's time", name, w.who.Name)
		})
	default:
		w.addStamped(p, sensors, r, w.stampFor(p, sensors[0]))
	}
}

// addStamped adds one sample, under each of its sensor's ids.
func (w *Write) addStamped(p *Part, sensors []catalog.Sensor, r Reading, at stamp) {
	w.count++
	w.samples++
	for _, s := range sensors {
		onChange := w.index.cat.Kinds[s.Kind].OnChange
		p.addSample(s, r, onChange, at)
		w.attribute(p, s.Kind, &r)
		if kept := &p.readings[s.Kind][len(p.readings[s.Kind])-1]; onChange && r.Session == 0 && r.Quality == 0 && kept.Quality != 0 {
			kept.Quality = series.OnlyAMark
		}
		if onChange && r.Mode == Birth {
			w.vouch(p, s, cmp.Or(r.Born, w.Arrived), r.Lag, r.Leg)
		}
	}
}

// AddText takes a reading whose value is not a number. That is how some sources send a failed
// reading. Otherwise it is refused, unless it is of no sensor, such as a serial number.
func (w *Write) AddText(place int, p *Part, name []byte, r Reading) {
	switch {
	case len(w.sensorsFor(nil, p, name, r)) == 0 && p.index == w.index:
		w.addHeartbeat(p, name, r)
	case r.Quality == sample.Bad:
		r.Value = math.NaN()
		w.Add(place, p, name, r)
	default:
		w.RefuseSample(place, p, name, r.Time, fmt.Errorf("%.80q needs a number, true or false, not text", name))
	}
}

// AddFailure takes a quality that came with no value, for the sensor that a measurement or else an
// OPC UA node names. Telegraf writes that for a node that has had no good value since Telegraf
// started, with Go's zero time, which overflows.
func (w *Write) AddFailure(place int, p *Part, measurement, node []byte, r Reading) {
	name := measurement
	if len(node) > 0 && !w.Knows(p, name) {
		name = node[bytes.LastIndexByte(node, '=')+1:] // A node's id is such as "ns=2;s=WTUR.W".
	}
	if r.Time < 0 {
		r.Time = NoTime
	}
	r.Value = math.NaN()
	w.Add(place, p, name, r)
}
