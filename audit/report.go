package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/check"
	"github.com/windsnap/windsnap/audit/record"
)

// summary is the report's last line.
type summary struct {
	Seed     uint64 `json:"seed"`
	Story    string `json:"story"`
	Findings int    `json:"findings"`
	// LateAlerts are the findings of promise 7, which an overloaded computer causes too. Stall shows one.
	LateAlerts     int            `json:"late_alerts"`
	Stall          float64        `json:"audit_stall_s"`
	BySort         map[string]int `json:"by_sort"`
	Alerts         int            `json:"alerts"`
	Predicted      int            `json:"predicted"`
	TakenMessages  int            `json:"messages_taken"`
	Polls          int            `json:"polls_answered"`
	Downloads      int            `json:"downloads"`
	RawSamples     int            `json:"raw_samples"`
	DerivedSamples int            `json:"derived_samples"`
	Features       map[string]int `json:"features,omitempty"`
	Record         string         `json:"record"`
}

// report prints the faults, the findings and a summary. Without all, it prints the first two
// findings of each sort on each protocol.
func report(out io.Writer, rec *record.Record, result check.Result, path string, all bool) error {
	printFaults(out, rec)
	s := summary{
		Seed: rec.Seed, Story: rec.Story, Findings: len(result.Findings), Stall: rec.Stall.Seconds(), BySort: map[string]int{},
		Alerts: result.Alerts, Predicted: result.Predicted, TakenMessages: result.TakenMessages, Downloads: result.Downloads,
		Polls: result.Polls, RawSamples: result.RawSamples, DerivedSamples: result.DerivedSamples, Features: result.Features, Record: path,
	}
	var headings []string
	groups := map[string][]check.Finding{}
	for _, f := range result.Findings {
		s.BySort[fmt.Sprint(f.Promise, " ", f.Sort)]++
		if f.Promise == 7 {
			s.LateAlerts++
		}
		heading := strings.TrimSuffix(fmt.Sprintf("Promise %d, %s, %s", f.Promise, f.Sort, f.Protocol), ", ")
		if groups[heading] == nil {
			headings = append(headings, heading)
		}
		groups[heading] = append(groups[heading], f)
	}
	for _, heading := range headings {
		findings := groups[heading]
		fmt.Fprintf(out, "\n%s: %d\n", heading, len(findings))
		if !all {
			findings = findings[:min(2, len(findings))]
		}
		for _, f := range findings {
			fmt.Fprintln(out, " ", f.Text)
		}
	}
	fmt.Fprintln(out)
	return json.NewEncoder(out).Encode(s)
}

func printFaults(out io.Writer, rec *record.Record) {
	fmt.Fprintf(out, "Seed %d, story %q. Times are seconds from %s. It ended at %.1f.\n\n",
		rec.Seed, rec.Story, api.Time(rec.Start), (rec.End - rec.Start).Seconds())
	for _, g := range rec.Gateways {
		if g.Skew != 0 {
			fmt.Fprintf(out, "The clock of turbine %d (%s) is off by %+.1f s.\n", g.Turbine, g.Protocol, g.Skew.Seconds())
		}
	}
	for _, f := range rec.Faults {
		until := "the end"
		if f.To != 0 {
			until = fmt.Sprintf("%.2f", (f.To - rec.Start).Seconds())
		}
		fmt.Fprintf(out, "%7.2f to %7s  %s %s\n", (f.From - rec.Start).Seconds(), until, f.Type, victim(rec, f))
	}
}

func victim(rec *record.Record, f record.Fault) string {
	for _, g := range rec.Gateways {
		if g.Turbine != f.Turbine {
			continue
		}
		if g.NewestFirst {
			return fmt.Sprintf("turbine %d (%s, newest first)", g.Turbine, g.Protocol)
		}
		return fmt.Sprintf("turbine %d (%s)", g.Turbine, g.Protocol)
	}
	if f.Cores != 0 {
		return fmt.Sprintf("%s (%v of a core)", strings.Join(f.Machines, " "), f.Cores)
	}
	if f.Power {
		return strings.Join(f.Machines, " ") + " (power cut)"
	}
	return strings.Join(f.Machines, " ")
}
