package series

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/sample"
)

// Reading is one thing that a field gateway said of a sensor.
type Reading struct {
	Time   sample.Time // Source time.
	Offset sample.Time // Farm time minus source time.
	Value  float64
	// Gateway tells apart those that send for one turbine. Periodic samples need none. A change with none counts as from any.
	Gateway uint32
	// Source and Traits are for report-on-change sensors. Package lastvalue explains them. Source is at most MaxSource.
	// A periodic sample that an edge has made has its Age there.
	Source uint32
	// Status is a sample's OPC UA status code. Zero is plainly good, or none. A gateway's change has none: see SetSent.
	Status uint32
	// Catalog is the version by which an edge read the turbine itself, or zero. A twin's sample or notice has its Leg there.
	Catalog uint32
	// Session tells apart the edges that read a turbine themselves, and ranks them. It is zero for a gateway's sample.
	Session uint16
	Sensor  uint16
	Traits  lastvalue.Traits
	Quality sample.Quality
	Mode    Mode
	Guess   Guess
}

// MaxSource is the highest Source that can be stored.
const MaxSource = 1<<24 - 1

// Farm returns the reading's farm time.
func (r *Reading) Farm() sample.Time { return r.Time + r.Offset }

func (r *Reading) point() sample.Point {
	return sample.Point{Time: r.Farm(), Offset: r.Offset, Value: r.Value, Quality: r.Quality, Incarnation: sample.Unnumbered}
}

// IsSample reports whether the reading has a value.
func (r *Reading) IsSample() bool { return r.HasTime() || r.isUntimed() }

func (r *Reading) isUntimed() bool { return r.Mode == Untimed || r.Mode == Again || r.Mode == Polled }

// HasTime reports whether the reading is a sample that came with its own time.
func (r *Reading) HasTime() bool { return r.Mode == Timed || r.Mode == Last }

// Mode says what a Reading is. Timed, Untimed, Last, Again and Polled are samples. The rest are notices,
// which are no values.
type Mode uint8

// The modes.
const (
	// Timed came with a time of its own.
	Timed Mode = iota
	// Untimed has the time of its arrival, so it is never taken for a resend.
	Untimed
	// Doubt says that changes may have been lost. A value that arrived before it is no longer known.
	// Its Value is how many whole milliseconds earlier its connection had its birth. A later birth voids it.
	Doubt
	// Affirm ends a Doubt: the source has reported the value again, perhaps with its old time. Its Value is Resumed, or else its lag in milliseconds.
	Affirm
	// Follow says that the gateway also sends periodic samples, which show when it is alive.
	// It is for the whole kind, and is repeated every lastvalue.FollowEvery.
	Follow
	// Replay says that the source has sent what it stored at about this farm time, while it was cut off.
	// It is for the whole kind, and voids a Doubt within AliveGap of it, from before its own arrival.
	Replay
	// Alive says whose signs of life its entry has. It is for the whole kind. See SignOfLife.
	Alive
	// Last is Timed, for a sensor's last sample that a gateway or its broker repeats when it connects. If that is old,
	// the sensor has not been heard from.
	Last
	// Again is Untimed, from a message that has come before. It has the time that the message got then, and no other has.
	Again
	// Named and Released let an edge find that time. They change nothing that is read. See Name and Release.
	Named
	Released
	// Lost is a Doubt for a message or sample that is known to be lost or refused. It is about the value in force at its time, whenever that arrived, and no Replay voids it.
	Lost
	// Void takes back the kind's samples in another entry, which a Correction has logged again. It is only in entries that are flagged so.
	Void
	// Unfollow says that the gateway's samples no longer show when it is alive. It is for the whole kind,
	// and ends the Follow notices up to Value milliseconds before it.
	Unfollow
	// Unbind says that a connection has ended properly, so that its values hold whatever becomes of its edge.
	// Its Value is as a Doubt's. It ends the Doubts about that birth, and no other.
	Unbind
	// Polled is dated by the edge that asked for it. A periodic sensor has one such sample for a time, however many edges have asked.
	Polled
	// HungUp and Unread are for the whole kind. Package lastvalue explains them.
	HungUp
	Unread
	// Suspect is for one sensor, and is explained there too.
	Suspect
	// Joined and Left are as HungUp.
	Joined
	Left
	// Refuted is only in entries that are flagged as voids. See refutation.
	Refuted
)

