package field

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// ParseQuality reads a quality as any format writes it, so that one text means the same in all:
//   - a word or an OPC UA name, such as "good", "stale" or "StatusBadSensorFailure";
//   - an OPC UA status in hexadecimal, alone or in brackets at the end, such as "OK (0x0)";
//   - true or false;
//   - a whole number, as QualityOfCode reads it.
func ParseQuality(text []byte) (sample.Quality, error) {
	s := strings.ToLower(strings.TrimSpace(string(text)))
	if i := strings.LastIndex(s, "(0x"); i >= 0 {
		s = strings.TrimSuffix(s[i+1:], ")")
	}
	name := strings.TrimPrefix(s, "status")
	switch {
	case strings.HasPrefix(name, "good") || name == "ok" || name == "true" || name == "t":
		return 0, nil
	case strings.HasPrefix(name, "uncertain") || name == "stale":
		return sample.Uncertain, nil
	case strings.HasPrefix(name, "bad") || name == "false" || name == "f":
		return sample.Bad, nil
	}
	if digits, ok := strings.CutPrefix(s, "0x"); ok {
		if status, err := strconv.ParseUint(digits, 16, 32); err == nil {
			return severity(uint32(status)), nil
		}
	}
	code, err := strconv.ParseFloat(s, 64)
	if err != nil || code != math.Trunc(code) || code < math.MinInt32 || code > math.MaxUint32 {
		return 0, fmt.Errorf("the quality must be good, uncertain, bad or an OPC status, not %.80q", text)
	}
	return QualityOfCode(uint32(int64(code))), nil
}

// QualityOfCode reads the numbers of OPC Classic and Sparkplug, in which 192 is good and 0 is bad, and
// OPC UA's statuses that are not good. OPC UA's good is 0 too, so it has to be written as a word or as 0x0.
func QualityOfCode(code uint32) sample.Quality {
	const sparkplugStale = 500
	// OPC Classic has its severity in the top two bits of one byte.
	const classicUncertain, classicGood = 1, 3
	switch {
	case code>>6 == classicGood:
		return 0
	case code>>6 == classicUncertain || code == sparkplugStale || severity(code) == sample.Uncertain:
		return sample.Uncertain
	}
	return sample.Bad
}

// severity reads the top two bits of an OPC UA status.
func severity(status uint32) sample.Quality {
	return [...]sample.Quality{0, sample.Uncertain, sample.Bad, sample.Bad}[status>>30]
}
