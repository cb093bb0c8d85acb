package export

import (
	"bytes"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// lines writes CSV a cell at a time, in one dialect. Only text can go through text,
// and so nothing that a user typed can become a formula.
type lines struct {
	out          io.Writer
	excel, comma bool
	rounds       bool // As exports did before Version 3.
	line         []byte
	err          error
}

func newLines(out io.Writer, o Options) *lines {
	l := &lines{out: out, excel: o.Format == Excel, comma: o.DecimalComma}
	if l.excel {
		l.line = []byte("\ufeff") // Without it, Excel garbles °C.
	}
	return l
}

// empty ends a cell.
func (l *lines) empty() {
	if l.comma {
		l.line = append(l.line, ';')
	} else {
		l.line = append(l.line, ',')
	}
}

// end writes the line, which has at least one cell.
func (l *lines) end() {
	if l.line = l.line[:len(l.line)-1]; l.excel {
		l.line = append(l.line, '\r')
	}
	if l.line = append(l.line, '\n'); l.err == nil {
		_, l.err = l.out.Write(l.line)
	}
	l.line = l.line[:0]
}

// formula matches where a spreadsheet could see a formula begin: at the start, or after
// what it may take for a separator if it expects the other dialect.
var formula = regexp.MustCompile(`(^[\s\p{Z}]*|[,;\t\r\n]"*)([=+\-@＝＋－＠])`)

func (l *lines) text(cells ...string) {
	for _, text := range cells {
		if text = formula.ReplaceAllString(text, "$1'$2"); strings.ContainsAny(text, ",;\"\t\r\n") {
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
		l.line = append(l.line, text...)
		l.empty()
	}
}

// id writes a number that counts from 1, or nothing for zero.
func (l *lines) id(numbers ...int) {
	for _, n := range numbers {
		if n != 0 {
			l.line = strconv.AppendInt(l.line, int64(n), 10)
		}
		l.empty()
	}
}

// decimal ends a cell that began at start, and may hold a decimal point.
func (l *lines) decimal(start int) {
	if l.comma {
		if i := bytes.IndexByte(l.line[start:], '.'); i >= 0 {
			l.line[start+i] = ','
		}
	}
	l.empty()
}

// number writes a value that is kept as a float64, or as a float32.
// Excel gets an empty cell for what it has no number for: it would chart text as zero.
func (l *lines) number(v float64, wide bool) {
	start := len(l.line)
	switch {
	case l.excel && !finite(v):
	case wide:
		l.line = strconv.AppendFloat(l.line, v, 'g', -1, 64)
	case l.rounds:
		l.line = strconv.AppendFloat(l.line, v, 'g', -1, 32)
	default:
		l.line = sample.AppendNarrow(l.line, v)
	}
	l.decimal(start)
}

// seconds writes a length of time exactly.
func (l *lines) seconds(d sample.Time) {
	start := len(l.line)
	if d < 0 {
		l.line, d = append(l.line, '-'), -d
	}
	l.line = strconv.AppendInt(l.line, int64(d/sample.Second), 10)
	if dot := len(l.line); d%sample.Second != 0 {
		l.line = bytes.TrimRight(strconv.AppendInt(l.line, int64(sample.Second+d%sample.Second), 10), "0")
		l.line[dot] = '.'
	}
	l.decimal(start)
}

// time writes instants in UTC, or nothing for zero. Excel reads no zone, and nothing finer than a millisecond.
func (l *lines) time(times ...api.Time) {
	for _, t := range times {
		switch start := len(l.line); {
		case t == 0:
			l.empty()
		case l.excel:
			l.line = t.UTC().AppendFormat(l.line, "2006-01-02 15:04:05.000")
			l.decimal(start)
		default:
			l.line = append(l.line, t.String()...)
			l.empty()
		}
	}
}
