package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

func casesCommand() *cobra.Command {
	return group("cases", "Keep one problem's alerts and files together, and export them as signed evidence",
		casesList(), casesShow(), casesOpen(), casesSet(),
		Command("add CASE (ALERT | SNAPSHOT)...", "Put alerts into a case", cobra.MinimumNArgs(2), func(s *Session) error {
			return s.changeCase(api.CaseRequest{Add: s.Args[1:]})
		}),
		Command("remove CASE (ALERT | SNAPSHOT)...", "Take alerts out of a case", cobra.MinimumNArgs(2), func(s *Session) error {
			return s.changeCase(api.CaseRequest{Remove: s.Args[1:]})
		}),
		Command("attach CASE FILE...", fmt.Sprintf("Attach files of up to %d MB each", api.MaxFileBytes/1_000_000), cobra.MinimumNArgs(2), attachFiles),
		casesDownload(),
		Command("detach CASE NAME", "Delete an attached file", cobra.ExactArgs(2), func(s *Session) error {
			return s.done(s.Detach(s.Ctx, s.Args[0], s.Args[1]), "Deleted %s.", s.Args[1])
		}),
		casesExport(),
		Command("delete CASE", "Delete a case that is not on hold, and its files. Its alerts stay", cobra.ExactArgs(1), func(s *Session) error {
			return s.done(s.DeleteCase(s.Ctx, s.Args[0]), "Deleted case %s.", s.Args[0])
		}),
	)
}

func caseState(c *api.Case) string {
	state := "open"
	if c.Closed {
		state = "closed"
	}
	if c.Hold {
		state += ", on hold"
	}
	if c.Follow {
		state += ", takes in later alerts"
	}
	return state
}

func caseSize(c *api.Case) string {
	if c.More {
		return "over " + api.Count(c.Count, "alert")
	}
	return api.Count(c.Count, "alert")
}

func casesList() *cobra.Command {
	search := client.CaseSearch{}
	var all bool
	cmd := Command("list [WORDS...]", "List the open cases or, with words or an alert, all that have those", cobra.ArbitraryArgs, func(s *Session) error {
		if search.Words = strings.Join(s.Args, " "); !all && search.Words == "" && search.Alerts == nil {
			search.Closed = new(false)
		}
		found := []api.Case{}
		for more := true; more; more = search.Page != "" {
			page, err := s.Cases(s.Ctx, search)
			if err != nil {
				return err
			}
			found, search.Page = append(found, page.Cases...), page.Next
		}
		return s.show(found, nil, func() {
			columns(s, found, "No case.", "CASE|FARM|HAS|LATEST|STATE|WORK ORDER|TITLE", func(c *api.Case) []any {
				return []any{c.ID, c.Farm, caseSize(c), when(c.Last), caseState(c), c.WorkOrder, c.Title}
			})
		})
	})
	cmd.Flags().BoolVar(&all, "all", false, "the closed ones too")
	cmd.Flags().IntVar(&search.Farm, "farm", 0, "only this farm's")
	cmd.Flags().IntVar(&search.Turbine, "turbine", 0, "only those with an alert of the turbine with this `number`")
	cmd.Flags().StringSliceVar(&search.Alerts, "alert", nil, "only those that have this `alert`")
	return cmd
}

func casesShow() *cobra.Command {
	return Command("show CASE", "Show a case, with its alerts and files", cobra.ExactArgs(1), func(s *Session) error {
		c, err := s.Case(s.Ctx, s.Args[0])
		return s.show(c, err, func() {
			s.field("Case", "%s of farm %d: %s", c.ID, c.Farm, c.Title)
			s.field("State", "%s; %s", caseState(&c.Case), caseSize(&c.Case))
			for _, text := range [][2]string{{"Cause", c.Cause}, {"Work order", c.WorkOrder}, {"Note", c.Note}, {"Deleted", strings.Join(c.Gone, " ")}} {
				if text[1] != "" {
					s.field(text[0], "%s", oneLine(text[1]))
				}
			}
			s.field("Opened", "%s by %s", when(c.Opened), c.OpenedBy)
			s.say("")
			columns(s, slices.Concat(c.Alerts, c.Snapshots), "It has no alert.", "ALERT|TIME|WHERE|WHAT|SNAPSHOT", func(a *api.Alert) []any {
				what := a.NamedReading() + "; " + status(a)
				if a.ByHand != nil {
					what = a.ByHand.What()
				} else if slices.Contains(c.TakenIn, a.ID) {
					what += "; taken in"
				}
				return []any{a.ID, when(a.Time), a.Place(), what, a.State}
			})
			s.say("")
			columns(s, c.Files, "It has no file.", "FILE|SIZE|ATTACHED|BY", func(f *api.CaseFile) []any {
				return []any{f.Name, api.Size(f.Size), when(f.At), f.By}
			})
		})
	})
}

// caseFlags returns what gives a request with the flags that were typed.
func caseFlags(cmd *cobra.Command) func() api.CaseRequest {
	flags := cmd.Flags()
	cause, order := flags.String("cause", "", "what was wrong"), flags.String("work-order", "", "the work order's `number`")
	note := flags.String("note", "", "a note that exports leave out, unless they are --full")
	hold := flags.Bool("hold", true, "retention deletes nothing of it; --hold=false lifts that")
	follow := flags.Bool("follow", false, "take in later alerts of the same turbine and rule; --follow=false stops that")
	return func() api.CaseRequest {
		return api.CaseRequest{
			Cause: ifTyped(cmd, "cause", cause), WorkOrder: ifTyped(cmd, "work-order", order), Note: ifTyped(cmd, "note", note),
			Hold: ifTyped(cmd, "hold", hold), Follow: ifTyped(cmd, "follow", follow),
		}
	}
}