// takenBy says that the notices after it in its section were first logged by another process. The bits of its Value name that.
const takenBy Mode = 65

// Stalled is a notice for the whole kind. See StallOf.
const Stalled Mode = 64

// A section's body is a source time (i64), the power of ten in which times are counted (u8), and then
// the readings, sensor by sensor. Each is a tag, and whatever differs from the reading before:
//
//	tagDetails: sensor uvarint, offset varint, gateway uvarint, quality u8, mode u8
//	tagTime:    varint: how far the time is from its forecast
//	the value:  float32, float64, or a varint of decimal digits whose places are in the tag's top 3 bits
//
// If the quality has the bit hasMore, the details go on: session uvarint, status uvarint. The session has the catalogue in its bits from 16 on, and the guess from 48 on.
// The status has a twin's leg from 32 on, which release 0.5.0 passes over.
// The gateway's number has the traits in its bits from 32 on, and the source from 40 on.
//
// The forecast is one more step like the last or, for a sensor's first reading, the first of the sensor
// before. So a time of a sensor's own costs a byte or two, and a shared one nothing.
const (
	tagNextSensor = 1 << iota
	tagDetails
	tagTime
	tagFloat32
	tagFloat64
	placesShift = iota
)

const hasMore = 0x80

var (
	le   = binary.LittleEndian
	tens = [...]sample.Time{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}
)

func (r *Reading) sender() uint64 {
	return uint64(r.Gateway) | uint64(r.Traits)<<32 | uint64(r.Source)<<40
}

func (r *Reading) reader() uint64 {
	return uint64(r.Session) | uint64(r.catalog())<<16 | uint64(r.Guess)<<48
}

// forecast guesses each time of a section from those before it.
type forecast struct {
	first, last, step sample.Time
}

func (f *forecast) guess(newSensor bool) sample.Time {
	if newSensor {
		return f.first
	}
	return f.last + f.step
}

func (f *forecast) learn(t sample.Time, newSensor bool) {
	if newSensor {
		f.first = t
	} else {
		f.step = t - f.last
	}
	f.last = t
}

// AppendReadings appends the body of a Field section, for log.AppendSection. It takes at least one
// reading of one kind, in the order in which they were sent, and sorts them by sensor in place.
func AppendReadings(dst []byte, readings []Reading) []byte {
	SortBySensor(readings)
	base, power := readings[0].Time, len(tens)-1
	for i := 0; i < len(readings) && power > 0; i++ {
		for inUnits(readings[i].Time-base, power)*tens[power] != readings[i].Time-base {
			power--
		}
	}
	dst = le.AppendUint64(dst, uint64(base))
	dst = append(dst, byte(power))

	times := forecast{first: base, last: base}
	last := new(Reading)
	for i := range readings {
		r := &readings[i]
		var tag byte
		tagAt := len(dst)
		dst = append(dst, 0)
		alike := r.Offset == last.Offset && r.sender() == last.sender() && r.Quality == last.Quality && r.Mode == last.Mode &&
			r.Session == last.Session && r.Catalog == last.Catalog && r.Guess == last.Guess && r.Status == last.Status
		if !alike || r.Sensor-last.Sensor > 1 {
			tag = tagDetails
			dst = binary.AppendUvarint(dst, uint64(r.Sensor))
			dst = binary.AppendVarint(dst, int64(r.Offset))
			dst = binary.AppendUvarint(dst, r.sender())
			dst = append(dst, byte(r.Quality), byte(r.Mode))
			if status := uint64(r.Status) | uint64(r.leg())<<32; r.reader() != 0 || status != 0 {
				dst[len(dst)-2] |= hasMore
				dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.reader()), status)
			}
		} else if r.Sensor != last.Sensor {
			tag = tagNextSensor
		}
		newSensor := i == 0 || r.Sensor != last.Sensor
		if miss := r.Time - times.guess(newSensor); miss != 0 {
			tag |= tagTime
			dst = appendVarint(dst, int64(inUnits(miss, power)))
		}
		times.learn(r.Time, newSensor)
		var form byte
		dst, form = appendValue(dst, r.Value)
		dst[tagAt] = tag | form
		last = r
	}
	return dst
}

