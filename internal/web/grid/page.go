package grid

import (
	_ "embed"
	"fmt"
	"html/template"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("").Funcs(template.FuncMap{
	"clock": func(t api.Time) string { return sample.Time(t).UTC().Format("2006-01-02 15:04:05.000 UTC") },
	"after": func(t, event api.Time) string { return fmt.Sprintf("%+.3f", sample.Time(t-event).Seconds()) },
	"sum":   sumOf, "orLower": orLower, "length": lengthOf,
}).Parse(pageText))

type pageData struct {
	api.GridReport
	IsLimited bool // The account is of some farms only.
}

// tally counts the turbines of which something is true, and those of which that is not known.
type tally struct{ known, unknown int }

func (t *tally) add(is, isKnown bool) {
	if is {
		t.known++
	} else if !isKnown {
		t.unknown++
	}
}

func (t tally) String() string {
	switch {
	case t.unknown == 0:
		return fmt.Sprint(t.known)
	case t.known == 0:
		return api.NotKnown
	}
	return fmt.Sprint(t.known, " or more")
}

// sum counts a farm's turbines. The lowest voltage may be a station's.
type sum struct {
	Turbines                                 int
	Dipped, Tripped, Resumed, Unknown, Noted tally
	Lowest                                   string
}

func sumOf(farm api.GridFarm) (s sum) {
	var deepest *api.GridDip
	var mayBeLower bool
	for _, t := range farm.Turbines {
		if t.Deepest != nil && (deepest == nil || t.Deepest.Percent < deepest.Percent) {
			deepest = t.Deepest
		}
		if mayBeLower = mayBeLower || !t.HasVoltage || t.Deepest != nil && t.Deepest.Unfinished; t.Station {
			continue
		}
		s.Turbines++
		s.Dipped.add(t.Dips > 0, t.HasVoltage)
		s.Tripped.add(t.Outcome == api.Tripped, t.Outcome != api.NotKnown)
		s.Resumed.add(t.Outcome == api.Resumed, t.Outcome != api.NotKnown)
		s.Unknown.add(t.Outcome == api.NotKnown || !t.HasVoltage, true)
		s.Noted.add(t.Notes != nil, true)
	}
	if deepest != nil {
		s.Lowest = fmt.Sprintf("%.0f%%%s", deepest.Percent, orLower(deepest, mayBeLower))
	} else if mayBeLower {
		s.Lowest = api.NotKnown
	}
	return s
}

// orLower follows a dip's depth if that is only a bound. Nothing is lower than a blackout.
func orLower(dip *api.GridDip, mayBe bool) string {
	if mayBe && dip.Percent > 0.5 {
		return " or lower"
	}
	return ""
}
