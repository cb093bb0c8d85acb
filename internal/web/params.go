package web

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// params reads a query string, and keeps the first thing wrong with it for done.
type params struct {
	values url.Values
	known  []string
	err    error
}

func (c *call) params() *params {
	values, err := url.ParseQuery(c.URL.RawQuery)
	p := &params{values: values}
	if err != nil {
		p.err = badRequest("the address's query can't be read: %s", err)
	}
	return p
}

func (p *params) refuse(name, want string) {
	if p.err == nil {
		p.err = badRequest("%s must be %s, not %q", name, want, strings.Join(p.values[name], ","))
	}
}

// list returns all values of a parameter that may be repeated.
func (p *params) list(name string) []string {
	p.known = append(p.known, name)
	return p.values[name]
}

func (p *params) text(name string) string {
	if len(p.list(name)) > 1 {
		p.refuse(name, "given once")
	}
	return strings.TrimSpace(p.values.Get(name))
}

// choice returns one of the given words, or "".
func (p *params) choice(name string, words ...string) string {
	word := strings.ToLower(p.text(name))
	if word != "" && !slices.Contains(words, word) {
		p.refuse(name, "one of "+strings.Join(words, ", "))
		return ""
	}
	return word
}

// number returns a number from 1 to limit, or zero.
func (p *params) number(name string, limit int) int {
	text := p.text(name)
	n, err := strconv.Atoi(text)
	if text != "" && (err != nil || n < 1 || n > limit) {
		p.refuse(name, "a whole number from 1 to "+strconv.Itoa(limit))
		return 0
	}
	return n
}

func (p *params) flag(name string) *bool {
	if word := p.choice(name, "true", "false"); word != "" {
		return new(word == "true")
	}
	return nil
}

// period returns the first and last instants of a day in UTC, or one instant twice.
func (p *params) period(name string) (first, last sample.Time) {
	text := p.text(name)
	if text == "" {
		return 0, 0
	}
	var length sample.Time
	if len(text) == len(time.DateOnly) {
		text, length = text+"T00:00:00Z", 24*sample.Hour-1
	}
	var t api.Time
	// A zone's "+" that was not escaped arrives as a space.
	if t.UnmarshalText([]byte(strings.ReplaceAll(text, " ", "+"))) != nil {
		p.refuse(name, "a time such as 2027-01-05T16:00:00Z, or a day in UTC such as 2027-01-05")
	}
	return sample.Time(t), sample.Time(t) + length
}

// done also refuses a parameter that was never asked for: a misspelt filter must
// not pass for no filter.
func (p *params) done() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if p.err == nil && !slices.Contains(p.known, name) {
			p.err = badRequest("there is no parameter %q here; there are: %s", name, cmp.Or(strings.Join(p.known, ", "), "none"))
		}
	}
	return p.err
}
