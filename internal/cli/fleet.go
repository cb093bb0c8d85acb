package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func fleetCommand() *cobra.Command {
	var farm int
	cmd := Command("fleet", "Show the health of machines, links and uploads", cobra.NoArgs, func(s *Session) error {
		fleet, err := s.Fleet(s.Ctx)
		if err == nil && farm != 0 {
			all := fleet.Farms
			fleet.Farms = nil
			for _, f := range all {
				if f.ID == farm {
					fleet.Farms = append(fleet.Farms, f)
				}
			}
			fleet.Outages = slices.DeleteFunc(fleet.Outages, func(o api.Outage) bool { return o.Farm != 0 && o.Farm != farm })
			if fleet.Farms == nil {
				err = fmt.Errorf("this machine knows no farm %d", farm)
			}
		}
		return s.show(fleet, err, func() { s.fleet(&fleet) })
	})
	cmd.Flags().IntVar(&farm, "farm", 0, "only this farm, with each of its machines")
	var yes, lose bool
	retire := Command("retire MACHINE", "Remove a machine from its farm or from headquarters for good", cobra.ExactArgs(1), func(s *Session) error {
		if !yes && !s.confirm(fmt.Sprintf("Retire %s? Anything that only it holds is lost.", s.Args[0])) {
			return errors.New("nothing was retired; --yes goes ahead without asking")
		}
		if lose {
			return s.done(s.RetireLosingData(s.Ctx, s.Args[0]), "Retired %s.", s.Args[0])
		}
		return s.done(s.retireWhenReady(s.Args[0]), "Retired %s.", s.Args[0])
	})
	retire.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask first")
	retire.Flags().BoolVar(&lose, "lose-data", false, "also if it may have the only copy of some samples")
	cmd.AddCommand(retire, offsetCommand(), sensorsCommand())
	return cmd
}

func machineState(m *api.Machine) string {
	if m.Leader {
		return m.State + ", leader"
	}
	return m.State
}

func (s *Session) fleet(fleet *api.Fleet) {
	var problems, hq []string
	if fleet.Problem != "" {
		problems = append(problems, "the machine that answered: "+fleet.Problem)
	}
	check := func(where string, m *api.Machine) {
		if m.State != "live" {
			problems = append(problems, strings.TrimSuffix(fmt.Sprintf("%s, %s: %s since %s", where, m.Name, m.State, when(m.Since)), " since "))
		}
		for _, problem := range m.Problems {
			problems = append(problems, fmt.Sprintf("%s, %s: %s", where, m.Name, problem))
		}
	}
	for _, m := range fleet.HQ {
		hq = append(hq, fmt.Sprintf("%s (%s)", m.Name, machineState(&m)))
		check("headquarters", &m)
	}
	if hq != nil {
		if fleet.BackedUp != 0 {
			hq = append(hq, fmt.Sprint("backed up ", between(fleet.BackedUp, fleet.Now), " ago"))
		}
		s.say("Headquarters: %s\n", strings.Join(hq, ", "))
	}
	columns(s, fleet.Farms, "There is no farm yet.", "FARM|ALERTING|LINK|RULES|EDGES LIVE|SENSORS SEEN|TO UPLOAD|RULE LAG|SPARE", func(f *api.Farm) []any {
		name := strings.TrimSpace(fmt.Sprint(f.ID, " ", f.Name))
		for _, problem := range append(f.Problems, f.Troubles.Lines()...) {
			problems = append(problems, fmt.Sprintf("farm %d: %s", f.ID, problem))
		}
		if f.LastContact == 0 && len(f.Edges) == 0 {
			return []any{name, alertingOf(f), "never heard from", "", "", "", "", "", ""}
		}
		var live int
		var lag float64
		for _, m := range f.Edges {
			if check(fmt.Sprint("farm ", f.ID), &m); m.State == "live" {
				live, lag = live+1, max(lag, m.HorizonLag)
			}
		}
		link, rules, upload := "up", "current", api.Size(f.BacklogBytes)
		switch {
		case !f.LinkUp && f.LastContact != 0:
			link = fmt.Sprint("NO CONTACT for ", between(f.LastContact, fleet.Now))
		case !f.LinkUp:
			link = "NO CONTACT"
		case f.LinkBits > 0:
			link = fmt.Sprintf("up, %.1f Mbps", f.LinkBits/1e6)
		}
		for _, l := range f.Links {
			if !l.Up {
				link += ", " + l.Name + " DOWN"
			}
		}
		ruleLag := fmt.Sprintf("%.1f s", lag)
		if !f.Counted {
			upload, ruleLag = atLeast(upload, f.BacklogBytes > 0), atLeast(ruleLag, lag >= 0.1)
		}
		if atFarm := len(fleet.HQ) == 0; atFarm && !f.LinkUp {
			rules = "not known"
		}
		if f.Config < fleet.Config {
			rules = "behind"
		}
		if f.Oldest != 0 && f.BacklogBytes > 0 {
			upload += fmt.Sprint(", oldest ", between(f.Oldest, fleet.Now))
		}
		sensors := outOf(f.SensorsSeen, f.SensorsDue)
		if f.SilentTurbines != nil {
			sensors += ", " + api.Numbered("turbine", f.SilentTurbines) + " silent"
		}
		return []any{name, alertingOf(f), link, rules, outOf(live, len(f.Edges)), sensors, upload, ruleLag, headroomOf(f)}
	})
	if len(fleet.Farms) == 1 && len(fleet.Farms[0].Edges) > 0 {
		s.say("")
		columns(s, fleet.Farms[0].Edges, "", "EDGE|STATE|SENSORS SEEN|CLOCK|MEMORY|SAMPLE LOG|OUTBOX|SPARE", func(m *api.Machine) []any {
			return []any{m.Name, machineState(m), outOf(m.SensorsSeen, m.SensorsDue), fmt.Sprintf("%+.3f s", m.ClockOffset), api.Size(m.MemoryBytes),
				api.Size(m.HoldBytes) + " of " + api.Size(m.HoldBudget), api.Size(m.OutboxBytes) + " of " + api.Size(m.OutboxBudget), spareOf(m.Spare)}
		})
	}
	if fleet.Upgrade != "" {
		s.say("\n%s", fleet.Upgrade)
	}
	if problems != nil {
		s.say("\nProblems:\n%s", indent(strings.Join(problems, "\n")))
	}
	s.whatToDo(fleet.Outages)
}

