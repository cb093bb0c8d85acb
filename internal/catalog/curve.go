package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// CurvePoint is the power that a model gives at one mean wind speed. A catalogue's are in m/s and kW.
type CurvePoint struct {
	Wind  float64 `json:"wind"`
	Power float64 `json:"power"`
}

const mostCurvePoints, strongestWind = 200, 100

const curveNumber = `([-+]?\d+(?:[.,]\d+)?)`

var (
	curveItem      = regexp.MustCompile(`(?i)^` + curveNumber + `(?: ?m/s)? ?[=:] ?` + curveNumber + `(?: ?kW)?$`)
	mayBeThousands = regexp.MustCompile(`^[-+]?[1-9]\d?[.,]\d{3}$`) // No turbine gives 100 MW.
)

// powerCurve reads a cell such as "3=0; 4=80; 12.5=2000" into its row's model.
func (s *sheet) powerCurve(m *Model) {
	var curve []CurvePoint
	for _, item := range splitAt(s.text("power curve"), ";") {
		numbers := curveItem.FindStringSubmatch(item)
		if numbers == nil {
			s.fault("power curve", "%.40q is not a wind speed in m/s and its power in kW: write 3=0; 4=80; 12.5=2000", item)
			return
		}
		if mayBeThousands.MatchString(numbers[2]) {
			s.fault("power curve", "%.40q is not a wind speed and a power that has one reading: %s could have decimals or thousands, so write it with no mark, or with more or fewer than three decimals", item, numbers[2])
			return
		}
		curve = append(curve, CurvePoint{parsePlain(numbers[1]), parsePlain(numbers[2])})
	}
	slices.SortStableFunc(curve, func(a, b CurvePoint) int { return cmp.Compare(a.Wind, b.Wind) })
	switch {
	case curve == nil:
	case curveFault(curve) != "":
		s.fault("power curve", "%s", curveFault(curve))
	case m.PowerCurve != nil && !slices.Equal(m.PowerCurve, curve):
		s.fault("power curve", "an earlier row gives the model %q another curve: give it once, or make this turbine a model of its own", m.Name)
	default:
		m.PowerCurve = curve
	}
}

func curveFault(curve []CurvePoint) string {
	if len(curve) == 1 || len(curve) > mostCurvePoints {
		return fmt.Sprintf("a power curve has 2 to %d points", mostCurvePoints)
	}
	for i, p := range curve {
		if p.Wind < 0 || p.Wind > strongestWind {
			return fmt.Sprintf("%v m/s is no wind speed: each point has the wind first, and then the power", p.Wind)
		}
		if i > 0 && p.Wind <= curve[i-1].Wind {
			return fmt.Sprintf("the wind speed %v must be listed once, in rising order", p.Wind)
		}
	}
	return ""
}

func curveCell(curve []CurvePoint) string {
	items := make([]string, len(curve))
	for i, p := range curve {
		items[i] = cell(p.Wind) + "=" + cell(p.Power)
		if mayBeThousands.MatchString(cell(p.Power)) {
			items[i] += "0"
		}
	}
	return strings.Join(items, ";")
}
