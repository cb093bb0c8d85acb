package lang

import (
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// unit converts to the first unit of its quantity: value*scale + offset.
type unit struct {
	symbol, quantity string
	scale, offset    float64
}

const temperature, speed, acceleration, power, percentage = "a temperature", "a speed", "an acceleration", "a power", "a percentage"

// kindred lists quantities that describe the same thing, so that a limit in one is no slip for another.
var kindred = [][]string{
	{speed, acceleration, "a length", "a speed of rotation", "a frequency", "an angle"},
	{power, "a reactive power", "an apparent power", "an energy", "a current", "a voltage"},
	{"a force", "a torque", "a strain", "a pressure"},
}

// couldBeLeftOver reports whether a limit's unit may be left over from a copied rule, and its number right.
func couldBeLeftOver(typed, own unit) bool {
	_, known := units[foldUnit(own.symbol)]
	akin := slices.ContainsFunc(kindred, func(family []string) bool {
		return slices.Contains(family, typed.quantity) && slices.Contains(family, own.quantity)
	})
	return known && !akin && typed.quantity != percentage && own.quantity != percentage
}

var units = func() map[string]unit {
	all := map[string]unit{}
	quantity := ""
	add := func(scale, offset float64, spellings string) {
		list := strings.Split(spellings, "|")
		for _, s := range list {
			all[foldUnit(s)] = unit{list[0], quantity, scale, offset}
		}
	}
	scaled := func(q string, list ...any) {
		quantity = q
		for i := 0; i < len(list); i += 2 {
			add(list[i+1].(float64), 0, list[i].(string))
		}
	}
	scaled(temperature, "°C|C|degC|degree C|degrees C|celsius|centigrade|degrees celsius|deg celsius|oC|Grad C|Grad Celsius", 1.0)
	add(5.0/9, -160.0/9, "°F|F|degF|degree F|degrees F|fahrenheit|degrees fahrenheit")
	add(1, -273.15, "K|kelvin")
	scaled("an angle", "degrees|degree|deg|degs|°", 1.0, "rad|radians", 180/math.Pi)
	scaled("a pressure", "bar|bars", 1.0, "mbar|millibar|hPa", 1e-3, "Pa", 1e-5, "kPa", 1e-2, "MPa", 10.0, "psi", 0.0689475729316836)
	scaled(power, "W|watt|watts", 1.0, "kW|kilowatt|kilowatts", 1e3, "MW|megawatt|megawatts", 1e6, "GW", 1e9)
	scaled("a reactive power", "var", 1.0, "kvar", 1e3, "Mvar", 1e6)
	scaled("an apparent power", "VA", 1.0, "kVA", 1e3, "MVA", 1e6)
	scaled("an energy", "Wh", 1.0, "kWh", 1e3, "MWh", 1e6)
	scaled("a voltage", "V|volt|volts", 1.0, "mV", 1e-3, "kV", 1e3)
	scaled("a current", "A|amp|amps|ampere|amperes", 1.0, "mA", 1e-3, "kA", 1e3)
	scaled("a frequency", "Hz|hertz", 1.0, "kHz", 1e3)
	scaled("a speed of rotation", "rpm|r/min|rev/min|1/min|U/min|min-1|min^-1", 1.0, "rad/s", 30/math.Pi)
	scaled(speed, "m/s|m/sec|mps|metres/second|meters/second|m s-1|m s^-1", 1.0, "mm/s|mm/sec", 1e-3, "km/h|kph|kmh", 1/3.6,
		"mph", 0.44704, "knots|knot|kt|kts", 1852.0/3600, "in/s|ips", 0.0254)
	scaled(acceleration, "m/s²|m/s2|m/s^2|m s-2|m s^-2", 1.0, "g", 9.80665, "mg", 9.80665e-3)
	scaled("a torque", "Nm|N·m|N-m", 1.0, "kNm|kN·m|kN-m", 1e3, "MNm", 1e6)
	scaled("a force", "N", 1.0, "kN", 1e3, "MN", 1e6)
	scaled("a strain", "µm/m|um/m|microstrain|µε", 1.0, "mm/m", 1e3)
	scaled("a length", "m|metres|meters", 1.0, "mm", 1e-3, "cm", 1e-2, "µm|um", 1e-6, "ft", 0.3048)
	scaled(percentage, "%|percent|per cent|pct", 1.0)
	return all
}()

var timeUnits = func() map[string]sample.Time {
	all := map[string]sample.Time{}
	for length, spellings := range map[sample.Time]string{
		sample.Millisecond:     "ms msec msecs millisecond milliseconds",
		sample.Second:          "s sec secs second seconds",
		sample.Minute:          "m min mins minute minutes",
		sample.Hour:            "h hr hrs hour hours",
		24 * sample.Hour:       "d day days",
		7 * 24 * sample.Hour:   "week weeks",
		30 * 24 * sample.Hour:  "month months",
		365 * 24 * sample.Hour: "year years",
	} {
		for s := range strings.FieldsSeq(spellings) {
			all[s] = length
		}
	}
	return all
}()

var perSymbols = map[sample.Time]string{sample.Second: "/s", sample.Minute: "/min", sample.Hour: "/h"}

func foldUnit(s string) string {
	return strings.ReplaceAll(strings.ReplaceAll(" "+lookAlikes.Replace(strings.ToLower(s)), " per ", "/"), " ", "")
}

// unitMarks are what headings have in place of a space, or after a short word, as in deg_C and Deg. C.
var unitMarks = strings.NewReplacer("_", " ", ".", " ")

// unitOf looks up a catalogue's unit. One that is not known converts only to itself.
func unitOf(symbol string) unit {
	u, ok := units[foldUnit(unitMarks.Replace(symbol))]
	// Rules ignore capitals, but a catalogue that says mW does not mean MW.
	if !ok || symbol[0] != u.symbol[0] && strings.EqualFold(symbol, u.symbol) && len(symbol) > 1 &&
		strings.ContainsRune("mM", rune(symbol[0])) && symbol != strings.ToLower(symbol) && symbol != strings.ToUpper(symbol) {
		u = unit{quantity: "in " + symbol, scale: 1}
	}
	u.symbol = symbol
	return u
}

// SameUnit reports whether two symbols, as a catalogue or a header has them, spell one unit.
func SameUnit(a, b string) bool {
	x, y := unitOf(a), unitOf(b)
	x.symbol, y.symbol = "", ""
	return x == y
}

// Conversion returns what turns a value in one unit into one in another, if both are of one quantity.
func Conversion(from, to string) (scale, shift float64, ok bool) {
	x, y := unitOf(from), unitOf(to)
	scale, shift = measure{unit: y}.conversion(x)
	return scale, shift, x.quantity == y.quantity
}

// measure is the unit of a value at some point of a rule.
type measure struct {
	unit
	per        sample.Time // Set for a rate of change.
	difference bool        // Converts without an offset.
	mixed      bool        // Each sensor has its own unit.
}

func (m measure) String() string { return m.symbol + perSymbols[m.per] }

// conversion returns what turns a value in from into one in m.
func (m measure) conversion(from unit) (scale, shift float64) {
	if m.difference {
		return from.scale / m.scale, 0
	}
	return from.scale / m.scale, (from.offset - m.offset) / m.scale
}

const exactDigits = 12

// write spells a value with its unit. A rate goes by whichever time gives a round number.
func (m measure) write(v float64) string {
	for _, per := range []sample.Time{m.per, sample.Second, sample.Minute, sample.Hour} {
		if m.per == 0 {
			break
		}
		if short := rounded(v*float64(per)/float64(m.per), 6); rounded(short*float64(m.per)/float64(per), exactDigits) == v {
			v, m.per = short, per
			break
		}
	}
	if symbol := m.String(); symbol != "" && !strings.HasPrefix(symbol, "°") && symbol[0] != '%' && symbol[0] != '/' {
		return decimal(v) + " " + symbol
	}
	return decimal(v) + m.String()
}

// writeRange spells "49.5 to 50.5 Hz".
func (m measure) writeRange(low float64, join string, high float64) string {
	first, second := m.write(low), m.write(high)
	if suffix := strings.TrimLeft(second, "-.0123456789"); suffix == strings.TrimLeft(first, "-.0123456789") {
		first = strings.TrimSuffix(first, suffix)
	}
	return first + " " + join + " " + second
}

// saysOnlyDegrees reports whether a unit as typed, which may be a rate, names no scale of temperature.
func saysOnlyDegrees(typed string) bool {
	folded, _, _ := strings.Cut(foldUnit(typed), "/")
	return units[folded].symbol == "degrees"
}

// parse reads a unit typed after a limit on a value in m.
func (m measure) parse(typed string) (u unit, per sample.Time, ok bool) {
	plain := func(folded string) (unit, bool) {
		u, ok := units[folded]
		if folded == foldUnit(m.symbol) || u.symbol == "degrees" && m.quantity == temperature {
			return m.unit, true
		}
		return u, ok
	}
	folded := foldUnit(typed)
	whole, known := plain(folded)
	if i := strings.LastIndexByte(folded, '/'); i >= 0 && (!known || m.per != 0) {
		if u, ok := plain(folded[:i]); (ok || i == 0) && timeUnits[folded[i+1:]] != 0 {
			if i == 0 {
				u = m.unit
			}
			return u, timeUnits[folded[i+1:]], true
		}
	}
	return whole, 0, known
}
