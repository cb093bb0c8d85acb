package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/scenario"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// bench takes a scenario's name, or one of the subcommands that this and other files add.
var bench = &cobra.Command{
	Use:     "bench SCENARIO",
	Short:   "Run a scenario on real processes, check every answer, and give the figures",
	Long:    "Run a scenario on real processes, check every answer, and give the figures.\nThe status is 1 if any promise was broken. docs/testbed.md has the details.\n\nScenarios: " + strings.Join(story.Names(), ", "),
	Example: "  windsnap bench storm --seed 7 --json\n  windsnap bench chaos --small",
	Args:    cobra.ExactArgs(1),
}

type benchFlags struct {
	story.Options
	dir, prepare              string
	profiles, engine          string
	length, startIn, overtime time.Duration
	json, untilLone           bool
}

func init() {
	var f benchFlags
	bench.RunE = f.run
	flags := bench.Flags()
	flags.Uint64Var(&f.Seed, "seed", 1, "picks the signals, the alerts and the faults")
	flags.BoolVar(&f.Small, "small", false, "a size for two cores, whose figures are not results")
	flags.IntVar(&f.Farms, "farms", 0, "how many farms there are in fleet (14) or many-farms (200)")
	flags.IntVar(&f.Turbines, "turbines", 0, "how many turbines a farm has (90), for a machine that can't carry them all")
	flags.BoolVar(&f.AsSite, "as-site", false, "give each turbine the three gateways that it has in site")
	flags.BoolVar(&f.Twin, "twin", false, "on site's farm, each field gateway sends everything to two edges")
	flags.BoolVar(&f.untilLone, "until-lone", false, "stop and check once the story is over and the lone alerts' pictures are in")
	flags.StringVar((*string)(&f.Read), "read", "", "have the edges read the turbines by this `protocol`, opcua or modbus, in place of gateways")
	flags.DurationVar(&f.length, "length", 0, "how long the soak scenario lasts (1h)")
	flags.StringVar(&f.engine, "engine", "", "run the edges and headquarters from this `program`, such as an earlier release")
	flags.StringVar(&f.dir, "dir", "", "keep the cluster and the run's record in this `folder`")
	flags.StringVar(&f.prepare, "prepare", "", "start nothing, and write the cluster into --dir for the hosts of this fleet `file`")
	flags.DurationVar(&f.startIn, "start-in", 5*time.Minute, "with --prepare, the time until the story begins")
	bench.MarkFlagsMutuallyExclusive("engine", "prepare")

	attach := &cobra.Command{
		Use: "attach FOLDER", Short: "Play a prepared scenario on the hosts that run its nodes", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.attach(cmd, args[0], f.play) },
	}
	check := &cobra.Command{
		Use: "check FOLDER", Short: "Check a run that was played on other hosts again, while its headquarters is up", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.attach(cmd, args[0], checkAgain) },
	}
	figures := &cobra.Command{
		Use: "figures FOLDER", Short: "Give the figures of a run that was kept", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.attach(cmd, args[0], needChecked) },
	}
	for _, cmd := range []*cobra.Command{bench, attach, check, figures} {
		cmd.Flags().BoolVar(&f.json, "json", false, "print the figures as one line of JSON")
	}
	for _, cmd := range []*cobra.Command{bench, attach} {
		cmd.Flags().StringVar(&f.profiles, "profiles", "", "keep each machine's processor and heap profiles in this `folder`")
		cmd.Flags().DurationVar(&f.overtime, "overtime", scenario.UsualOvertime, "how long after the story's end to wait for records")
	}
	bench.AddCommand(attach, check, figures)
	root.AddCommand(bench)
}

func (f *benchFlags) run(cmd *cobra.Command, args []string) error {
	f.Length = sample.Time(f.length)
	rec, err := record.New(args[0], f.Options)
	if err != nil {
		return err
	}
	rec.UntilLone = f.untilLone
	if f.prepare != "" {
		return f.prepareHosts(cmd, rec)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if f.engine != "" {
		if rec.Engine, err = filepath.Abs(f.engine); err != nil {
			return err
		}
	}
	return inFolder(cmd, f.dir, func(dir string) error {
		run, err := scenario.Start(cmd.Context(), rec, dir, program)
		if err != nil {
			return err
		}
		run.Profiles, run.Overtime = f.profiles, f.overtime
		err = run.Bench(cmd.Context(), cmd.ErrOrStderr())
		if run.Stop(); err != nil {
			return err
		}
		return f.report(cmd, run)
	})
}

func (f *benchFlags) prepareHosts(cmd *cobra.Command, rec *record.Run) error {
	if f.dir == "" {
		return errors.New("name the cluster's folder with --dir")
	}
	fleet, err := launch.LoadFleet(f.prepare)
	if err != nil {
		return err
	}
	if err := scenario.Prepare(rec, f.dir, fleet, f.startIn); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Prepared %s. The story begins at %s, and %s has the faults to inject.\n", f.dir, rec.Origin.Format(time.RFC3339), scenario.FaultsFile)
	return nil
}

func (f *benchFlags) attach(cmd *cobra.Command, dir string, step func(*cobra.Command, *scenario.Run) error) error {
	run, err := scenario.Attach(dir)
	if err != nil {
		return err
	}
	defer run.Stop()
	if err := step(cmd, run); err != nil {
		return err
	}
	return f.report(cmd, run)
}

func (f *benchFlags) play(cmd *cobra.Command, run *scenario.Run) error {
	if !run.Record.Ended.IsZero() {
		return fmt.Errorf("%s has been played already: prepare a new folder", run.Layout.Dir)
	}
	run.Profiles, run.Overtime = f.profiles, f.overtime
	return run.Bench(cmd.Context(), cmd.ErrOrStderr())
}

func checkAgain(cmd *cobra.Command, run *scenario.Run) error {
	if run.Record.Ended.IsZero() {
		return fmt.Errorf("%s has not been played", run.Layout.Dir)
	}
	return run.CheckAgain(cmd.Context(), cmd.ErrOrStderr())
}

func needChecked(_ *cobra.Command, run *scenario.Run) error {
	if !run.Record.Checked {
		return fmt.Errorf("the run in %s did not finish", run.Layout.Dir)
	}
	return nil
}

func (f *benchFlags) report(cmd *cobra.Command, run *scenario.Run) error {
	figures, err := run.Figures()
	if err != nil {
		return err
	}
	if err := figures.Write(cmd.OutOrStdout(), f.json); err != nil || figures.Violations == 0 {
		return err
	}
	return errReported
}
