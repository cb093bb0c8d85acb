package lang

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/catalog"
)

// span is a range of bytes in the text as typed.
type span struct{ start, end int }

func (s span) to(o span) span { return span{s.start, o.end} }

type tokenKind int

const (
	word tokenKind = iota
	number
	quoted
	pipe
	newline
	nothing // Past the end of a step.
)

// token is a piece of the text. Its own text is in lower case with look-alike
// characters replaced, except in quotes.
type token struct {
	span
	kind tokenKind
	text string
}

const (
	doubleQuotes = "\"“”„«»″"
	singleQuotes = "'‘’‚`´"
	pipes        = "|¦｜│"
	marks        = ",;<>=≤≥±&"
)

var (
	numberPattern = regexp.MustCompile(`^[-+−–—]?(\d+|[.]\d+)([.,'’\x{a0}\x{202f}\x{2009}]\d{3}\b|[.,]\d+)*([eE][-+]?\d+)?`)
	markPattern   = regexp.MustCompile(`^(\+/-|>=|<=|&&)`)
	endOfStep     = regexp.MustCompile(`^[ \t]*\.?[ \t]*($|[|¦｜│\r\n#])`)
	lookAlikes    = strings.NewReplacer("−", "-", "–", "-", "—", "-", "º", "°", "˚", "°", "℃", "°c", "℉", "°f",
		"μ", "µ", "≥", ">=", "≤", "<=", "+/-", "±", "％", "%")
)

func blank(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' }

func isQuote(r rune) bool { return strings.ContainsRune(doubleQuotes+singleQuotes, r) }

// unwrapped is the part of the text inside any quotes that were pasted around the whole rule.
func unwrapped(text string) span {
	inner := strings.TrimLeftFunc(text, blank)
	for strings.HasPrefix(inner, "#") {
		_, inner, _ = strings.Cut(inner, "\n")
		inner = strings.TrimLeftFunc(inner, blank)
	}
	start := len(text) - len(inner)
	for {
		first, size := utf8.DecodeRuneInString(inner)
		if !isQuote(first) {
			return span{start, start + len(inner)}
		}
		start, inner = start+size, inner[size:]
		trimmed := strings.TrimRightFunc(inner, func(r rune) bool { return blank(r) || r == '.' })
		if last, size := utf8.DecodeLastRuneInString(trimmed); isQuote(last) {
			inner = trimmed[:len(trimmed)-size]
		}
	}
}

// scan splits the text into tokens, leaving out comments and closing full stops.
func (c *checker) scan() []token {
	var out []token
	whole := unwrapped(c.text)
	for at := whole.start; at < whole.end; {
		rest := c.text[at:whole.end]
		r, size := utf8.DecodeRuneInString(rest)
		kind := word
		midLine := len(out) > 0 && out[len(out)-1].kind != newline
		switch {
		case r == '\n' || r == '\r':
			kind = newline
		case blank(r), r == '#' && midLine && numberPattern.MatchString(rest[1:]) && !beginsTiming(rest[1:]) && c.endsInName(out):
			at += size
			continue
		case r == '#':
			at += strings.IndexAny(rest+"\n", "\r\n")
			continue
		case r == utf8.RuneError || unicode.IsControl(r):
			c.stop(span{at, at + size}, noFix, "The rule holds a character that can't be read. Type that spot again, or save the file as UTF-8.")
		case strings.ContainsRune(pipes, r):
			kind = pipe
		case isQuote(r):
			out = append(out, c.scanQuoted(at, rest, midLine && messageWords.has(out[len(out)-1].text)))
			at = out[len(out)-1].end
			continue
		case markPattern.MatchString(rest):
			size = len(markPattern.FindString(rest))
		case strings.ContainsRune(marks, r):
		case numberPattern.MatchString(rest):
			kind, size = number, len(numberPattern.FindString(rest))
		default:
			size = strings.IndexFunc(rest+" ", func(r rune) bool {
				return blank(r) || unicode.IsControl(r) || r == utf8.RuneError || strings.ContainsRune(pipes+marks+doubleQuotes, r)
			})
		}
		t := token{span{at, at + size}, kind, lookAlikes.Replace(strings.ToLower(rest[:size]))}
		at = t.end
		if kind == word && endOfStep.MatchString(rest[size:]) {
			bare := strings.TrimRight(t.text, ".,;!")
			t.end, t.text = t.end-(len(t.text)-len(bare)), bare
		}
		if kind == word && messageWords.has(strings.TrimSuffix(t.text, ":")) {
			t.text = strings.TrimSuffix(t.text, ":")
		}
		if t.text != "" {
			out = append(out, t)
		}
	}
	return out
}

// beginsTiming reports whether a text begins with a time or a count, such as "30 min" or "3 times". No name's number is one.
func beginsTiming(text string) bool {
	after := strings.TrimLeft(text[len(numberPattern.FindString(text)):], " \t")
	word := strings.ToLower(after[:strings.IndexFunc(after+" ", func(r rune) bool { return !unicode.IsLetter(r) })])
	return word == "times" || timeUnits[word] != 0
}

// endsInName reports whether the last token is a word that "#3" could number, as in "turbine #3". After a unit, that is a comment.
func (c *checker) endsInName(tokens []token) bool {
	last := tokens[len(tokens)-1]
	if last.kind != word || len(last.text) > 1 && timeUnits[last.text] != 0 {
		return false
	}
	first := len(tokens) - 1
	for first > 0 && tokens[first-1].kind == word {
		first--
	}
	if first == 0 || tokens[first-1].kind != number {
		return true
	}
	folded := foldUnit(c.text[tokens[first].start:last.end])
	amount, _, isRate := strings.Cut(folded, "/")
	_, isUnit := units[amount]
	isSitesUnit := slices.ContainsFunc(c.cat.Kinds, func(k catalog.Kind) bool { return foldUnit(k.Unit) == folded })
	return !isRate && !isUnit && !isSitesUnit && timeUnits[folded] == 0
}

// scanQuoted reads text in quotes. A message ends only at a quote that ends its
// step, so that it may hold apostrophes and quotes of its own.
func (c *checker) scanQuoted(at int, rest string, message bool) token {
	open, size := utf8.DecodeRuneInString(rest)
	closers := singleQuotes
	if strings.ContainsRune(doubleQuotes, open) {
		closers = doubleQuotes
	}
	line := rest[:strings.IndexAny(rest+"\n", "\r\n")]
	var first *token
	for i, r := range line {
		if i == 0 || !strings.ContainsRune(closers, r) {
			continue
		}
		end := i + utf8.RuneLen(r)
		t := token{span{at, at + end}, quoted, line[size:i]}
		if !message || endOfStep.MatchString(rest[end:]) {
			return t
		}
		if first == nil {
			first = &t
		}
	}
	if first == nil {
		words := strings.TrimSpace(line[size:strings.IndexAny(line+"|", pipes)])
		c.stop(span{at, at + size + strings.Index(line[size:], words) + len(words)}, `"`+strings.TrimRight(words, singleQuotes+doubleQuotes)+`"`,
			"These quotes are opened but never closed.")
	}
	return *first
}
