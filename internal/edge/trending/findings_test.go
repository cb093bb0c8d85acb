package trending

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

const firstJudged trend.Period = 3_000_000

// judged is a farm's ledger with one rule on trends. Its periods count from firstJudged.
type judged struct {
	*testing.T
	farm *state.State
	cat  *catalog.Catalog
	text string
	// stat gives a sensor's part of a row, or nil if there is no row.
	stat func(sensor string, turbine int, p trend.Period) *trend.Stat
}

func flat(v float32) *trend.Stat { return &trend.Stat{Mean: v, Min: v, Max: v, Count: 600} }

func (j *judged) apply(at trend.Period, c state.Command) {
	c.Now, c.Logic = (firstJudged+at).Start()+3*sample.Minute, state.Logic5
	j.farm.Apply(j.farm.Index+1, &c)
}

// importLayout gives the rule a new version, as any import does.
func (j *judged) importLayout(at trend.Period, rows string) {
	if j.farm == nil {
		j.farm = state.New(1)
	}
	j.cat = must.Get(catalog.Import(j.cat, strings.NewReader(fmt.Sprintf("name,unit,hz\npower,kW,1\nwind speed,m/s,1\ndoor,,%d", at+1)), strings.NewReader("farm,turbine\n"+rows)))
	rule := records.Rule{ID: 1, Version: j.cat.Version, Catalog: j.cat.Version, Text: j.text, Plan: *lang.Check(j.text, j.cat, nil).Plan}
	j.apply(at, state.Command{Config: &records.Config{Version: j.cat.Version, Catalog: j.cat, Rules: []records.Rule{rule}}})
}

// want judges up to a period, and compares the ledger's alerts. To judge once more must find nothing new.
func (j *judged) want(last trend.Period, want string) {
	j.Helper()
	var m Maker
	m.Farm, m.Read = 1, func(read func(*state.State)) { read(j.farm) }
	for again := range 2 {
		c := m.cases()[0]
		c.Source = j.rows
		c.recall(j.farm)
		findings, _, err := c.find(firstJudged+last+1-trend.Day, firstJudged+last)
		if err != nil || again > 0 && findings != nil {
			j.Fatal(findings, err)
		}
		j.apply(last+1, state.Command{Trends: &state.TrendFindings{Line: c.line, Watch: c.watch, Findings: findings, Under: c.watchesOf(findings)}})
	}
	var got []string
	for _, a := range j.farm.TrendAlerts(0) {
		text := fmt.Sprintf("T%d v%d %s %d-", a.Key.Turbine, a.Version, a.Standing, asJudged(a).Period-firstJudged)
		if a.Ended != 0 {
			text += fmt.Sprint(trend.PeriodOf(a.Ended) - 1 - firstJudged)
		}
		got = append(got, text)
	}
	if strings.Join(got, ", ") != want {
		j.Errorf("after period %d the ledger has %q, want %q", last, got, want)
	}
}

func (j *judged) rows(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
	for p := from; p < to; p++ {
		for turbine := 1; turbine <= 2; turbine++ {
			if s := j.stat(j.cat.Kinds[kind].Name, turbine, p-firstJudged); s != nil {
				must.Do(visit(&trend.Row{Group: sample.Group{Turbine: turbine, Kind: kind}, Period: p, Stats: []trend.Stat{*s}}))
			}
		}
	}
	return nil
}

func TestLateRowsAreJudgedByTheVersionOfTheirTime(t *testing.T) {
	for _, layout := range []string{"1,1", "1,1\n1,2", "1,2"} {
		var peak float32
		j := &judged{T: t, text: "read power | change over 70 min | warn if above 20", stat: func(_ string, _ int, p trend.Period) *trend.Stat {
			return flat(map[trend.Period]float32{2: peak}[p])
		}}
		j.importLayout(0, "1,1")
		j.want(4, "")
		j.importLayout(5, layout)
		peak = 40
		j.want(6, "T1 v1 confirmed 2-3")
		peak = 10
		j.want(7, "T1 v1 withdrawn 2-3")
	}
}