// inUnits divides by a power of ten. The usual ones need no dividing.
func inUnits(t sample.Time, power int) sample.Time {
	switch power {
	case 0:
		return t
	case 6:
		return t / 1e6
	}
	return t / tens[power]
}

var spareReadings = sync.Pool{New: func() any { return new([]Reading) }}

// SortBySensor sorts one kind's readings, and keeps the order of each sensor's.
// It counts them into place, since comparing took an eighth of an edge's time for a message.
func SortBySensor(readings []Reading) {
	highest, isSorted := uint16(0), true
	for i := range readings {
		highest, isSorted = max(highest, readings[i].Sensor), isSorted && readings[i].Sensor >= highest
	}
	if isSorted {
		return
	}
	next := append(make([]int, 0, 64), make([]int, int(highest)+2)...)
	for i := range readings {
		next[int(readings[i].Sensor)+1]++
	}
	for sensor := 1; sensor < len(next); sensor++ {
		next[sensor] += next[sensor-1]
	}
	unsorted := spareReadings.Get().(*[]Reading)
	defer spareReadings.Put(unsorted)
	*unsorted = append((*unsorted)[:0], readings...)
	for i := range *unsorted {
		r := &(*unsorted)[i]
		readings[next[r.Sensor]] = *r
		next[r.Sensor]++
	}
}

// appendValue appends a value in a short form that keeps every bit, and returns the tag's bits for that form.
func appendValue(dst []byte, value float64) ([]byte, byte) {
	whole := math.Float64bits(value)
	if math.Float64bits(float64(float32(value))) == whole {
		return le.AppendUint32(dst, math.Float32bits(float32(value))), tagFloat32
	}
	if digits := math.RoundToEven(value * 1e7); math.Abs(digits) < 1<<48 {
		if digits/1e7 != value {
			return le.AppendUint64(dst, whole), tagFloat64
		}
		short, places := withoutZeros(int64(digits))
		return appendVarint(dst, short), places << placesShift
	}
	for places := range byte(7) {
		scaled := float64(value * float64(tens[places]))
		digits := math.RoundToEven(scaled)
		// Two roundings move it less than this, so most places need no division.
		fits := math.Abs(scaled-digits) <= 0x1p-50*math.Abs(digits) && math.Abs(digits) < 1<<48
		if fits && math.Float64bits(decimal(int64(digits), places)) == whole {
			return binary.AppendVarint(dst, int64(digits)), places << placesShift
		}
	}
	return le.AppendUint64(dst, whole), tagFloat64
}

// withoutZeros takes a number's digits to seven places.
func withoutZeros(digits int64) (_ int64, places byte) {
	places = 7
	if short := digits / 1e4; short*1e4 == digits {
		digits, places = short, places-4
	}
	if short := digits / 100; short*100 == digits {
		digits, places = short, places-2
	}
	if short := digits / 10; short*10 == digits {
		digits, places = short, places-1
	}
	return digits, places
}

func decimal(digits int64, places byte) float64 { return float64(digits) / float64(tens[places]) }

// Readings ranges over a body that AppendReadings wrote.
func Readings(body []byte) iter.Seq[Reading] {
	return func(yield func(Reading) bool) {
		in := openBody(body)
		for in.next() && yield(in.Reading) {
		}
	}
}

// bodyReader goes through the readings of a body.
type bodyReader struct {
	cursor
	Reading // The one that next has come to.
	unit    sample.Time
	times   forecast
	begun   bool
}

func openBody(body []byte) bodyReader {
	in := bodyReader{cursor: cursor{data: body}}
	base := sample.Time(in.uint64())
	in.unit, in.times = tens[in.byte()], forecast{first: base, last: base}
	return in
}

