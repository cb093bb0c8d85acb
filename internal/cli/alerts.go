package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

// floodSize is the most alerts of one snapshot that get a row each.
const floodSize = 10

func alertsCommand() *cobra.Command {
	return group("alerts", "List, watch and handle alerts",
		alertsList(), alertsCount(), alertsWatch(), alertsCourse(), alertsShelve(),
		alertsAction("ack", "Acknowledge alerts, or all of a snapshot's", "Acknowledged", (*client.API).Acknowledge),
		alertsAction("clear", "Clear alerts by hand, or all of a snapshot's", "Cleared", (*client.API).Clear),
		Command("shelves", "List what is shelved", cobra.NoArgs, listShelves),
		Command("unshelve SHELF", "End a shelf now", cobra.ExactArgs(1), func(s *Session) error {
			return s.sent(s.done(s.Unshelve(s.Ctx, s.Args[0]), "Ended shelf %s.", s.Args[0]))
		}))
}

// isAlertID tells an alert's id from a snapshot's.
func isAlertID(text string) bool { return regexp.MustCompile(`^a[0-9a-f]{16}$`).MatchString(text) }

type filterFlags struct {
	client.AlertFilter
	rule string
}

func (f *filterFlags) attach(cmd *cobra.Command) {
	cmd.Flags().IntVar(&f.Farm, "farm", 0, "only this farm's")
	cmd.Flags().IntVar(&f.Turbine, "turbine", 0, "only this `turbine`")
	acceptNames(cmd, "turbine")
	cmd.Flags().StringVar(&f.rule, "rule", "", "only this `rule`'s, by number or name")
	cmd.Flags().StringVar(&f.Snapshot, "snapshot", "", "only those with this snapshot `id`")
	cmd.Flags().StringVar(&f.Severity, "severity", "", "only this `level` or higher: warn, alert or critical")
}

func (f *filterFlags) filter(s *Session) (_ client.AlertFilter, err error) {
	f.Rule, err = s.ruleID(f.rule)
	return f.AlertFilter, err
}

// row is one alert or, in a flood, the first of many.
type row struct {
	api.Alert
	flood []api.Alert
}

// floodGap is how far apart alerts may begin, and still be one flood.
const floodGap = api.Time(5 * time.Second)

// earlier is the API's order, so that a tie has the same first everywhere.
func earlier(a, b api.Alert) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID)) }

// waves groups alerts by id. A wave is those of one snapshot and severity that begin together, with their quick repeats.
func waves(alerts []api.Alert) map[string]*[]api.Alert {
	type seen struct {
		wave *[]api.Alert
		at   api.Time
	}
	waveOf, begun, lastOfKey := map[string]*[]api.Alert{}, map[string]seen{}, map[string]seen{}
	for _, a := range slices.SortedFunc(slices.Values(alerts), earlier) {
		sort := fmt.Sprint(a.Farm, a.Snapshot, " ", a.Severity)
		key := fmt.Sprint(sort, a.Rule, a.Key)
		isOpen := func(s seen) bool { return s.wave != nil && a.Time-s.at <= floodGap }
		joins := lastOfKey[key]
		if !isOpen(joins) {
			if !isOpen(begun[sort]) {
				begun[sort] = seen{new([]api.Alert), a.Time}
			}
			joins = begun[sort]
		}
		*joins.wave = append(*joins.wave, a)
		waveOf[a.ID], lastOfKey[key] = joins.wave, seen{joins.wave, a.Time}
	}
	return waveOf
}

// fold makes one row of each large wave, so that a graver or a later fault stays visible. Rows keep the alerts' order.
func fold(alerts []api.Alert) []row {
	var rows []row
	waveOf, folded := waves(alerts), map[*[]api.Alert]bool{}
	for _, a := range alerts {
		switch wave := waveOf[a.ID]; {
		case len(*wave) <= floodSize:
			rows = append(rows, row{Alert: a})
		case !folded[wave]:
			rows, folded[wave] = append(rows, row{api.ThatStand(*wave)[0], *wave}), true
		}
	}
	return rows
}

func (r *row) what() string {
	if r.flood == nil {
		return r.describe()
	}
	turbines := map[int]bool{}
	for _, a := range api.ThatStand(r.flood) {
		turbines[a.Turbine] = true
	}
	size := api.Count(len(api.ThatStand(r.flood)), "alert")
	if delete(turbines, 0); len(turbines) > 0 { // A feeder's or a farm's alert has none.
		size += " on " + api.Count(len(turbines), "turbine")
	}
	return fmt.Sprintf("%s; first: %s", size, r.describe())
}

func (r *row) describe() string {
	if r.ByHand != nil {
		return fmt.Sprintf("a %s, and no alert", r.ByHand.What())
	}
	reading := r.NamedReading()
	if outcome := r.Outcome(); outcome != "" {
		reading += "; " + outcome
	}
	return fmt.Sprintf("%s (%s)", reading, cmp.Or(r.RuleName, fmt.Sprint("rule ", r.Rule)))
}

