package replay

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/replay/recording"
	"github.com/windsnap/windsnap/internal/trend/scada"
)

// ErrRefused says that a rule was refused, and that Notes has been told why.
var ErrRefused = errors.New("a rule was refused")

// File is an open file.
type File struct {
	io.Reader
	Name string
	Size int64 // Zero if unknown.
}

// Job is a replay of a file of rules over a file of samples.
type Job struct {
	Rules, Samples File
	Source         Source // If set, it gives the samples, and Samples only their name.
	Fleet          *catalog.Catalog
	Table          csvfile.Options
	Trends         *scada.Options // If set, Samples has ten-minute values.
	JSON           bool
	Out            io.Writer // Events and the summary.
	Notes          io.Writer // Refusals, doubts and progress.
}

const progressEvery = 2 * time.Second

// Run checks the rules, and prints what they do over the samples.
func (j *Job) Run(ctx context.Context) error {
	in := &counter{Reader: j.Samples}
	source, err := j.open(in)
	if err != nil {
		return fmt.Errorf("%s: %w", j.Samples.Name, err)
	}
	out := bufio.NewWriter(j.Out)
	printer := Printer{Out: out, JSON: j.JSON, Source: source.Describe()}
	var plans []*plan.Plan
	for _, rule := range lang.Read(j.Rules) {
		r := check(rule, printer.Source, j.Fleet)
		switch r.Outcome {
		case lang.Stop:
			fmt.Fprint(j.Notes, rule.Report(j.Rules.Name, r))
			err = ErrRefused
		case lang.Ask:
			fmt.Fprintf(j.Notes, "%s, line %d: %s It runs as typed.\n", j.Rules.Name, rule.Line, r.Message)
		}
		printer.Rules, plans = append(printer.Rules, r), append(plans, r.Plan)
	}
	if err != nil {
		return err
	}
	for i, r := range printer.Rules {
		fmt.Fprintf(j.Notes, "Rule %d: %s\n", i+1, r.Tidy)
		if j.Trends == nil {
			continue
		}
		if part := ontrends.NeedsSamples(&r.Plan.Condition); part != "" {
			return fmt.Errorf("ten-minute values show nothing of '%s'", part)
		}
		for _, caveat := range ontrends.Caveats(&r.Plan.Condition, false) {
			fmt.Fprintln(j.Notes, caveat)
		}
	}

	shown := time.Now()
	sum, err := Play(ctx, source, plans, func(events []Event, sum Summary) error {
		printer.Source.Start = sum.Span.From
		for i := range events {
			if err := printer.Event(&events[i]); err != nil {
				return err
			}
		}
		if time.Since(shown) >= progressEvery {
			j.progress(in.n.Load(), sum)
			shown = time.Now()
		}
		return out.Flush()
	})
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("stopped after %s of the recording", spell(sum.Span.Len()))
	case err != nil:
		return fmt.Errorf("%s: %w", j.Samples.Name, err)
	}
	err = errors.Join(printer.Summary(sum), out.Flush())
	if file, ok := source.(interface{ Notes() []string }); ok {
		for _, note := range file.Notes() {
			fmt.Fprintln(j.Notes, note)
		}
	}
	return err
}

func (j *Job) open(in io.Reader) (Source, error) {
	if j.Source != nil {
		return j.Source, nil
	}
	if j.Trends != nil {
		j.Trends.Options = j.Table
		return FromTrends(in, j.Fleet, *j.Trends)
	}
	r, err := recording.Open(in, j.Fleet, j.Table)
	if err != nil {
		return nil, err
	}
	if len(r.Text) > 0 {
		fmt.Fprintf(j.Notes, "These columns hold text, and are left out: %s.\n", strings.Join(r.Text, ", "))
	}
	if len(r.Unnamed) > 0 {
		fmt.Fprintf(j.Notes, "Left out: %s.\n", strings.Join(r.Unnamed, "; "))
	}
	return FromRecording(r), nil
}

func (j *Job) progress(read int64, sum Summary) {
	share := fmt.Sprintf("%d MB", read>>20)
	if j.Samples.Size > 0 {
		share = fmt.Sprintf("%d%%", 100*read/j.Samples.Size)
	}
	fmt.Fprintf(j.Notes, "Read %s: %s of the recording. Alerts so far: %d.\n", share, spell(sum.Span.Len()), sum.Alerts)
}

type counter struct {
	io.Reader
	n atomic.Int64
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.n.Add(int64(n))
	return n, err
}
