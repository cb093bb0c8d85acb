package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

// takeFlags is a request for a snapshot by hand, as it is typed.
type takeFlags struct {
	api.SnapshotRequest
	sensors           []string
	at, before, after string
	wait              bool
}

func (f *takeFlags) attach(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.Farm, "farm", 0, "the farm, if there are several")
	flags.StringSliceVar(&f.TurbineNames, "turbine", nil, "`turbines`, by number or name")
	flags.StringArrayVar(&f.sensors, "sensors", nil, "`names` as in a rule, such as \"gearbox temps, power\" or everything")
	flags.StringVar(&f.at, "at", "", "the `time` of interest, in UTC, or how long ago it was, such as 10m")
	flags.StringVar(&f.before, "before", "", "the `length` of the window before that time, such as 5m")
	flags.StringVar(&f.after, "after", "", "the `length` of the window after that time")
	flags.StringVar(&f.Note, "note", "", "`words` that say why")
	flags.StringVar(&f.Key, "key", "", "any `text`: the same command with the same key makes no second snapshot")
	flags.BoolVar(&f.DryRun, "dry-run", false, "only say what it would hold and cost, and how far back the farm's log reaches")
	flags.BoolVar(&f.wait, "wait", false, "wait until it is saved")
}

func snapshotTake() *cobra.Command {
	var f takeFlags
	cmd := Command("take", "Save a turbine or a farm by hand, now or in the recent past", cobra.NoArgs, f.take)
	cmd.Long = cmd.Short + ".\n\nBy default it has 30 s before now and 30 s after. It has every sensor of the turbines that are named or,\nof a whole farm, those that an alert saves by default."
	f.attach(cmd)
	return cmd
}

func snapshotMore() *cobra.Command {
	var f takeFlags
	cmd := Command("more (ALERT | SNAPSHOT | latest)", "Save a snapshot anew with more sensors, more turbines or a longer window", cobra.ExactArgs(1), func(s *Session) error {
		alert, snapshot, err := s.target(false)
		if err != nil {
			return err
		}
		addsNothing := len(f.TurbineNames)+len(f.sensors) == 0 && f.at+f.before+f.after == "" && f.Farm == 0
		if addsNothing && !f.DryRun {
			return errors.New("say what to add, with --sensors, --turbine, --before or --after; --dry-run says how far back the log reaches")
		}
		f.MoreOf = alert + snapshot
		return f.take(s)
	})
	f.attach(cmd)
	return cmd
}

func (f *takeFlags) take(s *Session) error {
	req, err := f.request()
	if err != nil {
		return err
	}
	order, err := s.TakeSnapshot(s.Ctx, req)
	if err != nil {
		return err
	}
	if !s.asJSON {
		s.order(&order)
	}
	if f.wait && order.Alert != nil {
		if err := s.awaitSaved(order.Alert.ID, ""); err != nil {
			return err
		}
		picture, err := s.Picture(s.Ctx, order.Alert.ID, 0)
		order.Alert = &picture.Alert
		return s.show(order, err, func() {
			s.say("")
			s.picture(&picture)
		})
	}
	return s.show(order, nil, func() {})
}

func (f *takeFlags) request() (req api.SnapshotRequest, err error) {
	req = f.SnapshotRequest
	req.Sensors = strings.Join(f.sensors, ", ")
	switch ago, isLength := parseLength(strings.TrimSuffix(f.at, "ago")); {
	case isLength:
		req.AgoSeconds = ago.Seconds()
	case f.at != "now":
		req.At, err = parseTime("at", f.at, time.Now(), -1)
	}
	if err != nil {
		return req, err
	}
	if req.BeforeSeconds, err = parseSide("before", f.before); err != nil {
		return req, err
	}
	req.AfterSeconds, err = parseSide("after", f.after)
	return req, err
}

// parseSide reads one side of a window, in seconds. It returns nil for no text.
func parseSide(flag, text string) (*float64, error) {
	if text == "" {
		return nil, nil
	}
	length, ok := parseLength(text)
	if !ok && text != "0" && text != "0s" {
		return nil, fmt.Errorf("--%s is a length of time, such as 90s or 5m, and not %q", flag, text)
	}
	return new(length.Seconds()), nil
}

func (s *Session) order(order *api.SnapshotOrder) {
	s.say("%s", order.ReadBack)
	for _, warning := range order.Warnings {
		s.say("%s", warning)
	}
	if order.Alert == nil {
		s.say("Nothing was asked for: this was a dry run.")
		return
	}
	s.say("Snapshot %s: %s.", order.Alert.Snapshot, stateByHand(order.Alert))
}

func stateByHand(a *api.Alert) string {
	if a.WaitsForFarm {
		return a.State + ", not yet delivered to the farm"
	}
	return a.State
}

// byHand is the start of a status, for a snapshot that no alert made.
func (s *Session) byHand(a *api.Alert) {
	asked := a.ByHand
	s.field("Snapshot", "%s: %s", a.Snapshot, stateByHand(a))
	s.field("Asked", "by %s at %s", asked.By, when(a.Raised))
	s.field("Window", "%s before and %s after %s", between(asked.Window.After, a.Time), between(a.Time, asked.Window.Through), exactly(a.Time))
	if asked.Rule != 0 {
		s.field("Rule", "%d", asked.Rule)
	} else if asked.Reason != "" {
		s.field("Linked", "to alert %s, and any others of that time", asked.MoreOf)
	} else if asked.MoreOf != "" {
		s.field("More of", "%s", asked.MoreOf)
	}
	if asked.Note != "" {
		s.field("Note", "%s", asked.Note)
	}
	if a.Saved != 0 {
		s.field("Saved", "%s after it was asked for (revision %d of %s)", between(a.Raised, a.Saved), a.Revision, a.ID)
	}
}

func snapshotList() *cobra.Command {
	var search client.AlertSearch
	cmd := Command("list", "List the snapshots by hand, newest first; \"alerts list\" has the others", cobra.NoArgs, func(s *Session) error {
		if search.Limit < 1 {
			return errors.New("--limit must be 1 or more")
		}
		none := "There is no snapshot by hand."
		if search.ByHand = !search.Linked && search.Reason == ""; !search.ByHand {
			none = "There is no linked snapshot."
		}
		limit := search.Limit
		search.Limit++
		found, err := s.Alerts(s.Ctx, search)
		if len(found) > limit {
			found = found[:limit]
			defer s.note("There are older snapshots: raise --limit, or narrow the search.")
		}
		return s.show(found, err, func() {
			columns(s, found, none, "TIME|SNAPSHOT|WHERE|LENGTH|STATE|BY|NOTE", func(a *api.Alert) []any {
				asked := a.ByHand
				return []any{when(a.Time), a.Snapshot, a.PlaceIn(s.forNames()), between(asked.Window.After, asked.Window.Through), stateByHand(a), asked.By, cmp.Or(asked.Note, strings.TrimSpace(asked.Reason+" "+asked.MoreOf))}
			})
		})
	})
	cmd.Flags().IntVar(&search.Farm, "farm", 0, "only this farm")
	cmd.Flags().BoolVar(&search.Linked, "linked", false, "list those that farms have taken of their own accord, in place of those by hand")
	cmd.Flags().StringVar(&search.Reason, "reason", "", "list the linked ones with this `reason`: onset, end, oddest or recorded")
	cmd.Flags().IntVar(&search.Limit, "limit", 50, "the most rows to show")
	return cmd
}