// tally says how a row's alerts divide: "cleared", or "12 active; 3 cleared".
func (r *row) tally(of func(*api.Alert) string) string {
	counts := map[string]int{}
	var order []string
	for _, a := range r.flood {
		if counts[of(&a)]++; counts[of(&a)] == 1 {
			order = append(order, of(&a))
		}
	}
	if len(order) <= 1 {
		return of(&r.Alert)
	}
	slices.Sort(order)
	for i, word := range order {
		order[i] = api.Count(counts[word], "") + " " + word
	}
	return strings.Join(order, "; ")
}

func status(a *api.Alert) string {
	words := "cleared"
	if a.Active {
		words = "active"
	}
	if a.Standing != "" && a.Standing != api.Confirmed {
		words += ", " + a.Standing
	}
	if a.Timing != "" {
		words += ", time: " + a.Timing
	}
	if a.EndUnsure {
		words += ", end unsure"
	}
	if a.Active && a.Unchecked {
		words += ", unchecked"
	}
	if a.Ack != nil {
		words += ", acked"
	}
	if a.Shelved {
		words += ", shelved"
	}
	if a.WaitsForFarm {
		words += ", not yet at the farm"
	}
	return words
}

// searchFlags is filterFlags for alerts that are past.
type searchFlags struct {
	filterFlags
	since, until, state, standing string
	verdict, component, words     string
	code                          int
	active, unacked, noVerdict    bool
}

func (f *searchFlags) attach(cmd *cobra.Command) {
	f.filterFlags.attach(cmd)
	cmd.Flags().StringVar(&f.since, "since", "", "only after this `time`, or this long ago: 8h, 7d")
	cmd.Flags().StringVar(&f.until, "until", "", "only up to this `time`, or this long ago")
	cmd.Flags().StringVar(&f.state, "state", "", "only those whose snapshot is pending, collecting, partial or complete")
	cmd.Flags().StringVar(&f.standing, "standing", "", "only those that are provisional, confirmed, withdrawn or unjudged")
	cmd.Flags().BoolVar(&f.active, "active", false, "only those that have not cleared")
	cmd.Flags().BoolVar(&f.unacked, "unacked", false, "only those that nobody has acknowledged")
	cmd.Flags().BoolVar(&f.noVerdict, "no-verdict", false, "only those that have no verdict")
	cmd.Flags().StringVar(&f.verdict, "verdict", "", "only those with this `verdict`: "+strings.Join(api.Verdicts(), ", "))
	cmd.MarkFlagsMutuallyExclusive("verdict", "no-verdict")
	cmd.Flags().IntVar(&f.code, "code", 0, "only those that this state or alarm `code` raised")
	cmd.Flags().StringVar(&f.component, "component", "", "only those on the sensors of this `component`, such as gearbox")
	cmd.Flags().StringVar(&f.words, "words", "", "only those with all these `words` in the rule's name or message, the sensor's name, the code's word or a note")
}

func (f *searchFlags) search(s *Session) (search client.AlertSearch, err error) {
	search.State, search.Standing, search.NoVerdict = f.state, f.standing, f.noVerdict
	search.Verdict, search.Component, search.Words = f.verdict, f.component, f.words
	if s.cmd.Flags().Changed("code") {
		search.Code = &f.code
	}
	if search.AlertFilter, err = f.filter(s); err != nil {
		return search, err
	}
	if search.Since, err = parseTime("since", f.since, time.Now(), -1); err != nil {
		return search, err
	}
	if search.Until, err = parseUntil(f.until); err != nil {
		return search, err
	}
	if s.cmd.Flags().Changed("active") {
		search.Active = &f.active
	}
	if s.cmd.Flags().Changed("unacked") {
		search.Acked = new(!f.unacked)
	}
	return search, nil
}

func alertsList() *cobra.Command {
	var f searchFlags
	var each bool
	var limit int
	cmd := Command("list", "List alerts, newest first; a flood is one row", cobra.NoArgs, func(s *Session) error {
		search, err := f.search(s)
		if err != nil {
			return err
		}
		if limit < 1 {
			return errors.New("--limit must be 1 or more")
		}
		each = each || f.Snapshot != ""
		if search.Limit = limit + 1; !each && !s.asJSON {
			search.Limit += 20_000 // Room for the floods that will be folded.
		}
		alerts, err := s.Alerts(s.Ctx, search)
		if err != nil {
			return err
		}
		defer s.noteUnlinked(search.Farm, notHere)
		if len(alerts) == 0 && !s.asJSON {
			defer s.noteUnwatched(search.Farm)
		}
		rows := fold(alerts)
		if each || s.asJSON {
			rows = rows[:0]
			for _, a := range alerts {
				rows = append(rows, row{Alert: a})
			}
		}
		if len(rows) > limit || len(alerts) == search.Limit {
			defer s.note("There are older alerts: raise --limit, or narrow the search.")
		}
		return s.show(alerts[:min(limit, len(alerts))], nil, func() {
			columns(s, rows[:min(limit, len(rows))], "No alert matches.", "TIME|ID|SEVERITY|WHERE|STATUS|SNAPSHOT|WHAT", func(r *row) []any {
				id := r.ID
				if r.flood != nil {
					id = cmp.Or(r.Snapshot, id)
				}
				return []any{exactly(r.Time), id, r.Severity, r.Place(), r.tally(status), r.tally(func(a *api.Alert) string { return a.State }), r.what()}
			})
		})
	})
	f.attach(cmd)
	cmd.Flags().BoolVar(&each, "each", false, "give each alert of a flood its own row")
	cmd.Flags().IntVar(&limit, "limit", 50, "the most rows to show")
	return cmd
}