// Decodes, if a test has set it before any work, counts the readings that are decoded.
var Decodes *atomic.Int64

// nextHasDetails reports false if the next reading differs from the last only in its sensor, time and value.
func (in *bodyReader) nextHasDetails() bool { return in.data[in.at]&tagDetails != 0 }

func (in *bodyReader) next() bool {
	if in.done() {
		return false
	}
	if Decodes != nil {
		Decodes.Add(1)
	}
	tag, lastSensor := in.data[in.at], in.Sensor
	in.at++
	if in.Sensor += uint16(tag & tagNextSensor); tag&tagDetails != 0 {
		in.readDetails()
	}
	newSensor := !in.begun || in.Sensor != lastSensor
	t := in.times.guess(newSensor)
	if tag&tagTime != 0 {
		t += sample.Time(in.varint()) * in.unit
	}
	in.times.learn(t, newSensor)
	in.Time, in.begun = t, true
	switch {
	case tag&(tagFloat32|tagFloat64) == 0:
		in.Value = decimal(in.varint(), tag>>placesShift)
	case tag&tagFloat32 != 0:
		in.Value = float64(math.Float32frombits(le.Uint32(in.take(4))))
	default:
		in.Value = math.Float64frombits(in.uint64())
	}
	return true
}

func (in *bodyReader) readDetails() {
	in.Sensor = uint16(in.uvarint())
	in.Offset = sample.Time(in.varint())
	sender := in.uvarint()
	in.Gateway, in.Traits, in.Source = uint32(sender), lastvalue.Traits(sender>>32), uint32(sender>>40)
	in.Quality = sample.Quality(in.byte())
	in.Mode, in.Session, in.Catalog, in.Guess, in.Status = Mode(in.byte()), 0, 0, 0, 0
	if in.Quality&hasMore != 0 {
		in.Quality &^= hasMore
		reader, status := in.uvarint(), in.uvarint()
		in.Session, in.Catalog, in.Guess, in.Status = uint16(reader), uint32(reader>>16)|uint32(status>>32), Guess(reader>>48), uint32(status)
	}
}

// cursor reads bytes that an edge wrote and the log has checked.
type cursor struct {
	data []byte
	at   int
}

func (c *cursor) done() bool { return c.at == len(c.data) }

func (c *cursor) take(n int) []byte {
	c.at += n
	return c.data[c.at-n : c.at]
}

func (c *cursor) byte() byte     { return c.take(1)[0] }
func (c *cursor) uint64() uint64 { return le.Uint64(c.take(8)) }

func (c *cursor) uvarint() uint64 {
	n, size := binary.Uvarint(c.data[c.at:])
	c.at += size
	return n
}

// varint takes no branch for each byte of a short one, since no processor can guess how many a noisy sample has.
func (c *cursor) varint() int64 {
	rest := c.data[c.at:]
	if len(rest) >= 8 {
		word := le.Uint64(rest)
		if ends := ^word & moreBits; ends != 0 {
			c.at += bits.TrailingZeros64(ends)/8 + 1
			word &= (ends ^ (ends - 1)) &^ moreBits
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
			return int64(word>>1) ^ -int64(word&1)
		}
	}
	n, size := binary.Varint(rest)
	c.at += size
	return n
}

// moreBits are those by which a varint's bytes say that another follows.
const moreBits = 0x8080808080808080

// appendVarint is binary.AppendVarint, made quick in the same way.
func appendVarint(dst []byte, n int64) []byte {
	word := uint64(n<<1) ^ uint64(n>>63)
	if word >= 1<<56 || cap(dst)-len(dst) < 8 {
		return binary.AppendVarint(dst, n)
	}
	size := (bits.Len64(word|1) + 6) / 7
	word = word&0x000000000fffffff | word<<4&0x0fffffff00000000
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	le.PutUint64(dst[len(dst):len(dst)+8], word|moreBits&(1<<(8*size-8)-1))
	return dst[:len(dst)+size]
}
