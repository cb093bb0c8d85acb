package cli

import (
	"cmp"
	"errors"
	"fmt"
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
			if fleet.Farms == nil {
				err = fmt.Errorf("this machine knows no farm %d", farm)
			}
		}
		return s.show(fleet, err, func() { s.fleet(&fleet) })
	})
	cmd.Flags().IntVar(&farm, "farm", 0, "only this farm, with each of its machines")
	var yes, lose bool
	retire := Command("retire MACHINE", "Remove a machine from its farm or from headquarters for good", cobra.ExactArgs(1), func(s *Session) error {
		if !lose {
			if err := s.checkUnsent(s.Args[0]); err != nil {
				return err
			}
		}
		if !yes && !s.confirm(fmt.Sprintf("Retire %s? Anything that only it holds is lost.", s.Args[0])) {
			return errors.New("nothing was retired; --yes goes ahead without asking")
		}
		return s.done(s.Retire(s.Ctx, s.Args[0]), "Retired %s.", s.Args[0])
	})
	retire.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask first")
	retire.Flags().BoolVar(&lose, "lose-data", false, "also if it may hold snapshots that are not yet sent")
	cmd.AddCommand(retire)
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
		s.say("Headquarters: %s\n", strings.Join(hq, ", "))
	}
	columns(s, fleet.Farms, "There is no farm yet.", "FARM|LINK|RULES|EDGES LIVE|SENSORS SEEN|TO UPLOAD|HORIZON LAG", func(f *api.Farm) []any {
		name := strings.TrimSpace(fmt.Sprint(f.ID, " ", f.Name))
		if f.LastContact == 0 && len(f.Edges) == 0 {
			return []any{name, "never heard from", "", "", "", "", ""}
		}
		var live, seen, due int
		var lag float64
		for _, m := range f.Edges {
			if check(fmt.Sprint("farm ", f.ID), &m); m.State == "live" {
				live, seen, lag = live+1, seen+m.SensorsSeen, max(lag, m.HorizonLag)
			}
			due += m.SensorsDue
		}
		link, rules, upload := "up", "current", size(f.BacklogBytes)
		switch {
		case !f.LinkUp && f.LastContact != 0:
			link = fmt.Sprint("DOWN for ", between(f.LastContact, fleet.Now))
		case !f.LinkUp:
			link = "DOWN"
		case f.LinkBits > 0:
			link = fmt.Sprintf("up, %.1f Mbps", f.LinkBits/1e6)
		}
		if f.Config < fleet.Config {
			rules = "behind"
		}
		if f.Oldest != 0 && f.BacklogBytes > 0 {
			upload += fmt.Sprint(", oldest ", between(f.Oldest, fleet.Now))
		}
		return []any{name, link, rules, outOf(live, len(f.Edges)), outOf(seen, due), upload, fmt.Sprintf("%.1f s", lag)}
	})
	if len(fleet.Farms) == 1 && len(fleet.Farms[0].Edges) > 0 {
		s.say("")
		columns(s, fleet.Farms[0].Edges, "", "EDGE|STATE|SENSORS SEEN|CLOCK|MEMORY|HOLD|OUTBOX", func(m *api.Machine) []any {
			return []any{m.Name, machineState(m), outOf(m.SensorsSeen, m.SensorsDue), fmt.Sprintf("%+.3f s", m.ClockOffset), size(m.MemoryBytes),
				size(m.HoldBytes) + " of " + size(m.HoldBudget), size(m.OutboxBytes) + " of " + size(m.OutboxBudget)}
		})
	}
	if problems != nil {
		s.say("\nProblems:\n%s", indent(strings.Join(problems, "\n")))
	}
}

func outOf(n, all int) string { return api.Count(n, "") + " of " + api.Count(all, "") }

func openCommand() *cobra.Command {
	return Command("open [PATH]", "Print a link that signs a browser in once", cobra.MaximumNArgs(1), func(s *Session) error {
		link, err := s.SignInLink(s.Ctx, cmp.Or(strings.Join(s.Args, ""), "/"))
		return s.show(map[string]string{"url": link}, err, func() { s.say("%s", link) })
	})
}
