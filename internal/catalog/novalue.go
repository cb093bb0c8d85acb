package catalog

import (
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

const mostNoValues = 16

// rounding is how far, as a share, two steps in float32 can take a value from its mark.
const rounding = 0x1p-22

// usualMarks are what makers send for "no value": the ends of each size of whole number, and rows of nines.
var usualMarks = []float64{
	math.MinInt16, math.MaxInt16, 1 << 15, math.MaxUint16,
	math.MinInt32, math.MaxInt32, 1 << 31, math.MaxUint32,
	math.MinInt64, math.MaxInt64, math.MaxUint64, -math.MaxFloat32, math.MaxFloat32,
	-999, -9999, -99999, -999999,
}

// usualScales are those that a gateway applies to a register before it sends the value.
var usualScales = []float64{1, 0.1, 0.01, 0.001}

// Possible returns the values that a working sensor can give. They are equal if no range is known.
func (k *Kind) Possible() (low, high float64) {
	low, high = k.reach()
	if k.Class == Direction { // A nacelle's may count a few turns.
		return min(low, -900), max(high, 900)
	}
	return low, high
}

// reach is its range, and a little more, since real sensors read beyond that.
func (k *Kind) reach() (low, high float64) {
	margin := 0.1 * (k.Max - k.Min)
	return k.Min - margin, k.Max + margin
}

// RulesOut reports whether its range shows a value to be no reading, if that is a mark.
func (k *Kind) RulesOut(v float64) bool {
	low, high := k.reach()
	if low == high {
		low, high = k.Possible()
	}
	return low < high && (v < low || v > high)
}

// IsNoValue reports whether a value is a mark for "no value": one that the sensor's row names, or a usual one that its range rules out.
func (k *Kind) IsNoValue(v float64) bool {
	return (v < k.Min || v > k.Max || k.NoValue != nil) && k.isMark(v)
}

// QualityOf is a sample's own, and bad for a mark.
func (k *Kind) QualityOf(v float64, own sample.Quality) sample.Quality {
	if k.IsNoValue(v) {
		return sample.Bad
	}
	return own
}

// FlagNoValues gives a run of the kind new qualities, in which each mark is bad. It reports false, and changes nothing, if there is no mark.
func (k *Kind) FlagNoValues(r *sample.Run) bool {
	if k.NoValue == nil && !r.Wide && k.hasAll(r.Values) {
		return false
	}
	var quality []byte
	for row := range r.Count {
		for column := range r.Sensors {
			if !k.IsNoValue(r.Value(row, column)) {
				continue
			}
			if quality == nil {
				quality = make([]byte, r.Count*r.Sensors)
				copy(quality, r.Quality)
			}
			quality[row*r.Sensors+column] |= byte(sample.Bad)
		}
	}
	if quality != nil {
		r.Quality = quality
	}
	return quality != nil
}

// hasAll reports whether none of some float32s lies beyond its range.
func (k *Kind) hasAll(values []byte) bool {
	low, high := k.Min, k.Max
	for ; len(values) >= 4; values = values[4:] {
		if v := float64(math.Float32frombits(binary.LittleEndian.Uint32(values))); v < low || v > high {
			return false
		}
	}
	return true
}

// Marks returns the values that the marks of its row give.
func (k *Kind) Marks() (values []float64) {
	scale, offset := k.scaling()
	for _, raw := range k.NoValue {
		values = append(values, float64(raw*scale)+offset)
	}
	return values
}

func (k *Kind) scaling() (scale, offset float64) {
	if k.Coding == nil {
		return 1, 0
	}
	return k.Coding.Scale, k.Coding.Offset
}

func (k *Kind) isMark(v float64) bool {
	scale, offset := k.scaling()
	if hasMark(k.NoValue, scale, offset, v) {
		return true
	}
	if !k.RulesOut(v) {
		return false
	}
	return k.Coding != nil && hasMark(usualMarks, scale, offset, v) ||
		isNearUsual[leadingBits(v)] && slices.ContainsFunc(usualScales, func(scale float64) bool { return hasMark(usualMarks, scale, 0, v) })
}

// isNearUsual spares nearly every reading that is out of range a search through the usual marks.
var isNearUsual = func() (near [1 << 16]bool) {
	for _, scale := range usualScales {
		for _, mark := range usualMarks {
			near[leadingBits(mark*scale*(1-rounding))], near[leadingBits(mark*scale*(1+rounding))] = true, true
		}
	}
	return near
}()

func leadingBits(v float64) uint16 { return uint16(math.Float64bits(v) >> 48) }

// hasMark allows for a source that scales or sends its values as float32. Whole numbers, such as a counter's, are told apart all the same.
func hasMark(marks []float64, scale, offset, v float64) bool {
	for _, raw := range marks {
		mark := float64(raw*scale) + offset
		if !(math.Abs(v-mark) <= rounding*(math.Abs(raw*scale)+math.Abs(offset))) {
			continue
		}
		areWhole := scale == 1 && mark == math.Trunc(mark) && v == math.Trunc(v) && math.Abs(mark) < 1<<53
		if !areWhole || v == mark || v == float64(float32(mark)) || v == printedAsFloat32(mark) {
			return true
		}
	}
	return false
}

// printedAsFloat32 is what a text such as 4.2949673e9 gives.
func printedAsFloat32(v float64) float64 {
	printed, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', -1, 32), 64) // One that is too large is infinite.
	return printed
}

// markSeparators leaves alone a comma between digits, which is part of a number.
var markSeparators = regexp.MustCompile(`;|, | or `)

// mayBeTwoMarks has more decimals than any maker's mark.
var mayBeTwoMarks = regexp.MustCompile(`^-?\d+,\d{4,}$|^-?\d{2,},\d{3}$`)

// noValues reads a row's marks. A register's are its numbers before the scale, or its bits in hexadecimal.
func (s *sheet) noValues(coding *Coding) (marks []float64) {
	for _, text := range markSeparators.Split(s.text("no value"), -1) {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		mark, fault := s.Parse(s.at["no value"], text)
		if digits, isHex := strings.CutPrefix(strings.ToLower(text), "0x"); isHex {
			mark, fault = coding.numberOfHex(digits)
		}
		if mayBeTwoMarks.MatchString(text) {
			fault = fmt.Sprintf("%.40q could be one mark or two: part marks by ';'", text)
		}
		if fault != "" {
			s.fault("no value", "%s", fault)
		} else if !math.IsNaN(mark) { // That is always a bad sample.
			marks = append(marks, mark)
		}
	}
	return marks
}

func (c *Coding) numberOfHex(digits string) (number float64, fault string) {
	if c == nil || !c.isWhole() {
		return 0, "hexadecimal is for a register of whole numbers: write the number as it arrives, such as -3276.8"
	}
	size := 16 * c.Width()
	bits, err := strconv.ParseUint(digits, 16, size)
	switch {
	case err != nil:
		return 0, fmt.Sprintf("%.40q is not a hexadecimal number of %d bits", "0x"+digits, size)
	case c.isSigned():
		return float64(int64(bits) << (64 - size) >> (64 - size)), ""
	}
	return float64(bits), ""
}

func (c *Coding) isWhole() bool  { return strings.Contains(c.Type, "int") }
func (c *Coding) isSigned() bool { return strings.HasPrefix(c.Type, "int") }

func (k *Kind) noValueFault() string {
	if len(k.NoValue) > mostNoValues {
		return fmt.Sprintf("a sensor may have %d marks for no value at most", mostNoValues)
	}
	if k.NoValue != nil && slices.ContainsFunc(k.Registers, func(r Register) bool { return r.Bit != nil || r.HasBits() }) {
		return "a single bit can have no mark for no value"
	}
	for _, mark := range k.NoValue {
		if math.IsNaN(mark) || math.IsInf(mark, 0) {
			return "a mark for no value must be a finite number"
		}
		if c := k.Coding; c != nil && c.isWhole() {
			low, size := 0.0, math.Ldexp(1, 16*c.Width())
			if c.isSigned() {
				low = -size / 2
			}
			if mark != math.Trunc(mark) || mark < low || mark > low+size-1 {
				return fmt.Sprintf("a register of type %s never holds %s: under 'no value', write its number before the scale, or its bits, such as 0x8000", c.Type, cell(mark))
			}
		}
	}
	return ""
}

// noValueCell ends each mark that has three decimals with a zero, so that nothing takes its point for one between thousands.
func noValueCell(marks []float64) string {
	var cells []string
	for _, mark := range marks {
		text := cell(mark)
		if _, decimals, _ := strings.Cut(text, "."); len(decimals) == 3 {
			text += "0"
		}
		cells = append(cells, text)
	}
	return strings.Join(cells, ";")
}
