package lang

import (
	"strings"
)

// Source is one rule of a file.
type Source struct {
	Text    string
	Line    int    // Where Text begins, from 1.
	Comment string // The comment lines just above it, without their #.
}

// Split cuts a file into rules. A rule begins at each line that begins with "read",
// and may go on over further lines. A # begins a comment.
func Split(file string) []Source {
	var out []Source
	var comment, held []string
	hasRead := false
	file = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(file, "\ufeff"))
	for i, line := range strings.Split(file, "\n") {
		bare := strings.TrimFunc(line, blank)
		if text, ok := strings.CutPrefix(bare, "#"); ok || bare == "" {
			if comment, held = append(comment, strings.TrimSpace(text)), append(held, ""); !ok {
				comment = nil
			}
			continue
		}
		first, _, _ := strings.Cut(strings.ToLower(strings.TrimLeftFunc(bare, isQuote)), " ")
		begins := stepWords.meanings[first] == "read"
		// After a gap, a misspelt "read" must not make its rule part of the one before.
		stray := len(held) > 0 && nearest(first, []string{"read"}) != ""
		if len(out) == 0 || hasRead && begins || stray {
			out, hasRead = append(out, Source{Text: line, Line: i + 1, Comment: strings.Join(comment, " ")}), false
		} else if last := &out[len(out)-1]; len(last.Text) <= 4*MaxLength {
			last.Text += strings.Repeat("\n", len(held)+1) + line
		}
		comment, held, hasRead = nil, nil, hasRead || begins || stray
	}
	return out
}
