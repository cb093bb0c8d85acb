package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// MaxClocks is how many of a turbine's clocks the ledger keeps, or mostInForce if they all are.
const MaxClocks, mostInForce = 64, 4096

// LongestHold is how long a farm holds back pieces whose samples may yet be dated again.
const LongestHold = 2 * sample.Minute

// LongestDoubt is how long a farm waits for a source to show its samples' times. They then stay where they are.
const LongestDoubt = 10 * sample.Minute

// Clock gives an offset to what some of a turbine's sensors send by MQTT or line protocol.
// Of a turbine's clocks, the last that has a sample's sensor and time counts.
type Clock struct {
	Turbine int
	// Sensors are in rising order. An admin's clock has none, and is for all.
	Sensors []SensorID  `cbor:",omitempty"`
	From    sample.Time // The first source time that it is for.
	Offset  sample.Time // Farm time minus source time. Zero ends an earlier one.
	At      sample.Time // When it was set.
	By      string      `cbor:",omitempty"` // The admin who set it.
	// Mends says that an admin's clock is also for the samples that are kept, back to their clock's last step.
	Mends bool `cbor:",omitempty"`
	// Replaces, in a request, is the At of the admin's clock that must still be the last, or zero if there must be none.
	Replaces *sample.Time `cbor:",omitempty"`
	// Spares says that no clock which is in force is dropped for this one, and that it takes any earlier figure for its error. Those of 0.4.0 and earlier lack it.
	Spares bool `cbor:",omitempty"`
}

// LastAdminClock returns the last of a turbine's clocks that an admin has set, or a zero one.
func LastAdminClock(clocks []Clock) Clock {
	for _, c := range slices.Backward(clocks) {
		if c.ForAll() {
			return c
		}
	}
	return Clock{}
}

// AdminClock returns the clock that gives an admin's offset to all that a turbine sends from now on.
func AdminClock(clocks []Clock, turbine int, offset sample.Time, by string, now sample.Time) Clock {
	// It must reach back to the source's present time, which this offset may tell, or any from the last admin's on.
	behind := max(offset, 0)
	for _, c := range slices.Backward(clocks) {
		if behind = max(behind, c.Offset); c.ForAll() {
			break
		}
	}
	return Clock{Turbine: turbine, From: now - behind, Offset: offset, At: now, By: by, Spares: true}
}

// SensorID names a sensor within its turbine.
type SensorID uint32

// SensorOf returns the id of a kind's sensor, counted from 0.
func SensorOf(kind sample.KindID, index uint16) SensorID { return SensorID(kind)<<16 | SensorID(index) }

// Split is the reverse of SensorOf.
func (id SensorID) Split() (kind sample.KindID, index int) {
	return sample.KindID(id >> 16), int(uint16(id))
}

// ForAll reports whether the clock is an admin's word.
func (c *Clock) ForAll() bool { return len(c.Sensors) == 0 }

// Has reports whether the clock is for a sensor.
func (c *Clock) Has(sensor SensorID) bool {
	_, found := slices.BinarySearch(c.Sensors, sensor)
	return found || c.ForAll()
}

// Agrees reports whether an offset is so near the clock's that both may be measurements of one error.
func (c *Clock) Agrees(offset sample.Time) bool {
	return max(c.Offset-offset, offset-c.Offset) <= sample.Second
}

// LastClock returns the last of a turbine's clocks that is for a sensor at a source time, or nil.
func LastClock(clocks []Clock, sensor SensorID, t sample.Time) *Clock {
	for i := len(clocks) - 1; i >= 0; i-- {
		if clocks[i].From <= t && clocks[i].Has(sensor) {
			return &clocks[i]
		}
	}
	return nil
}

// IsFast reports whether the clock has been measured to be ahead.
func (c *Clock) IsFast() bool { return !c.ForAll() && c.Offset < 0 }

// AddClock returns a turbine's clocks with one more, and doesn't change the list that it is given.
// When two edges have measured one error, the first wins.
func AddClock(clocks []Clock, c Clock) []Clock {
	if c.Replaces != nil && *c.Replaces != LastAdminClock(clocks).At {
		return clocks
	}
	clocks, c.Replaces = slices.Clone(clocks), nil
	if c.ForAll() {
		return bounded(append(clocks, c))
	}
	c.Sensors = slices.DeleteFunc(slices.Clone(c.Sensors), func(sensor SensorID) bool {
		last := LastClock(clocks, sensor, sample.Forever)
		return last != nil && last.Agrees(c.Offset) && last.From <= c.From
	})
	if len(c.Sensors) == 0 {
		return clocks
	}
	if last := LastClock(clocks, c.Sensors[0], sample.Forever); last != nil && last.Agrees(c.Offset) { // It only reaches further back.
		c.Offset = last.Offset
	}
	isOfItsError := func(other Clock) bool { return other.Agrees(c.Offset) && max(other.Offset, -other.Offset) >= OnTime }
	if i := slices.IndexFunc(clocks, isOfItsError); i >= 0 && c.Spares {
		c.Offset = clocks[i].Offset
	}
	// Sensors that share a clock may come in separate messages.
	for i := len(clocks) - 1; i >= 0; i-- {
		other := &clocks[i]
		sameStep := max(other.From-c.From, c.From-other.From) <= 2*sample.Second
		if sameStep && other.Agrees(c.Offset) && !other.ForAll() {
			other.join(&c)
			return clocks
		}
		if slices.ContainsFunc(c.Sensors, other.Has) {
			break
		}
	}
	return bounded(append(clocks, c))
}

// bounded drops the oldest clock of a list that is too long, but never an admin's latest word.
func bounded(clocks []Clock) []Clock {
	if len(clocks) <= MaxClocks {
		return clocks
	}
	if clocks[len(clocks)-1].Spares {
		if clocks = shortened(clocks); len(clocks) <= mostInForce {
			return clocks
		}
	}
	oldest := 0
	if clocks[0].ForAll() && !slices.ContainsFunc(clocks[1:], func(c Clock) bool { return c.ForAll() }) {
		oldest = 1
	}
	return slices.Delete(clocks, oldest, oldest+1)
}

// shortened joins the last clock to an earlier one with its offset, or else drops the oldest that is no sensor's last, if there is one.
func shortened(clocks []Clock) []Clock {
	last := len(clocks) - 1
	for i, c := last-1, &clocks[last]; i >= 0 && !c.ForAll() && !slices.ContainsFunc(c.Sensors, clocks[i].Has); i-- {
		if clocks[i].Offset == c.Offset {
			clocks[i].join(c)
			return clocks[:last]
		}
	}
	spare, hasAdmins, later := -1, false, map[SensorID]bool{}
	for i, c := range slices.Backward(clocks) {
		had := len(later)
		for _, sensor := range c.Sensors {
			later[sensor] = true
		}
		if hasAdmins || !c.ForAll() && len(later) == had {
			spare = i
		}
		hasAdmins = hasAdmins || c.ForAll()
	}
	if spare < 0 {
		return clocks
	}
	return slices.Delete(clocks, spare, spare+1)
}

func (c *Clock) join(other *Clock) {
	sensors := slices.Concat(c.Sensors, other.Sensors)
	slices.Sort(sensors)
	c.Sensors, c.From = slices.Compact(sensors), min(c.From, other.From)
}
