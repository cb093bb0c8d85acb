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
	"sum":   sumOf,
}).Parse(pageText))

type pageData struct {
	api.GridReport
	IsLimited bool // The account is of some farms only.
}

// sum counts a farm's turbines. The deepest dip may be a station's.
type sum struct {
	Turbines, Dipped, Tripped, Unknown, Noted int
	Deepest                                   *api.GridDip
	OrLower                                   bool
}

func sumOf(farm api.GridFarm) (s sum) {
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	for _, t := range farm.Turbines {
		if t.Deepest != nil && (s.Deepest == nil || t.Deepest.Percent < s.Deepest.Percent) {
			s.Deepest = t.Deepest
		}
		if s.OrLower = s.OrLower || t.Deepest != nil && t.Deepest.Unfinished; t.Station {
			continue
		}
		s.Turbines++
		count(&s.Dipped, t.Dips > 0)
		count(&s.Tripped, t.Outcome == api.Tripped)
		count(&s.Unknown, t.Outcome == api.NotKnown || !t.HasVoltage)
		count(&s.Noted, t.Notes != nil)
	}
	return s
}
