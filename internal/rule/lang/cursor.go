package lang

import (
	"fmt"
	"slices"
	"strings"
)

// noFix stands for a correction where none can be offered.
const noFix = "\x00"

// problem describes a spot, and the rule with fix in its place.
func (c *checker) problem(at span, fix, format string, args ...any) *Problem {
	p := &Problem{Message: fmt.Sprintf(format, args...), Start: at.start, End: at.end}
	if fix != noFix {
		p.Fix = c.text[:at.start] + fix + c.text[at.end:]
	}
	return p
}

// stop refuses the rule. It does not return: checkOnce recovers the problem.
func (c *checker) stop(at span, fix, format string, args ...any) {
	panic(c.problem(at, fix, format, args...))
}

// ask records a question about a rule that is valid.
func (c *checker) ask(at span, fix, format string, args ...any) {
	c.doubts = append(c.doubts, c.problem(at, fix, format, args...))
}

func (c *checker) note(format string, args ...any) {
	if n := fmt.Sprintf(format, args...); !slices.Contains(c.notes, n) {
		c.notes = append(c.notes, n)
	}
}

// typed is a spot's text, cut short if it is long.
func (c *checker) typed(at span) string { return fmt.Sprintf("%.80s", c.text[at.start:at.end]) }

// step is the tokens between two pipes, and a position in them.
type step struct {
	*checker
	tokens []token
	at     int
	head   string // The step's name in stepWords.
}

func (s *step) span() span { return s.tokens[0].to(s.tokens[len(s.tokens)-1].span) }

func (s *step) done() bool { return s.at >= len(s.tokens) }

// look returns the token n places ahead.
func (s *step) look(n int) token {
	if s.at+n >= len(s.tokens) {
		return token{span: span{s.span().end, s.span().end}, kind: nothing}
	}
	return s.tokens[s.at+n]
}

func (s *step) next() token {
	t := s.look(0)
	s.at = min(s.at+1, len(s.tokens))
	return t
}

// since is the text from token number from up to the position.
func (s *step) since(from int) span {
	if from >= s.at {
		return span{s.look(0).start, s.look(0).start}
	}
	return s.tokens[from].to(s.tokens[s.at-1].span)
}

// rest is the text from the position to the step's end.
func (s *step) rest() span { return s.look(0).to(s.span()) }

// match returns the meaning and length of the longest phrase that stands n tokens ahead.
func (s *step) match(v vocabulary, n int) (meaning string, length int) {
	phrase := ""
	for i := 0; i < longestPhrase && s.look(n+i).kind == word; i++ {
		phrase = strings.TrimSpace(phrase + " " + s.look(n+i).text)
		if m, ok := v.meanings[phrase]; ok {
			meaning, length = m, i+1
		}
	}
	return meaning, length
}

func (s *step) sees(v vocabulary) bool {
	_, n := s.match(v, 0)
	return n > 0
}

// pick passes one of the vocabulary's phrases and returns its meaning, or "".
func (s *step) pick(v vocabulary) string {
	meaning, n := s.match(v, 0)
	s.at += n
	return meaning
}

// accept passes one of the words, if it stands here.
func (s *step) accept(words ...string) bool {
	if s.look(0).kind == word && slices.Contains(words, s.look(0).text) {
		s.at++
		return true
	}
	return false
}

// skip passes any number of the words.
func (s *step) skip(words ...string) {
	for s.accept(words...) {
	}
}

// need is pick where one of the phrases must stand.
func (s *step) need(v vocabulary) string {
	if meaning := s.pick(v); meaning != "" {
		return meaning
	}
	s.refuseByName()
	before, choices := s.typed(s.since(0)), either(mapped(v.names, quote))
	if near, at := s.misspelt(v); near != "" {
		s.stop(at, near, "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
	}
	s.stop(s.look(0).span, noFix, "After '%s', write %s.", before, choices)
	return ""
}

// misspelt finds the phrase that the next words are a slip for.
func (s *step) misspelt(v vocabulary) (string, span) {
	if t := s.look(0); t.kind == word && !v.has(t.text) {
		for i := len(t.text) - 1; i > 1; i-- { // A space left out.
			if rest := t.text[i:]; v.has(t.text[:i]) && (numberPattern.MatchString(rest) || rest == "if" || rollingWords.has(rest) || takeWords.has(rest)) {
				return t.text[:i] + " " + rest, t.span
			}
		}
	}
	for n := min(longestPhrase, len(s.tokens)-s.at); n > 0; n-- {
		words := s.tokens[s.at : s.at+n]
		if slices.ContainsFunc(words, func(t token) bool { return t.kind != word }) {
			continue
		}
		typed := strings.Join(mapped(words, func(t token) string { return t.text }), " ")
		sameLength := slices.DeleteFunc(slices.Clone(v.phrases), func(p string) bool {
			return strings.Count(p, " ") != n-1 || p == "band" // Too many words are near that one, such as "and".
		})
		near := nearest(typed, sameLength)
		rival := nearest(typed, slices.DeleteFunc(sameLength, func(p string) bool { return v.meanings[p] == v.meanings[near] }))
		tied := rival != "" && distance([]rune(typed), []rune(rival)) == distance([]rune(typed), []rune(near))
		if near != "" && !tied {
			return near, words[0].to(words[n-1].span)
		}
	}
	return "", span{}
}

// finish refuses whatever is left of the step. expected holds the words that could have followed.
func (s *step) finish(expected vocabulary) {
	if s.done() {
		return
	}
	from := s.at
	s.skip(pipeStandIns...)
	if s.sees(stepWords) {
		head := s.look(0)
		p := s.problem(span{s.tokens[from-1].end, head.start}, " | ", "'%s' starts a new step. Put a | in front of it.", s.typed(head.span))
		p.Start, p.End = head.start, head.end
		panic(p)
	}
	s.at = from
	s.refuseByName()
	for _, v := range []vocabulary{expected, stepWords} {
		if near, at := s.misspelt(v); near != "" && near != strings.ToLower(s.typed(at)) {
			s.stop(at, near, "I don't know '%s' here. Did you mean '%s'?", s.typed(at), near)
		}
	}
	s.stop(s.rest(), noFix, "I understand '%s', but not the '%s' after it.", s.typed(s.since(0)), s.typed(s.rest()))
}
