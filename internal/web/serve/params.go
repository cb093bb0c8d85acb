package serve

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

// Params reads a query string, and keeps the first thing wrong with it for done.
type Params struct {
	values url.Values
	known  []string
	err    error
}

func (c *Call) Params() *Params {
	values, err := url.ParseQuery(c.URL.RawQuery)
	p := &Params{values: values}
	if err != nil {
		p.err = BadRequest("the address's query can't be read: %s", err)
	}
	return p
}

func (p *Params) Refuse(name, want string) {
	if p.err == nil {
		p.err = BadRequest("%s must be %s, not %q", name, want, strings.Join(p.values[name], ","))
	}
}

// List returns all values of a parameter that may be repeated.
func (p *Params) List(name string) []string {
	p.known = append(p.known, name)
	return p.values[name]
}

func (p *Params) Text(name string) string {
	if len(p.List(name)) > 1 {
		p.Refuse(name, "given once")
	}
	return strings.TrimSpace(p.values.Get(name))
}

// Choice returns one of the given words, or "".
func (p *Params) Choice(name string, words ...string) string {
	word := strings.ToLower(p.Text(name))
	if word != "" && !slices.Contains(words, word) {
		p.Refuse(name, "one of "+strings.Join(words, ", "))
		return ""
	}
	return word
}

// Number returns a number from 1 to limit, or zero.
func (p *Params) Number(name string, limit int) int {
	text := p.Text(name)
	n, err := strconv.Atoi(text)
	if text != "" && (err != nil || n < 1 || n > limit) {
		p.Refuse(name, "a whole number from 1 to "+strconv.Itoa(limit))
		return 0
	}
	return n
}

func (p *Params) Flag(name string) *bool {
	if word := p.Choice(name, "true", "false"); word != "" {
		return new(word == "true")
	}
	return nil
}

// Period returns the first and last instants of a day in UTC, or one instant twice.
func (p *Params) Period(name string) (first, last sample.Time) {
	text := p.Text(name)
	if text == "" {
		return 0, 0
	}
	if n, err := strconv.ParseUint(text, 10, 63); err == nil {
		at := sinceEpoch(n)
		if at == 0 {
			p.Refuse(name, "seconds or milliseconds since 1970, or a time such as 2027-01-05T16:00:00Z")
		}
		return at, at
	}
	var length sample.Time
	if len(text) == len(time.DateOnly) {
		text, length = text+"T00:00:00Z", 24*sample.Hour-1
	}
	var t api.Time
	// A zone's "+" that was not escaped arrives as a space.
	if t.UnmarshalText([]byte(strings.ReplaceAll(text, " ", "+"))) != nil {
		p.Refuse(name, "a time such as 2027-01-05T16:00:00Z, or a day in UTC such as 2027-01-05")
	}
	return sample.Time(t), sample.Time(t) + length
}

// sinceEpoch reads seconds or milliseconds, which can't be confused from 2001 to 2200. It gives zero outside those years.
func sinceEpoch(n uint64) sample.Time {
	const from, to = 978_307_200, 7_258_118_400
	switch {
	case from <= n && n < to:
		return sample.Time(n) * sample.Second
	case from <= n/1000 && n/1000 < to:
		return sample.Time(n) * sample.Millisecond
	}
	return 0
}

// Done also refuses a parameter that was never asked for: a misspelt filter must
// not pass for no filter.
func (p *Params) Done() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if p.err == nil && !slices.Contains(p.known, name) {
			p.err = BadRequest("there is no parameter %q here; there are: %s", name, cmp.Or(strings.Join(p.known, ", "), "none"))
		}
	}
	return p.err
}