func TestAnEpisodeGoesOnThroughAnImport(t *testing.T) {
	j := &judged{T: t, text: "read power | rolling max 70 min | warn if above 20", stat: func(_ string, _ int, p trend.Period) *trend.Stat {
		return flat(map[trend.Period]float32{2: 40}[p])
	}}
	j.importLayout(0, "1,1")
	j.want(3, "T1 v1 confirmed 2-")
	j.importLayout(5, "1,1\n1,2")
	j.want(4, "T1 v1 confirmed 2-, T2 v2 confirmed 4-")
	j.want(12, "T1 v1 confirmed 2-9, T2 v2 confirmed 4-9")
	for last := trend.Day; last < trend.Day+12; last++ {
		j.want(last, "T1 v1 confirmed 2-9, T2 v2 confirmed 4-9")
	}
}

func TestOnlyAbsentRowsLeaveAnAlertStandingWithNoValue(t *testing.T) {
	for name, c := range map[string]struct {
		power, wind *trend.Stat
		want        string
	}{
		"the gate was closed":   {flat(0), flat(1), "T1 v1 withdrawn -1-"},
		"the import is removed": {&trend.Stat{}, &trend.Stat{}, "T1 v1 withdrawn -1-"},
		"the rows are lost":     {nil, nil, "T1 v1 confirmed -1-2"},
	} {
		t.Run(name, func(t *testing.T) {
			early := map[string]*trend.Stat{"power": flat(0), "wind speed": flat(10)}
			j := &judged{T: t, text: "read power | only while wind speed above 6 | rolling mean 2 hours | warn if below 100", stat: func(sensor string, _ int, p trend.Period) *trend.Stat {
				if p > 0 {
					return flat(200)
				}
				return early[sensor]
			}}
			j.importLayout(0, "1,1")
			j.want(0, "T1 v1 confirmed -1-")
			early["power"], early["wind speed"] = c.power, c.wind
			j.want(5, c.want)
		})
	}
}

// The gateway is away from late in period -4 until period -1.
func TestAnAlertNamesTheRowsThatItLacked(t *testing.T) {
	isAway := true
	j := &judged{T: t, text: "read power | rolling mean 70 min | warn if above 80", stat: func(_ string, _ int, p trend.Period) *trend.Stat {
		switch {
		case isAway && p > -4 && p < -1:
			return nil
		case isAway && p == -4:
			return &trend.Stat{Mean: 85, Count: 500}
		}
		return flat(85)
	}}
	j.importLayout(0, "1,1")
	j.want(-1, "T1 v1 confirmed -1-")
	hole := sample.Span{From: (firstJudged - 4).Start() - 1, To: (firstJudged - 1).Start() - 1}
	if a := j.farm.TrendAlerts(0)[0]; len(a.Without) != 1 || a.Without[0].Span != hole || !strings.Contains(a.StandingReason, "without") {
		t.Errorf("it is without %v: %s", a.Without, a.StandingReason)
	}
	isAway = false
	j.want(0, "T1 v1 confirmed -1-")
	if a := j.farm.TrendAlerts(0)[0]; a.Without != nil || strings.Contains(a.StandingReason, "without") {
		t.Errorf("after the backlog it is without %v: %s", a.Without, a.StandingReason)
	}
}

