package lang

import (
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// interval is a closed range. Nothing is known of one with an infinite end.
type interval struct{ low, high float64 }

var anything = interval{math.Inf(-1), math.Inf(1)}

func (i interval) known() bool { return !math.IsInf(i.low, 0) && !math.IsInf(i.high, 0) }

func (i interval) has(x float64) bool { return i.low <= x && x <= i.high }

func (i interval) width() float64 { return i.high - i.low }

func (i interval) size() float64 { return max(-i.low, i.high) }

func (i interval) hull(o interval) interval { return interval{min(i.low, o.low), max(i.high, o.high)} }

func declared(low, high float64) interval {
	if low >= high {
		return anything
	}
	return interval{low, high}
}

// value is what is known of the value that flows from one step to the next.
type value struct {
	measure
	subject  string     // What to call it in a message.
	reach    interval   // What working sensors can give.
	usual    interval   // What a healthy turbine gives.
	wraps    bool       // It is a direction.
	unscaled bool       // It is a direction that may be signed, with no range to say so.
	swings   bool       // It is a raw vibration.
	counts   bool       // It only rises, unless it wraps or is reset.
	whole    bool       // It is a whole number.
	level    plan.Level // What has been merged into one value; "" for single sensors.
	derived  bool       // It is no longer on the scale of the sensors' own readings.
}

// valueOf describes the readings of some sensors.
func (c *checker) valueOf(list []plan.Sensors) value {
	var v value
	for i, s := range list {
		k := &c.cat.Kinds[s.Kind]
		u, reach, usual := unitOf(k.Unit), declared(k.Min, k.Max), declared(k.UsualMin, k.UsualMax)
		if i == 0 {
			v = value{measure: measure{unit: u}, reach: reach, usual: usual, wraps: true, swings: true, counts: true, whole: true}
		}
		v.mixed = v.mixed || u.quantity != v.quantity || u.scale != v.scale || u.offset != v.offset
		v.reach, v.usual = v.reach.hull(reach), v.usual.hull(usual)
		v.wraps = v.wraps && k.Class == catalog.Direction
		v.unscaled = v.unscaled || k.MayBeSigned()
		v.swings, v.counts = v.swings && swings(k), v.counts && k.Class == catalog.Counter
		v.whole = v.whole && (k.Class == catalog.State || k.Class == catalog.Switch)
	}
	if v.mixed {
		v.unit, v.reach, v.usual = unitOf(""), anything, anything
	}
	v.subject = both(firstFew(c.names.spell(list)))
	return v
}

// becomes turns the value into something calculated from it.
func (v *value) becomes(subject string, reach interval, difference bool) {
	v.subject, v.reach, v.usual = subject, reach, anything
	v.difference, v.wraps, v.derived = v.difference || difference, false, true
	v.swings, v.counts, v.whole = false, false, false
}

func (v *value) measuredIn() string {
	has, is := " has", " is"
	if strings.HasSuffix(v.subject, "s") && !v.derived || strings.Contains(v.subject, " and ") {
		has, is = " have", " are"
	}
	if v.String() == "" {
		return capital(v.subject) + has + " no unit"
	}
	return capital(v.subject) + is + " measured in " + v.String()
}

// levels is the order in which values can be merged.
var levels = []plan.Level{"", plan.Turbine, plan.Feeder, plan.Farm}

func wider(a, b plan.Level) bool { return slices.Index(levels, a) > slices.Index(levels, b) }
