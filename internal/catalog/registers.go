package catalog

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The tables of a Modbus device.
const (
	Coil     = "coil"
	Discrete = "discrete"
	Input    = "input"
	Holding  = "holding"
)

// Register is where a sensor's value begins in a Modbus device.
type Register struct {
	Table   string `json:"table"`
	Address int    `json:"address"` // From 0, as it is sent.
	// Bit, if set, picks one of a whole number's, from 0 for the lowest.
	Bit *int `json:"bit,omitempty"`
}

// Coding says how registers hold a value. That is their number, times Scale, plus Offset.
type Coding struct {
	Type         string  `json:"type"`
	LowWordFirst bool    `json:"low_word_first,omitempty"`
	Scale        float64 `json:"scale"`
	Offset       float64 `json:"offset,omitempty"`
}

var widths = map[string]int{"bool": 1, "int16": 1, "uint16": 1, "int32": 2, "uint32": 2, "float32": 2, "int64": 4, "uint64": 4, "float64": 4}

// Width is how many registers a value takes.
func (c *Coding) Width() int { return widths[c.Type] }

// HasBits reports whether the register's table has single bits, and not words.
func (r Register) HasBits() bool { return r.Table == Coil || r.Table == Discrete }

// String writes the register as a sheet has it.
func (r Register) String() string {
	if r.Bit != nil {
		return fmt.Sprintf("%s %d bit %d", r.Table, r.Address, *r.Bit)
	}
	return fmt.Sprintf("%s %d", r.Table, r.Address)
}

// registerPattern takes no bare number. Makers write 40001 both for holding 0 and for holding 40001, and a wrong guess would read another sensor.
var registerPattern = regexp.MustCompile(`^(coil|discrete|input|holding) ?(\d{1,5})(?: bit (\d\d?))?$`)

// registers reads a row's registers and their coding. One alone is the first of a whole set.
func (s *sheet) registers(count int) (registers []Register, coding *Coding) {
	for _, text := range splitAt(strings.ToLower(s.text("register")), listSeparators) {
		m := registerPattern.FindStringSubmatch(text)
		if m == nil {
			s.fault("register", "write %.40q as holding, input, coil or discrete, and then its address from 0: what a manual calls 40001 is usually holding 0", text)
			return nil, nil
		}
		r := Register{Table: m[1]}
		r.Address, _ = strconv.Atoi(m[2])
		if bit, err := strconv.Atoi(m[3]); err == nil {
			r.Bit = &bit
		}
		registers = append(registers, r)
	}
	if registers == nil {
		for _, column := range [...]string{"scale", "offset"} {
			if none := map[string]float64{"scale": 1}[column]; s.number(column, none) != none {
				s.fault(column, "only a register's number is scaled or offset, and this row has no register. Its values are kept as they come: empty this cell, and have the source send them in the row's unit")
			}
		}
		return nil, nil
	}
	coding = s.coding(registers[0])
	if next := registers[0]; len(registers) == 1 && next.Bit == nil {
		for len(registers) < count {
			next.Address += coding.Width()
			registers = append(registers, next)
		}
	}
	return registers, coding
}

func (s *sheet) coding(first Register) *Coding {
	c := &Coding{Type: strings.ToLower(s.text("register type")), Scale: s.number("scale", 1), Offset: s.number("offset", 0)}
	if first.HasBits() {
		c.Type = cmp.Or(c.Type, "bool")
	} else if first.Bit != nil {
		c.Type = cmp.Or(c.Type, "uint16")
	}
	switch order := strings.ToLower(s.text("word order")); order {
	case "", "high first", "abcd", "ab", "big endian", "big-endian":
	case "low first":
		c.LowWordFirst = true
	default:
		s.fault("word order", "the word order is high first or low first, not %.40q", order)
	}
	for i, column := range s.Columns {
		if cell := s.Text(i); s.form.column(column.Heading) == "" && s.bearsOnCoding(column.Heading, cell) {
			s.faults.add("%s, %v", s.form.name, s.Errorf(i, "this seems to say how the register is read: say that under 'scale' or 'word order', or delete the column"))
		}
	}
	return c
}

// Makers' lists have such columns, and differ on what they mean: one's gain multiplies, and another's divides.
var (
	factorHeading = regexp.MustCompile(`(?i)\b(scal(e|ing)|factor|gain|divi(sor|der)|resolution)\b`)
	codingHeading = regexp.MustCompile(`(?i)\b(decimals?|swap|endian(ness)?)\b`)
)

// bearsOnCoding reports whether passing over a cell of an unknown column could give a register a wrong value.
func (s *sheet) bearsOnCoding(heading, cell string) bool {
	heading, cell = strings.ReplaceAll(heading, "_", " "), strings.ToLower(cell)
	if isOfOrder := strings.Contains(strings.ToLower(heading), "swap") || strings.Contains(strings.ToLower(heading), "endian"); isOfOrder && s.text("word order") != "" || !isOfOrder && s.text("scale") != "" {
		return false
	}
	return factorHeading.MatchString(heading) && !slices.Contains([]string{"", "-", "1"}, cell) ||
		codingHeading.MatchString(heading) && !slices.Contains([]string{"", "-", "0", "no", "big"}, cell)
}

func (k *Kind) registerFault() string {
	switch c := k.Coding; {
	case len(k.Registers) == 0 && c == nil:
		return ""
	case len(k.Registers) != k.Count:
		return fmt.Sprintf("there are %d registers, and the count is %d: give one for each sensor, or only the first", len(k.Registers), k.Count)
	case c == nil || c.Width() == 0:
		return "the register type must be one of int16, uint16, int32, uint32, float32, int64, uint64, float64 and bool"
	case c.Scale == 0 || math.IsNaN(c.Scale+c.Offset) || math.IsInf(c.Scale+c.Offset, 0):
		return "the scale and the offset must be numbers, and the scale can't be 0"
	}
	for _, r := range k.Registers {
		switch width := k.Coding.Width(); {
		case !slices.Contains([]string{Coil, Discrete, Input, Holding}, r.Table):
			return fmt.Sprintf("a register's table is holding, input, coil or discrete, not %.40q", r.Table)
		case r.Address < 0 || r.Address > 1<<16-width:
			return fmt.Sprintf("%s does not lie within the addresses 0 to 65535", r)
		case r.HasBits() && k.Coding.Type != "bool":
			return fmt.Sprintf("%s is a single bit, so its register type is bool", r)
		case r.Bit != nil && (!k.Coding.isWhole() || *r.Bit < 0 || *r.Bit >= 16*width):
			return fmt.Sprintf("%s is not in a whole number of that many bits: they count from 0", r)
		}
	}
	return ""
}

// registerCells writes the columns from 'register' to 'offset'.
func registerCells(k *Kind) []string {
	if k.Coding == nil {
		return make([]string, 5)
	}
	var registers []string
	for _, r := range k.Registers {
		registers = append(registers, r.String())
	}
	order := ""
	if k.Coding.LowWordFirst {
		order = "low first"
	}
	return []string{strings.Join(registers, ";"), k.Coding.Type, order, cell(k.Coding.Scale), cell(k.Coding.Offset)}
}