func headroomOf(f *api.Farm) string {
	switch {
	case f.Headroom == nil:
		return spareOf(nil)
	case f.Headroom.CanLoseEdge:
		return spareOf(&f.Headroom.Spare) + ", can lose an edge"
	default:
		return spareOf(&f.Headroom.Spare) + ", CAN'T LOSE AN EDGE"
	}
}

func spareOf(part *float64) string {
	if part == nil {
		return "not known"
	}
	return fmt.Sprintf("%.0f%%", 100**part)
}

// atLeast is for a figure that may be too low.
func atLeast(figure string, isAboveZero bool) string {
	if isAboveZero {
		return "at least " + figure
	}
	return "not known"
}

const (
	noLink       = "There is no link to farm %d. %s."
	notDelivered = "It goes on as before until the link is back"
	notHere      = "Its latest alerts are not here"
)

// noteUnlinked says what follows if headquarters has no link to a farm. Zero stands for any.
func (s *Session) noteUnlinked(farm int, consequence string) {
	fleet, err := s.Fleet(s.Ctx)
	if err != nil {
		s.note("Could not check the farms' links: %s", err)
		return
	}
	for _, id := range unlinked(&fleet, farm) {
		s.note(noLink, id, consequence)
	}
}

// unlinked lists the farms that headquarters has no link to: all of them, or only one. At a farm, there are none.
func unlinked(fleet *api.Fleet, farm int) (ids []int) {
	atHQ := len(fleet.HQ) > 0
	for _, f := range fleet.Farms {
		if atHQ && !f.LinkUp && (farm == 0 || farm == f.ID) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// sent follows a change that the farms must hear of, unless it has failed.
func (s *Session) sent(err error) error {
	if err == nil {
		s.noteUnlinked(0, notDelivered)
	}
	return err
}

func outOf(n, all int) string { return api.Count(n, "") + " of " + api.Count(all, "") }

func openCommand() *cobra.Command {
	return Command("open [PATH]", "Print a link that signs a browser in once", cobra.MaximumNArgs(1), func(s *Session) error {
		link, err := s.SignInLink(s.Ctx, cmp.Or(strings.Join(s.Args, ""), "/"))
		return s.show(map[string]string{"url": link}, err, func() { s.say("%s", link) })
	})
}
