// Package lang turns a rule, as an operator types it, into a checked plan.
//
// It accepts a slip that has one reading and never guesses a sensor, number, unit
// or direction. Rules that mean the same get the same tidy text, and tidy text
// checks to itself and to the same plan. Every function is pure, safe for
// concurrent use, and quick for any input.
package lang

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// The stated limits of one rule.
const (
	MaxLength        = 4000 // Characters, as typed and as tidied.
	MaxSteps         = 24
	MaxMessage       = 300                   // Characters.
	MaxLookBack      = sample.Hour           // Windows and the wait of "only while", added up.
	MaxHold          = 24 * sample.Hour      // Any one "for", "times in" or "clear after".
	MaxTrendLookBack = 30 * 24 * sample.Hour // A rule that is beyond those two works on trends. This is for its times, added up.
	MaxMemory        = 1 << 30               // Bytes that its steps hold on one farm.
	MaxReplay        = 1 << 30               // Bytes of raw input that one farm reads to start it again.
)

// Outcome is the verdict on a rule.
type Outcome string

// The outcomes.
const (
	OK   Outcome = "ok"
	Ask  Outcome = "ask"  // Valid, but probably not meant: start it only after a yes.
	Stop Outcome = "stop" // Refused.
)

// Result is all that checking found. Tidy, ReadBack, Plan and Cost are set unless
// the outcome is Stop.
type Result struct {
	Outcome Outcome `json:"outcome"`
	Tidy    string  `json:"tidy"`
	// Message is the refusal, the questions, or else the notes and the read-back.
	Message  string     `json:"message"`
	ReadBack string     `json:"read_back,omitempty"`
	Notes    []string   `json:"notes,omitempty"`
	Problem  *Problem   `json:"problem,omitempty"` // The refusal, or the first question.
	Cost     Cost       `json:"cost,omitzero"`
	Plan     *plan.Plan `json:"-"`
}

// Problem marks a spot in the text as typed.
type Problem struct {
	Message string `json:"message"`
	Start   int    `json:"start"` // In bytes.
	End     int    `json:"end"`
	Spot    string `json:"spot"`          // The text from Start to End. Empty where something is missing.
	Line    int    `json:"line"`          // From 1.
	Column  int    `json:"column"`        // From 1, in characters.
	Fix     string `json:"fix,omitempty"` // The whole rule, corrected. It is never one that Check refuses.

	isExample bool // Fix has a number that nobody typed, so it is never made part of another problem's.
}

// Live gives current values, so that Check can say how many turbines a rule would
// alert on right now.
type Live interface {
	// Latest returns a value for each of the group's sensors, NaN where it is
	// unknown, or nil. It must not wait.
	Latest(farm int, g sample.Group) []float64
}

// Check checks one rule against a catalogue. live may be nil.
func Check(text string, cat *catalog.Catalog, live Live) Result {
	return NewVocabulary(cat).Check(text, live)
}

// Check checks one rule. live may be nil.
func (v *Vocabulary) Check(text string, live Live) Result {
	names := v.newIndex()
	r := checkOnce(text, names, live)
	if r.Problem != nil {
		r.Problem.locate(text)
		fix, further := finishFix(r.Problem.Fix, names)
		r.Problem.Fix = fix
		if fix == "" {
			r.Problem.Message = aboutOffer.ReplaceAllString(r.Problem.Message, "")
			r.Message = aboutOffer.ReplaceAllString(r.Message, "")
		}
		r.Problem.Message += further
		r.Message += further
	}
	return r
}

// aboutOffer is the sentence that says what an offer chose. It goes if the offer does.
var aboutOffer = regexp.MustCompile(` The offer takes [^.]*\.`)

// finishFix corrects the further slips of a corrected rule and says what they were. If one
// has no correction, it drops the rule and says why.
func finishFix(fix string, names *index) (finished, further string) {
	for tries := 0; fix != "" && tries < 6; tries++ {
		next := checkOnce(fix, names, nil)
		if next.Outcome != Stop {
			return fix, further
		}
		if next.Problem.Fix == "" || next.Problem.isExample {
			return "", " After that, there is more to put right: " + aboutOffer.ReplaceAllString(next.Message, "")
		}
		if further == "" {
			further = " The offer also answers this:"
		}
		fix, further = next.Problem.Fix, further+" "+next.Message
	}
	return "", ""
}

func checkOnce(text string, names *index, live Live) (r Result) {
	c := &checker{text: text, names: names, cat: names.cat, live: live}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Problem:
			r = Result{Outcome: Stop, Message: p.Message, Problem: p}
		default:
			panic(p)
		}
		r.shorten(c.shortened)
	}()
	c.compile()
	r = Result{Outcome: OK, Tidy: c.tidy(), Plan: &c.plan, Cost: c.cost()}
	c.questionCost(r.Cost)
	r.ReadBack, r.Notes = c.readBack(r.Cost), c.notes
	c.unlistFeederless()
	r.Message = strings.Join(append(r.Notes[:len(r.Notes):len(r.Notes)], r.ReadBack), " ")
	if len(c.doubts) > 0 {
		r.Outcome, r.Problem = Ask, c.doubts[0]
		r.Message = strings.Join(mapped(c.doubts, func(p *Problem) string { return p.Message }), " ")
	}
	return r
}

// shorten replaces long numbers in what people read. pairs has each long one, and then its short form.
func (r *Result) shorten(pairs []string) {
	short := strings.NewReplacer(pairs...).Replace
	r.Message, r.ReadBack = short(r.Message), short(r.ReadBack)
	for i, note := range r.Notes {
		r.Notes[i] = short(note)
	}
	if r.Problem != nil {
		r.Problem.Message = short(r.Problem.Message)
	}
}

func (p *Problem) locate(text string) {
	p.Spot = text[p.Start:p.End]
	p.Line = strings.Count(text[:p.Start], "\n") + 1
	p.Column = utf8.RuneCountInString(text[strings.LastIndexByte(text[:p.Start], '\n')+1:p.Start]) + 1
}

// Mark returns the line of text that holds the spot, and carets to go under it.
func (p *Problem) Mark(text string) string {
	const around = 120
	before := []rune(text[strings.LastIndexByte(text[:p.Start], '\n')+1 : p.Start])
	rest, _, _ := strings.Cut(text[p.Start:], "\n")
	spot, _, _ := strings.Cut(p.Spot, "\n")
	before = before[max(0, len(before)-around):]
	line := strings.Map(func(r rune) rune { return max(r, ' ') }, fmt.Sprintf("%s%.*s", string(before), 2*around, rest))
	return strings.TrimRight(line, " ") + "\n" + strings.Repeat(" ", len(before)) +
		strings.Repeat("^", min(2*around, max(1, utf8.RuneCountInString(spot))))
}