func alertsWatch() *cobra.Command {
	var f filterFlags
	cmd := Command("watch", "Print alerts and their snapshots' progress as they happen", cobra.NoArgs, func(s *Session) error {
		filter, err := f.filter(s)
		if err != nil {
			return err
		}
		w := watcher{Session: s, problem: "not connected"}
		ctx, stop := context.WithCancel(s.Ctx)
		defer stop()
		go w.links.follow(ctx, s.API, filter.Farm)
		if err := s.Watch(s.Ctx, filter, w.take); !errors.Is(err, context.Canceled) {
			return err
		}
		w.flush()
		return nil
	})
	f.attach(cmd)
	return cmd
}

func alertsAction(use, short, verb string, do func(*client.API, context.Context, api.Action) (api.Done, error)) *cobra.Command {
	var note string
	cmd := Command(use+" (ALERT | SNAPSHOT)...", short, cobra.MinimumNArgs(1), func(s *Session) error {
		var total api.Done
		for _, id := range s.Args {
			action := api.Action{Snapshot: id, Note: note}
			if isAlertID(id) {
				action = api.Action{Alerts: []string{id}, Note: note}
			}
			done, err := do(s.API, s.Ctx, action)
			if err != nil && total.Count > 0 {
				return fmt.Errorf("%s %s, but: %w", strings.ToLower(verb), api.Count(total.Count, "alert"), err)
			} else if err != nil {
				return err
			}
			total.Count += done.Count
		}
		defer s.noteUnlinked(0, "If these alerts are its own, it hears of this when the link is back")
		return s.show(total, nil, func() {
			if total.Count == 0 {
				s.say("%s already.", verb)
			} else {
				s.say("%s %s.", verb, api.Count(total.Count, "alert"))
			}
		})
	})
	cmd.Flags().StringVar(&note, "note", "", "`words` for whoever looks next")
	return cmd
}

func alertsShelve() *cobra.Command {
	var shelf api.Shelf
	var rule, length, until string
	cmd := Command("shelve", "Quiet a rule or a turbine for a while; its alerts are still recorded", cobra.NoArgs, func(s *Session) (err error) {
		if shelf.Rule, err = s.ruleID(rule); err != nil {
			return err
		}
		flag := "for"
		if (length == "") == (until == "") {
			return errors.New("say how long, with either --for or --until")
		} else if until != "" {
			flag = "until"
		}
		if shelf.Until, err = parseTime(flag, length+until, time.Now(), 1); err != nil {
			return err
		}
		made, err := s.Shelve(s.Ctx, shelf)
		return s.show(made, err, func() {
			s.say("Shelved %s until %s. \"windsnap alerts unshelve %s\" ends that sooner.", made.SubjectIn(s.forNames()), when(made.Until), made.ID)
			s.noteUnlinked(made.Farm, notDelivered)
		})
	})
	cmd.Example = `  windsnap alerts shelve --farm 3 --turbine 41 --for 6h --reason "crew up the tower"`
	cmd.Flags().IntVar(&shelf.Farm, "farm", 0, "the farm")
	cmd.Flags().IntVar(&shelf.Turbine, "turbine", 0, "the `turbine`")
	acceptNames(cmd, "turbine")
	cmd.Flags().StringVar(&rule, "rule", "", "the `rule`, by number or name")
	cmd.Flags().StringVar(&length, "for", "", "a `length` of time: 30m, 8h, 7d")
	cmd.Flags().StringVar(&until, "until", "", "a `time` in UTC")
	cmd.Flags().StringVar(&shelf.Reason, "reason", "", "`words` for the next shift")
	return cmd
}

func listShelves(s *Session) error {
	shelves, err := s.Shelves(s.Ctx)
	return s.show(shelves, err, func() { s.shelves(shelves) })
}

func (s *Session) shelves(shelves []api.Shelf) {
	columns(s, shelves, "Nothing is shelved.", "SHELF|WHAT|UNTIL|BY|REASON", func(h *api.Shelf) []any {
		until := when(h.Until)
		if h.Ended {
			until = "ended, but still in force at " + api.Numbered("farm", h.WaitingFarms)
		} else if h.WaitingFarms != nil {
			until += "; not yet at " + api.Numbered("farm", h.WaitingFarms)
		}
		return []any{h.ID, h.SubjectIn(s.forNames()), until, h.By, h.Reason}
	})
}
