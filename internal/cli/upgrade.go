package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
)

func upgradeCommand() *cobra.Command {
	var farms []int
	back := Command("back", "Have farms go back to the release that they have kept", cobra.NoArgs, func(s *Session) error {
		return s.showUpgrades(s.UndoUpgrade(s.Ctx, farms...))
	})
	var yes bool
	final := Command("final", "Let farms raise their formats, and give up the way back", cobra.NoArgs, func(s *Session) error {
		if !yes && !s.confirm("After this the farms can't go back. Make the upgrade final?") {
			return errors.New("nothing has changed: add --yes to give up the way back")
		}
		return s.showUpgrades(s.FinishUpgrade(s.Ctx, farms...))
	})
	final.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	back.Flags().IntSliceVar(&farms, "farm", nil, "these `farms` (default all that run the latest upgrade's release)")
	final.Flags().IntSliceVar(&farms, "farm", nil, "only these `farms` (default all that are upgraded)")
	return group("upgrade", "Upgrade farms over their links", upgradeKeyCommand(), upgradeSignCommand(),
		Command("add PACKAGE...", "Give headquarters signed packages", cobra.MinimumNArgs(1), addPackages),
		upgradeStart(), upgradeStatus(),
		Command("stop", "Begin no more farms, and have those go back that are half way", cobra.NoArgs, func(s *Session) error {
			return s.showUpgrades(s.StopUpgrade(s.Ctx))
		}),
		back, final)
}

func addPackages(s *Session) error {
	var all []api.Package
	for _, name := range s.Args {
		p, err := readPackage(name)
		if err != nil {
			return err
		}
		added, err := s.AddPackage(s.Ctx, p.Bytes())
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		all = append(all, added)
	}
	return s.show(all, nil, func() {
		for _, p := range all {
			s.say("Added release %s for %s: %s, signed by %s.", p.Release, p.Processor, api.Size(p.Bytes), p.Key)
		}
	})
}

func upgradeStart() *cobra.Command {
	var stages []string
	var trial, pause time.Duration
	cmd := Command("start RELEASE", "Send a release to the farms, stage by stage", cobra.ExactArgs(1), func(s *Session) error {
		req := api.UpgradeRequest{Release: s.Args[0], TrialSeconds: new(int(trial.Seconds())), PauseSeconds: new(int(pause.Seconds()))}
		for _, text := range stages {
			var stage []int
			for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ' ' }) {
				farm, err := strconv.Atoi(word)
				if err != nil {
					return fmt.Errorf("--stage takes farms' numbers, as in 1,2, and not %q", text)
				}
				stage = append(stage, farm)
			}
			req.Stages = append(req.Stages, stage)
		}
		return s.showUpgrades(s.StartUpgrade(s.Ctx, req))
	})
	cmd.Flags().StringArrayVar(&stages, "stage", nil, "the `farms` of one stage, as in 1,2. Repeat it for each (default one farm, then two, then four, and so on)")
	cmd.Flags().DurationVar(&trial, "trial", time.Minute, "how long each edge must be well before the next has its turn")
	cmd.Flags().DurationVar(&pause, "pause", 10*time.Minute, "the time between two stages")
	return cmd
}

func upgradeStatus() *cobra.Command {
	var wait bool
	cmd := Command("status", "Show the packages, the latest upgrade and what each farm runs", cobra.NoArgs, func(s *Session) error {
		all, err := s.Upgrades(s.Ctx)
		for wait && err == nil && all.Latest != nil && all.Latest.State == api.UpgradeRunning && chans.Sleep(s.Ctx, time.Second) {
			all, err = s.Upgrades(s.Ctx)
		}
		if err := s.showUpgrades(all, err); err != nil || !wait || all.Latest == nil || all.Latest.State == api.UpgradeDone {
			return err
		}
		return errors.New("the upgrade is not done")
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for its end. The status is 1 if it has stopped")
	return cmd
}

func (s *Session) showUpgrades(all api.Upgrades, err error) error {
	return s.show(all, err, func() {
		columns(s, all.Packages, "Headquarters has no package.", "PACKAGE|PROCESSOR|SIZE|SIGNED BY", func(p *api.Package) []any {
			return []any{p.Release, p.Processor, api.Size(p.Bytes), p.Key}
		})
		switch u := all.Latest; {
		case u == nil:
		case u.State == api.UpgradeDone:
			s.say("\nThe upgrade to %s is done.", u.Release)
		case u.State == api.UpgradeStopped:
			s.say("\nThe upgrade to %s has STOPPED in stage %d of %d: %s.", u.Release, u.Stage, len(u.Stages), u.Why)
		case u.NextStage != 0:
			s.say("\nThe upgrade to %s has done stage %d of %d. The next begins at %s.", u.Release, u.Stage, len(u.Stages), when(u.NextStage))
		default:
			s.say("\nThe upgrade to %s is in stage %d of %d.", u.Release, u.Stage, len(u.Stages))
		}
		s.say("")
		columns(s, all.Farms, "The catalogue has no farm.", "FARM|RUNS|CAN GO BACK TO|STATE|DETAIL", func(f *api.FarmUpgrade) []any {
			return []any{f.Farm, strings.Join(f.Releases, ", "), f.Kept, strings.ReplaceAll(f.State, "_", " "), f.Detail}
		})
	})
}