func TestRowsThatComeDaysLateAreJudgedOrDeclared(t *testing.T) {
	const late, last = 20 * trend.Day, 25 * trend.Day
	for window, want := range map[string]string{"70 min": "1 alerts, unjudged: false", "29 days": "0 alerts, unjudged: true"} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until((firstJudged + last).End().UTC()))
			j := &judged{T: t, text: "read power | change over " + window + " | warn if above 20"}
			j.importLayout(0, "1,1")
			m, past := makerWith(t, 1), history{}
			m.Farm, m.Read = 1, func(read func(*state.State)) { read(j.farm) }
			m.Table = func() *route.Table { return &route.Table{} }
			m.Commit = func(_ context.Context, c state.Command) error { j.apply(last+1, c); return nil }
			for _, p := range []trend.Period{late - 7, late} {
				row := trend.Row{Group: sample.Group{Turbine: 1}, Period: firstJudged + p, Version: 1, Stats: []trend.Stat{*flat(10 * float32(p))}}
				must.Do(m.Store.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
				for range 2 {
					past.update(t.Context(), m.Store, 1)
					m.verdicts.byWatch = m.judgeDue(t.Context(), past, firstJudged+last)
				}
			}
			unjudged := j.farm.Lines[m.cases()[0].line].Unjudged
			if got := fmt.Sprintf("%d alerts, unjudged: %v", len(j.farm.TrendAlerts(0)), unjudged.Meets((firstJudged + late).Span())); got != want {
				t.Errorf("over %s: %s, want %s", window, got, want)
			}
		})
	}
}

// The hotter turbine stops reporting for two days, in which the other has a fault of its own.
func TestAnEpisodeWaitsForAMemberForLongerThanIsJudgedAgain(t *testing.T) {
	const fault, back = 200, 2 * trend.Day
	j := &judged{T: t, text: "read power | rolling min 70 min | group by farm | take highest | warn if above 80", stat: func(_ string, turbine int, p trend.Period) *trend.Stat {
		switch {
		case turbine == 1 && p < 3, turbine == 2 && p >= fault-6 && p <= fault:
			return flat(100)
		case turbine == 1 && p < back:
			return nil
		}
		return flat(60)
	}}
	j.importLayout(0, "1,1\n1,2\n1,4")
	j.want(5, "T0 v1 confirmed -1-")
	j.importLayout(6, "1,1\n1,2\n1,3\n1,4")
	j.want(100, "T0 v1 confirmed -1-")
	j.want(fault-1, "T0 v1 confirmed -1-")
	if !j.farm.TrendAlerts(0)[0].Unchecked {
		t.Error("the alert counts as checked")
	}
	j.want(fault, "T0 v1 confirmed -1-, T0 v2 confirmed 200-")
	j.want(back, "T0 v1 confirmed -1-201, T0 v2 confirmed 200-201")
}

func TestAnEpisodeEndsWithoutTheMembersThatItNeverHad(t *testing.T) {
	j := &judged{T: t, text: "read power | rolling min 70 min | group by farm | take highest | warn if above 80", stat: func(_ string, _ int, p trend.Period) *trend.Stat {
		return flat(280 - float32(p))
	}}
	j.importLayout(0, "1,2\n1,4")
	j.want(5, "T0 v1 confirmed -1-")
	j.importLayout(6, "1,1\n1,2\n1,3\n1,4")
	j.want(100, "T0 v1 confirmed -1-")
	j.want(201, "T0 v1 confirmed -1-200")
}

// Both turbines stop twice, with a mean that then rises as old periods drop out. Release 0.4.0 rang for that.
func TestAnUpgradeChangesNoEarlierAlert(t *testing.T) {
	j := &judged{T: t, text: "read power | only while wind speed above 6 | rolling mean 70 min | warn if above 80", stat: func(sensor string, turbine int, p trend.Period) *trend.Stat {
		switch at := (p + 20) % 20; {
		case sensor == "wind speed" && at > 8 && at < 15:
			return flat(0)
		case at == 8 && turbine == 1:
			return flat(85)
		}
		return flat(60)
	}}
	j.importLayout(0, "1,1\n1,2")
	j.farm.Started, j.farm.Logic5At = 1, (firstJudged+20).Start()+sample.Minute
	j.want(18, "T1 v1 confirmed 14-15")
	j.want(40, "T1 v1 confirmed 14-15")
	job, a := ontrends.Job{Condition: &lang.Check(j.text, j.cat, nil).Plan.Condition, Catalog: j.cat, Farm: 1, Source: j.rows}, j.farm.TrendAlerts(0)[0]
	if value := must.Get(job.Recompute(a.Key, a.Time, a.Value)); value != 85 {
		t.Errorf("its value is recomputed as %v", value)
	}
}