func ifTyped[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

func (s *Session) showCase(c api.Case, err error) error {
	return s.show(c, err, func() { s.say("Case %s, %s, has %s: %s.", c.ID, c.Title, caseSize(&c), caseState(&c)) })
}

func (s *Session) changeCase(req api.CaseRequest) error {
	return s.showCase(s.ChangeCase(s.Ctx, s.Args[0], req))
}

func casesOpen() *cobra.Command {
	var typed func() api.CaseRequest
	var farm int
	cmd := Command("open TITLE [ALERT | SNAPSHOT]...", "Open a case", cobra.MinimumNArgs(1), func(s *Session) error {
		req := typed()
		req.Title, req.Add, req.Farm = &s.Args[0], s.Args[1:], farm
		return s.showCase(s.OpenCase(s.Ctx, req))
	})
	cmd.Example = `  windsnap cases open "Pitch fault on turbine 7" a5aa4585de6108ad2 --follow --work-order WO-1182`
	typed = caseFlags(cmd)
	cmd.Flags().IntVar(&farm, "farm", 0, "its farm, if it has no alert yet")
	return cmd
}

func casesSet() *cobra.Command {
	var typed func() api.CaseRequest
	var title string
	var closed bool
	cmd := Command("set CASE", "Change a case's words or hold, or close it", cobra.ExactArgs(1), func(s *Session) error {
		req := typed()
		req.Title, req.Closed = ifTyped(s.cmd, "title", &title), ifTyped(s.cmd, "closed", &closed)
		return s.changeCase(req)
	})
	typed = caseFlags(cmd)
	cmd.Flags().StringVar(&title, "title", "", "a new title")
	cmd.Flags().BoolVar(&closed, "closed", false, "close it; --closed=false opens it again")
	return cmd
}

func attachFiles(s *Session) error {
	var attached []api.CaseFile
	for _, path := range s.Args[1:] {
		data, err := readAttachment(path)
		if err != nil {
			return err
		}
		file, err := s.Attach(s.Ctx, s.Args[0], api.Attachment{Name: filepath.Base(path), Data: data})
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		s.note("Attached %s, of %s.", file.Name, api.Size(file.Size))
		attached = append(attached, file)
	}
	return s.show(attached, nil, func() {})
}

func readAttachment(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, api.MaxFileBytes+1))
	if len(data) > api.MaxFileBytes {
		return nil, fmt.Errorf("%s: a file may have at most %d MB", path, api.MaxFileBytes/1_000_000)
	}
	return data, err
}

// saveBody writes an answer to a file, unless there is an error instead.
func (s *Session) saveBody(path string, body io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	defer body.Close()
	written, err := s.save(path, body)
	if err == nil {
		s.note("Wrote %s to %s.", api.Size(written), path)
	}
	return err
}

func casesDownload() *cobra.Command {
	var path string
	cmd := Command("download CASE NAME", "Save an attached file", cobra.ExactArgs(2), func(s *Session) error {
		body, err := s.CaseFile(s.Ctx, s.Args[0], s.Args[1])
		return s.saveBody(cmp.Or(path, filepath.Base(s.Args[1])), body, err)
	})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the `file` to write, or - for standard output")
	return cmd
}

func casesExport() *cobra.Command {
	var o client.CaseExport
	var path, since, until string
	cmd := Command("export CASE", "Save all of a case as one signed zip", cobra.ExactArgs(1), func(s *Session) error {
		if o.Days < 1 {
			return errors.New("--days must be 1 or more")
		}
		var early, late error
		o.Since, early = parseTime("since", since, time.Now(), -1)
		if o.Until, late = parseUntil(until); early != nil || late != nil {
			return errors.Join(early, late)
		}
		body, err := s.ExportCase(s.Ctx, s.Args[0], o)
		return s.saveBody(cmp.Or(path, "case-"+filepath.Base(s.Args[0])+".zip"), body, err)
	})
	exportFlags(cmd, &o.ExportOptions, "csv", "csv, excel, parquet or comtrade")
	cmd.Flags().BoolVar(&o.Full, "full", false, "add the case's note, reviews, alerts' notes, and every farm's layout")
	cmd.Flags().IntVar(&o.Days, "days", 30, "how far its trends and other alerts reach, before its first alert and after its last")
	cmd.Flags().StringVar(&since, "since", "", "only its alerts from this `time` on")
	cmd.Flags().StringVar(&until, "until", "", "only its alerts up to this `time`")
	cmd.Flags().StringVarP(&path, "output", "o", "", "the `file` to write, or - for standard output")
	return cmd
}

func exportCertificate() *cobra.Command {
	var path string
	cmd := Command("certificate", "Save the fleet's public certificate, against which anybody can verify a signed export", cobra.NoArgs, func(s *Session) error {
		cert, err := s.FleetCertificate(s.Ctx)
		if err = s.saveBody(path, io.NopCloser(strings.NewReader(cert.PEM)), err); err == nil {
			s.note("Its SHA-256 is %s.", cert.SHA256)
		}
		return err
	})
	cmd.Flags().StringVarP(&path, "output", "o", "fleet.pem", "the `file` to write, or - for standard output")
	return cmd
}
