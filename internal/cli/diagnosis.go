package cli

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func exportGrid() *cobra.Command {
	var path, moment string
	cmd := Command("grid (ALERT | --at TIME)", "Save one page on a grid event: each turbine's dip and trip, on all farms", cobra.MaximumNArgs(1), func(s *Session) error {
		at, err := s.timeOfEvent(moment)
		if err != nil {
			return err
		}
		body, err := s.GridReport(s.Ctx, at, "html")
		if err != nil {
			return err
		}
		defer body.Close()
		path = cmp.Or(path, "grid-"+stamp(at, "20060102-150405")+".html")
		written, err := s.save(path, body)
		if err == nil {
			s.note("Wrote %s to %s.", api.Size(written), path)
		}
		return err
	})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the `file` to write, or - for standard output")
	cmd.Flags().StringVar(&moment, "at", "", "the event's `time`, in UTC")
	return cmd
}

func (s *Session) timeOfEvent(at string) (api.Time, error) {
	if (at == "") == (len(s.Args) == 0) {
		return 0, errors.New("give either one of the event's alerts, or its time with --at")
	} else if at != "" {
		return parseTime("at", at, time.Now(), -1)
	}
	alert, err := s.Alert(s.Ctx, s.Args[0])
	return alert.Time, err
}

func (s *Session) tryOnVerdicts(rule string) error {
	id, err := s.ruleID(rule)
	if err != nil {
		return err
	}
	tried, err := s.TryOnVerdicts(s.Ctx, id, strings.Join(s.Args, " "))
	return s.show(tried, err, func() {
		s.say("%s\n", tried.Summary)
		columns(s, tried.Alerts, `Give one with "windsnap snapshot review".`, "ALERT|TIME|VERDICT|THE EDIT|WHY", func(a *api.VerdictTried) []any {
			return []any{a.Alert, when(a.Time), a.Verdict, a.Outcome, a.Why}
		})
	})
}
