package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
)

// violationsShown is how many are printed of each promise. The record has them all.
const violationsShown = 5

// Bench plays and checks the run, and tells its progress and its violations on log.
func (r *Run) Bench(ctx context.Context, log io.Writer) error {
	r.sayOn(log)
	told, sayCost := time.Now(), sync.OnceFunc(r.sayCost)
	r.Observe = func(_ context.Context, alerts []*record.Alert) {
		if time.Since(r.Record.Time(r.Record.Story.Length)) > time.Second {
			sayCost()
		}
		if time.Since(told) >= 15*time.Second {
			told = time.Now()
			states := map[string]int{}
			for _, a := range alerts {
				states[a.State]++
			}
			r.say("At %.0f s of the story's %.0f: %d alerts, %d complete, %d partial.", time.Since(r.Record.Origin).Seconds(),
				r.Record.Story.Length.Seconds(), len(alerts), states[api.Complete], states[api.Partial])
		}
	}
	r.say("Playing %s, seed %d, on %d processes in %s", r.Record.Name, r.Record.Story.Seed, len(r.Layout.Nodes), r.Layout.Dir)
	if err := r.Play(ctx); err != nil {
		return err
	}
	return r.judge(ctx, log)
}

// CheckAgain checks a run that was played on other hosts, with the generators' logs that have since been copied from those.
func (r *Run) CheckAgain(ctx context.Context, log io.Writer) error {
	r.sayOn(log)
	return r.judge(ctx, log)
}

func (r *Run) sayOn(log io.Writer) {
	began := time.Now()
	r.Say = func(format string, args ...any) {
		fmt.Fprintf(log, "%6.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (r *Run) judge(ctx context.Context, log io.Writer) error {
	figures, err := r.Figures()
	if err != nil {
		return err
	}
	r.say("The alerts have ended. These are the figures, whose answers are not checked yet:")
	if err := figures.writeMeasures(log); err != nil {
		return err
	}
	r.say("Checking the promises, for %d alerts.", figures.Alerts)
	report, err := r.Check(ctx)
	if err != nil {
		return err
	}
	violations := r.Record.Violations
	r.say("Compared %d saved samples with those sent, recomputed %d derived ones, and expected %d alerts. Violations: %d.",
		report.Raw, report.Derived, report.Expected, len(violations))
	r.sayViolations()
	for _, lines := range r.Record.Generators {
		if r.Record.OnHosts && len(lines) == 0 {
			r.say("Some generators' logs are not here, so this check didn't know what they were told was taken. Copy them in, and run `windsnap bench check`.")
			break
		}
	}
	return nil
}

// sayCost is for the story's end, after which an upload may go on for minutes.
func (r *Run) sayCost() {
	readings, err := r.Layout.Readings()
	if err != nil {
		r.say("The readings can't be had yet: %v", err)
		return
	}
	var f MachineFigures
	r.note(func(rec *record.Run) {
		soFar := *rec
		soFar.Ended = time.Now()
		f = machineFigures(&soFar, r.Layout, readings)
	})
	r.say("During the story the edges used %.2f cores, and one at most %.0f MB.", f.EdgeCores, f.EdgePeakRSS)
}

func (r *Run) sayViolations() {
	byPromise := map[int][]record.Violation{}
	for _, v := range r.Record.Violations {
		byPromise[v.Promise] = append(byPromise[v.Promise], v)
	}
	for _, number := range slices.Sorted(maps.Keys(byPromise)) {
		all := byPromise[number]
		for _, v := range all[:min(violationsShown, len(all))] {
			r.say("Broke %s", v)
		}
		if len(all) > violationsShown {
			r.say("Broke promise %d in %d more cases.", number, len(all)-violationsShown)
		}
	}
}

// Write prints the figures as one line of JSON, or as a table.
func (f *Figures) Write(out io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(out).Encode(f)
	}
	fmt.Fprintf(out, "%s, seed %d: %d violations; %d alerts in %d snapshots, %.1f%% complete\n\n",
		f.Scenario, f.Seed, f.Violations, f.Alerts, f.Snapshots, 100*f.CompleteShare)
	return f.writeMeasures(out)
}

// writeMeasures prints the figures that need no check.
func (f *Figures) writeMeasures(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "seconds\talerts\tpicture p50\tp99\tmax\tfloor\talert p50\tp99\tmax\tat HQ p50\tp99\tmax\t")
	if f.AllLone != nil {
		writeRow(table, string(allLone), f.AllLone)
	}
	for _, class := range slices.Sorted(maps.Keys(f.Classes)) {
		writeRow(table, string(class), f.Classes[class])
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if f.LinkBytes == 0 {
		fmt.Fprintln(out, "\nLink: not measured.")
	} else {
		fmt.Fprintf(out, "\nLink: %.2f bits for each of %d samples; %.0f%% used while data waited.\n", f.BitsPerSample, f.SamplesSaved, 100*f.Use)
	}
	fmt.Fprintf(out, "Edges: %.0f samples/s, %.0f a CPU-second; %.0f MB at most; hold %d bytes; gateways %.2f s behind at worst.\n",
		f.SamplesPerS, f.EdgeSamplesPerCPU, f.EdgePeakRSS, f.HoldBytes, f.GatewayLag)
	fmt.Fprintf(out, "They used %.2f cores, and wrote %.1f bytes for each copy of a sample. Adding the rules took %.1f s.\n", f.EdgeCores, f.DiskBytesPerCopy, f.AddRules)
	if f.CaughtUp > 0 {
		fmt.Fprintf(out, "Seconds to recover: %s until the last alert from before, %s until the gateways had caught up, and %s until the edges were calm.\n",
			inSeconds(f.OutageAlerts), inSeconds(f.CaughtUp), inSeconds(f.CalmAgain))
	}
	if f.RationUsed > 0 {
		fmt.Fprintf(out, "Rationed edges used %.2f of their ration, and %d edges were dropped.\n", f.RationUsed, f.EdgesDropped)
	}
	if f.TakenShare != nil {
		fmt.Fprintf(out, "While starved, the farm took %.2f of the samples.\n", *f.TakenShare)
	}
	for _, name := range []launch.Role{launch.Edge, launch.HQ} {
		role := f.Roles[name]
		fmt.Fprintf(out, "Largest %s, by quarter: memory %.0f MB, disk %.0f MB, ledger %.1f MB, goroutines %d.\n",
			name, role.RSS, role.Disk, role.Ledger, role.Goroutines)
	}
	if f.UntilLone {
		fmt.Fprintf(out, "With --until-lone, this run left %d pictures open. Nothing shows that they would have ended.\n", *f.LeftOpen)
	}
	if f.Small {
		fmt.Fprintln(out, "This is the small size: its figures are not results.")
	}
	return nil
}

func writeRow(table io.Writer, class string, c *ClassFigures) {
	fmt.Fprintf(table, "%s\t%d\t", class, c.Alerts)
	for _, s := range []float64{c.PictureP50, c.PictureP99, c.PictureMax, c.Floor, c.LatencyP50, c.LatencyP99, c.LatencyMax, c.AtHQP50, c.AtHQP99, c.AtHQMax} {
		fmt.Fprint(table, inSeconds(s), "\t")
	}
	fmt.Fprintln(table)
}

func inSeconds(s float64) string {
	if s == Never {
		return "never"
	}
	return fmt.Sprintf("%.3f", s)
}
