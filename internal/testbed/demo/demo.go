// Package demo shows the main job on a small cluster: a gearbox overheats, the rule fires,
// and headquarters saves the minute around it. It succeeds only if the snapshot is
// complete, and every saved sample is the one that was sent.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/scenario"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Options say how the demo runs.
type Options struct {
	Program string // The path of the windsnap program.
	Dir     string // An empty folder for the cluster.
	Seed    uint64
	// Exit stops the cluster once the snapshot is checked. Otherwise it runs until ctx ends.
	Exit bool
	Out  io.Writer
}

type demo struct {
	*scenario.Run
	out     io.Writer
	began   time.Time
	alerted bool
	seconds int
}

// Run runs the demo. No process of it is left when it returns.
func Run(ctx context.Context, o Options) error {
	rec, err := record.New("demo", story.Options{Seed: o.Seed})
	if err != nil {
		return err
	}
	run, err := scenario.Start(ctx, rec, o.Dir, o.Program)
	if err != nil {
		return err
	}
	defer run.Stop()
	d := &demo{Run: run, out: o.Out, began: time.Now()}
	run.Say, run.Observe = d.say, d.observe
	link := run.Layout.Fleet.Link
	fmt.Fprintf(d.out, "Starting headquarters, %d edge machines, %d turbines with three gateways each, and a satellite link (%g Mbps, %d ms round trip, %g%% loss).\n",
		rec.Story.Edges, rec.Story.Turbines, link.Mbps, link.RoundTripMS, link.LossPercent)
	fmt.Fprintf(d.out, "The gearbox of turbine %d is going to overheat. The rule is\n\n  %s\n\n", rec.Story.Events[0].Turbine, story.GearboxRule)

	if err := run.Play(ctx); err != nil {
		return err
	}
	if err := d.conclude(ctx, o.Exit); err != nil || o.Exit {
		return err
	}
	fmt.Fprintln(d.out, "Ctrl-C stops everything.")
	running := run.Context(ctx)
	if <-running.Done(); ctx.Err() == nil {
		return context.Cause(running)
	}
	return nil
}

func (d *demo) say(format string, args ...any) {
	fmt.Fprintf(d.out, "%5.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) observe(ctx context.Context, alerts []*record.Alert) {
	if len(alerts) == 0 {
		return
	}
	a := alerts[0]
	if !d.alerted {
		d.alerted = true
		d.say("ALERT  Turbine %d: the gearbox's mean temperature is %.1f %s. Saving 30 s before and after.", a.Turbine, a.Value, a.Unit)
	}
	if d.seconds++; d.seconds%4 != 0 || a.State == api.Complete {
		return
	}
	// A missed step of the bar is not worth stopping for.
	if picture, err := d.HQ.Picture(ctx, a.ID, 0); err == nil {
		const width = 30
		full := int(width * picture.Progress.Share)
		d.say("[%s%s] %3.0f%% of %d streams is at headquarters.", strings.Repeat("#", full), strings.Repeat(".", width-full),
			100*picture.Progress.Share, picture.Progress.Streams)
	}
}

// conclude checks the snapshot, and shows it.
func (d *demo) conclude(ctx context.Context, exit bool) error {
	report, err := d.Check(ctx)
	if err != nil {
		return err
	}
	var wrong []string
	for _, v := range report.Violations {
		// A late alert, as on a busy laptop, does not make its snapshot wrong.
		if v.Promise == promise.AlertingComesFirst {
			d.say("LATE   %s.", v.Text)
		} else {
			wrong = append(wrong, v.String())
		}
	}
	if len(wrong) > 0 {
		return errors.New("the snapshot is not complete and right:\n  " + strings.Join(wrong, "\n  "))
	}
	a, picture := d.Record.Alerts()[0], d.Record.Pictures[0]
	d.say("SAVED  Snapshot %s is complete, %.2f s after its window closed.", a.Snapshot, a.Complete.Sub(a.Time.UTC()).Seconds()-plan.After.Seconds())
	fmt.Fprintf(d.out, "\n  %s\n  From %s to %s UTC\n", picture.Headline,
		(picture.Window.After + 1).UTC().Format("15:04:05.000"), picture.Window.Through.UTC().Format("15:04:05.000"))
	d.listStreams(picture)
	gateways, machines := d.origins(picture)
	fmt.Fprintf(d.out, "  These came from %d gateways, through %d edge machines.\n", gateways, machines)
	fmt.Fprintf(d.out, "\nAll %d saved samples are exactly those that were sent, and all %d calculated ones follow from them.\n", report.Raw, report.Derived)

	link, err := d.HQ.SignInLink(ctx, "/alerts/"+a.ID)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "The snapshot's page is %s/alerts/%s\n", d.HQ.Address(), a.ID)
	if exit {
		fmt.Fprintln(d.out, "Run without --exit to keep the cluster up and open it.")
	} else {
		fmt.Fprintf(d.out, "This link signs you in once, and opens it:\n\n  %s\n\n", link)
	}
	return nil
}

// origins counts the gateways that sent a picture's streams, and the edges whose source stages sent their markers.
func (d *demo) origins(picture api.Picture) (gateways, machines int) {
	kinds, wiring := d.Record.Story.Catalog().Kinds, d.Record.Story.Wiring
	senders := map[[2]int]bool{}
	for _, part := range picture.Raw {
		for _, turbine := range part.Turbines {
			for _, kind := range part.Kinds {
				senders[[2]int{turbine, wiring.Gateway(kinds[kind].Component)}] = true
			}
		}
	}
	edges := map[string]bool{}
	for _, channel := range picture.Provenance.Channels {
		for _, markers := range channel.Markers {
			edges[markers.By] = true
		}
	}
	return len(senders), len(edges)
}

// listStreams prints the saved sensors by component, and then the rule's stages.
func (d *demo) listStreams(picture api.Picture) {
	saved := map[int]bool{}
	for _, part := range picture.Raw {
		for _, kind := range part.Kinds {
			saved[kind] = true
		}
	}
	var components []string
	names := map[string][]string{}
	for id, kind := range d.Record.Story.Catalog().Kinds {
		if !saved[id] {
			continue
		}
		if names[kind.Component] == nil {
			components = append(components, kind.Component)
		}
		if kind.Count > 1 {
			kind.Name += fmt.Sprintf(" (%d)", kind.Count)
		}
		names[kind.Component] = append(names[kind.Component], kind.Name)
	}
	for _, component := range components {
		fmt.Fprintf(d.out, "    %-12s%s\n", component, strings.Join(names[component], ", "))
	}
	for _, stage := range picture.Derived {
		fmt.Fprintf(d.out, "    %-12s%s\n", "calculated", stage.Text)
	}
}
