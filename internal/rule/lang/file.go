package lang

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
)

// Source is one rule of a file.
type Source struct {
	Text    string
	Line    int    // Where Text begins, from 1.
	Comment string // The comment lines just above it, without their #.
	Name    string
	Trial   bool

	unreadable error
}

// MaxFile is the longest file of rules, in bytes.
const MaxFile = 4 << 20

// Read splits a file in any usual encoding. A file that is empty or can't be read
// gives one Source, whose check says so.
func Read(in io.Reader) []Source {
	text, err := csvfile.ReadText(in, MaxFile)
	if rules := Split(text); len(rules) > 0 {
		return rules
	}
	return []Source{{Line: 1, unreadable: err}}
}

// Check checks the rule.
func (s Source) Check(cat *catalog.Catalog, live Live) Result {
	if s.unreadable != nil {
		message := capital(s.unreadable.Error()) + "."
		return Result{Outcome: Stop, Message: message, Problem: &Problem{Message: message, Line: 1, Column: 1}}
	}
	return Check(s.Text, cat, live)
}

// Split cuts a file into rules. A rule begins at each line that begins with "read",
// and may go on over further lines. A # begins a comment. A heading
// with no rule below it gives one with no text.
func Split(file string) []Source {
	var out []Source
	var comment, held []string
	var heading Source
	hasRead := false
	file = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(file, "\ufeff"))
	for i, line := range strings.Split(file, "\n") {
		bare := strings.TrimFunc(line, blank)
		if text, ok := strings.CutPrefix(bare, "#"); ok || bare == "" {
			if comment, held = append(comment, strings.TrimSpace(text)), append(held, ""); !ok {
				comment = nil
			}
			if bare == "" && heading.Trial && heading.Name == "" { // It may be meant for the rule above.
				out, heading = append(out, Source{Text: "on trial", Name: "on trial", Line: heading.Line}), Source{}
			}
			continue
		}
		if heading.takeHeading(bare) {
			heading.Line = i + 1
			continue
		}
		first := strings.ToLower(strings.TrimLeftFunc(bare, isQuote))
		if end := strings.IndexFunc(first, blank); end >= 0 {
			first = first[:end]
		}
		begins := stepWords.meanings[first] == "read"
		// After a gap, a misspelt "read" must not make its rule part of the one before.
		stray := len(held) > 0 && nearest(first, []string{"read"}) != ""
		if len(out) == 0 || heading.Line != 0 || hasRead && begins || stray {
			heading.Text, heading.Line, heading.Comment = line, i+1, strings.Join(comment, " ")
			out, heading, hasRead = append(out, heading), Source{}, false
		} else if last := &out[len(out)-1]; len(last.Text) <= 4*MaxLength {
			last.Text += strings.Repeat("\n", len(held)+1) + line
		}
		comment, held, hasRead = nil, nil, hasRead || begins || stray
	}
	if heading.Line != 0 {
		out = append(out, heading)
	}
	return out
}

// Report writes a result for a terminal. name is the file that the rule came from.
func (s Source) Report(name string, r Result) string {
	indent := func(text string) string {
		return "  " + strings.ReplaceAll(strings.TrimSpace(text), "\n", "\n  ") + "\n"
	}
	out := ""
	if p := r.Problem; p != nil {
		line, carets, _ := strings.Cut(p.Mark(s.Text), "\n")
		out = fmt.Sprintf("%s, line %d: %s\n\n  %s\n  %s\n", name, s.Line+p.Line-1, r.Message, line, carets)
		if p.Fix != "" {
			out += "Suggested rule:\n" + indent(p.Fix)
		}
		if r.Outcome == Stop {
			return out
		}
		out += "\nAs typed, the rule is valid:\n"
	}
	return out + indent(r.Tidy) + "\n" + strings.Join(append(slices.Clone(r.Notes), r.ReadBack), "\n") + "\n"
}
