package lang

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/sample"
)

func mapped[A, B any](list []A, f func(A) B) []B {
	out := make([]B, len(list))
	for i, a := range list {
		out[i] = f(a)
	}
	return out
}

func quote(s string) string { return "'" + s + "'" }

func listed(items []string, last string) string {
	if len(items) < 2 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:len(items)-1], ", ") + " " + last + " " + items[len(items)-1]
}

func either(items []string) string { return listed(items, "or") }

func both(items []string) string { return listed(items, "and") }

// firstFew shortens a long list for a message.
func firstFew(items []string) []string {
	const few = 6
	if len(items) <= few+1 {
		return items
	}
	return append(items[:few:few], fmt.Sprintf("%d more", len(items)-few))
}

func capital(s string) string {
	r, size := utf8.DecodeRuneInString(s)
	return string(unicode.ToUpper(r)) + s[size:]
}

// counted writes "1 turbine" or "1,260 turbines".
func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return thousands(n) + " " + noun
}

func thousands(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}

func decimal(v float64) string { return strconv.FormatFloat(v+0, 'f', -1, 64) }

// rounded keeps so many significant digits, which drops the noise of a conversion.
func rounded(v float64, digits int) float64 {
	v, _ = strconv.ParseFloat(strconv.FormatFloat(v, 'g', digits, 64), 64)
	if math.Abs(v) == 0 {
		return 0
	}
	return v
}

// lasting writes a length of time as a rule does.
func lasting(t sample.Time) string {
	switch {
	case t == sample.Hour:
		return "1 hour"
	case t > 24*sample.Hour && t%(24*sample.Hour) == 0:
		return fmt.Sprintf("%d days", t/(24*sample.Hour))
	case t > 0 && t%sample.Hour == 0:
		return fmt.Sprintf("%d hours", t/sample.Hour)
	case t > 0 && t%sample.Minute == 0:
		return fmt.Sprintf("%d min", t/sample.Minute)
	case t > 0 && t < sample.Second:
		return decimal(float64(t)/float64(sample.Millisecond)) + " ms"
	}
	return decimal(t.Seconds()) + "s"
}

// ranges writes rising numbers as "1 to 6", "9" and so on.
func ranges(ids []int) []string { return rangesOf(ids, strconv.Itoa) }

func rangesOf(ids []int, write func(int) string) []string {
	var out []string
	for i := 0; i < len(ids); {
		n := 1
		for i+n < len(ids) && ids[i+n] == ids[i]+n {
			n++
		}
		if n < 3 {
			out, i = append(out, write(ids[i])), i+1
		} else {
			out, i = append(out, write(ids[i])+" to "+write(ids[i+n-1])), i+n
		}
	}
	return out
}

// numbered writes "farm 3" or "farms 1 to 6 and 9".
func numbered(noun string, ids []int) string {
	if len(ids) > 1 {
		noun += "s"
	}
	return noun + " " + both(ranges(ids))
}
