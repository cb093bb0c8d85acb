package sample

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Status is a quality as it was written.
type Status struct {
	Quality Quality
	// Code is its number, if it has one. IsDecimal says that this may be OPC Classic's.
	Code      uint32
	IsDecimal bool
}

// An OPC UA status has its severity in the top two bits, and a sub-code in the rest of the top half. If the rest has dataValue, it may have these bits.
const (
	dataValue, overflowBit = 0x400, 0x80
	infoType, infoBits     = 0xC00, 0x39F
)

// Overflowed reports whether an OPC UA server has dropped values before the one that has the status.
func (s Status) Overflowed() bool { return s.Code&(infoType|overflowBit) == dataValue|overflowBit }

// OfValue returns an OPC UA status without the bits that are about its delivery.
func (s Status) OfValue() uint32 {
	const limitBits = 0x300
	if s.Code&infoType == dataValue && s.Code&limitBits != 0 {
		return s.Code & (0xFFFF0000 | dataValue | limitBits)
	}
	return s.Code & 0xFFFF0000
}

// StatusOf reads an OPC UA status.
func StatusOf(code uint32) Status { return Status{Quality: severity(code), Code: code} }

// ParseStatus reads:
//   - a word or an OPC UA name, such as "good", "stale" or "StatusBadSensorFailure";
//   - an OPC UA status in hexadecimal, alone or in brackets at the end, such as "OK (0x0)";
//   - true or false;
//   - a whole number, as QualityOfCode reads it.
func ParseStatus(text []byte) (Status, error) {
	s := strings.ToLower(strings.TrimSpace(string(text)))
	if i := strings.LastIndex(s, "(0x"); i >= 0 {
		s = strings.TrimSuffix(s[i+1:], ")")
	}
	name := strings.TrimPrefix(s, "status")
	switch {
	case strings.HasPrefix(name, "good") || name == "ok" || name == "true" || name == "t":
		return Status{}, nil
	case strings.HasPrefix(name, "uncertain") || name == "stale":
		return Status{Quality: Uncertain}, nil
	case strings.HasPrefix(name, "bad") || name == "false" || name == "f":
		return Status{Quality: Bad}, nil
	}
	if digits, ok := strings.CutPrefix(s, "0x"); ok {
		if code, err := strconv.ParseUint(digits, 16, 32); err == nil {
			return StatusOf(uint32(code)), nil
		}
	}
	number, err := strconv.ParseFloat(s, 64)
	if err != nil || number != math.Trunc(number) || number < math.MinInt32 || number > math.MaxUint32 {
		return Status{}, fmt.Errorf("the quality must be good, uncertain, bad or an OPC status, not %.80q", text)
	}
	code := uint32(int64(number))
	return Status{QualityOfCode(code), code, true}, nil
}

// QualityOfCode reads the numbers of OPC Classic and Sparkplug, in which 192 is good and 0 is bad, and OPC UA's statuses but for 0.
func QualityOfCode(code uint32) Quality {
	const sparkplugStale = 500
	// OPC Classic has its severity in the top two bits of one byte.
	const classicUncertain, classicGood = 1, 3
	switch {
	case code > math.MaxUint16 || code&^infoBits == dataValue:
		return severity(code)
	case code>>6 == classicGood:
		return 0
	case code>>6 == classicUncertain || code == sparkplugStale:
		return Uncertain
	}
	return Bad
}

// severity reads the top two bits of an OPC UA status.
func severity(status uint32) Quality {
	return [...]Quality{0, Uncertain, Bad, Bad}[status>>30]
}
