package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/windsnap/windsnap/api"
)

// show prints an answer as JSON if that was asked for, and otherwise calls words.
func (s *Session) show(answer any, err error, words func()) error {
	if err != nil {
		return err
	}
	if !s.asJSON {
		words()
		return nil
	}
	out := json.NewEncoder(s.cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(answer)
}

// done reports a change that has no answer.
func (s *Session) done(err error, format string, args ...any) error {
	return s.show(api.Done{Count: 1}, err, func() { s.say(format, args...) })
}

// say prints a line of the result, and note one that is only for a person.
func (s *Session) say(format string, args ...any) {
	fmt.Fprintln(s.cmd.OutOrStdout(), printable(fmt.Sprintf(format, args...)))
}

func (s *Session) note(format string, args ...any) {
	fmt.Fprintln(s.cmd.ErrOrStderr(), printable(fmt.Sprintf(format, args...)))
}

// printable keeps a name or a note from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r':
			return -1
		case r != '\n' && r != '\t' && unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r):
			return '�'
		}
		return r
	}, text)
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

func indent(text string) string {
	return "  " + strings.ReplaceAll(strings.TrimRight(text, "\n"), "\n", "\n  ")
}

// columns prints a row for each item, or the words none. The headings are split at "|".
func columns[T any](s *Session, items []T, none, headings string, row func(*T) []any) {
	if len(items) == 0 {
		s.say("%s", none)
		return
	}
	w := tabwriter.NewWriter(s.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, strings.ReplaceAll(headings, "|", "\t"))
	for i := range items {
		var cells []string
		for _, cell := range row(&items[i]) {
			text := printable(oneLine(fmt.Sprint(cell)))
			if text == "" {
				text = "-"
			}
			cells = append(cells, text)
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
}

// when gives an instant to the second, and exactly to the millisecond. Both are UTC.
func when(t api.Time) string    { return stamp(t, "2006-01-02 15:04:05Z") }
func exactly(t api.Time) string { return stamp(t, "2006-01-02 15:04:05.000Z") }

func stamp(t api.Time, layout string) string {
	if t == 0 {
		return ""
	}
	return t.UTC().Format(layout)
}

func between(from, to api.Time) time.Duration {
	d := time.Duration(to - from)
	if d.Abs() < time.Minute {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}

func capital(text string) string { return strings.ToUpper(text[:1]) + text[1:] }
