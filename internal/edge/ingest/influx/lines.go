package influx

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// lines is a body that is being decoded. It finds each point's end itself, since the
// decoder would take all up to the next quote for the text of one that is left open.
type lines struct {
	rest    []byte
	decoder *lineprotocol.Decoder // At the start of rest, or nil.
	unit    sample.Time
	place   int   // Counts points from 1.
	passed  int64 // Lines before rest.
	point   *point
}

// newLines takes p as room for each point.
func newLines(body []byte, unit sample.Time, p *point) *lines {
	p.head = nil // It was part of the last body.
	return &lines{rest: bytes.TrimPrefix(body, []byte("\ufeff")), unit: unit, point: p}
}

// decode adds the next piece to a write, and reports whether there may be more.
func (l *lines) decode(w *field.Write) (more bool) {
	var last pattern
	for w.Len() < field.HalfFull && len(l.rest) > 0 {
		length := l.point.readPlain(w, l.rest, l.unit)
		if length == 0 {
			l.decodeLine(w)
			continue
		}
		text := l.rest
		l.rest, l.decoder, l.place, l.passed = l.rest[length:], nil, l.place+1, l.passed+1
		if part := l.point.addTo(w, l.place); part != nil && l.point.patternOf(text, &last) {
			l.addAlike(w, part, &last)
		}
	}
	return len(l.rest) > 0
}

// addAlike adds the lines that follow for as long as they are like the last.
func (l *lines) addAlike(w *field.Write, part *field.Part, last *pattern) {
	rest := l.rest
	for w.Len() < field.HalfFull {
		length := last.read(rest, l.unit, &l.point.unescaped[0])
		if length == 0 {
			break
		}
		rest, l.place, l.passed = rest[length:], l.place+1, l.passed+1
		w.AddAgain(l.place, part, last.key, &last.memo, &last.reading)
	}
	l.rest = rest
}

// decodeLine takes any line, with the library.
func (l *lines) decodeLine(w *field.Write) {
	line := l.rest[:lineEnd(l.rest, 0)]
	switch text := bytes.TrimSpace(line); {
	case len(text) == 0 || text[0] == '#':
		l.decoder = nil
	case bytes.IndexByte(line, '"') >= 0:
		line = l.rest[:pointEnd(l.rest)]
		l.decoder = lineprotocol.NewDecoderWithBytes(line)
		l.addPoint(w, line)
		l.decoder = nil
	default:
		if l.decoder == nil {
			l.decoder = lineprotocol.NewDecoderWithBytes(l.rest)
		}
		l.addPoint(w, line)
	}
	l.rest = l.rest[len(line):]
	l.passed += int64(bytes.Count(line, []byte("\n")))
}

// notFinite finds the values that the protocol has no words for. They are read as text, so that they cost no other field.
var notFinite = regexp.MustCompile(`(?i)=([+-]?(?:nan|inf|infinity))([ ,\r\n]|$)`)

func decoderAt(line []byte) *lineprotocol.Decoder {
	d := lineprotocol.NewDecoderWithBytes(line)
	d.Next()
	return d
}

func (l *lines) addPoint(w *field.Write, line []byte) {
	l.place++
	l.decoder.Next()
	err := l.point.read(w, l.decoder, l.unit)
	if err != nil && notFinite.Match(line) {
		l.decoder = nil
		err = l.point.read(w, decoderAt(notFinite.ReplaceAll(line, []byte(`="$1"$2`))), l.unit)
	}
	if err == nil {
		l.point.addTo(w, l.place)
		return
	}
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
		syntax.Line = l.passed + 1 // The decoder counts from where it began.
	}
	l.decoder = nil
	w.RefuseAll(l.place, field.Malformed, err, func() { l.point.addNamed(w, l.place, line, l.unit) })
}

// lineEnd returns the place after the first newline from some place on, or else the text's length.
func lineEnd(text []byte, from int) int {
	if i := bytes.IndexByte(text[from:], '\n'); i >= 0 {
		return from + i + 1
	}
	return len(text)
}

// pointEnd returns the length of the first point. A field's text may span lines, if its closing quote ends the field.
func pointEnd(body []byte) int {
	inFields := false
	for i := len(body) - len(bytes.TrimLeft(body, " ")); i < len(body); i++ {
		switch {
		case body[i] == '\n':
			return i + 1
		case body[i] == '\\' && i+1 < len(body) && strings.IndexByte(" ,=", body[i+1]) >= 0:
			i++
		case body[i] == ' ':
			inFields = true
		case inFields && bytes.HasPrefix(body[i:], []byte(`="`)):
			length, closed := textLength(body[i+2:])
			if !closed {
				return lineEnd(body, i)
			}
			i += length + 2
		}
	}
	return len(body)
}

// textLength returns how far it is to a text's closing quote, and whether that ends a field.
func textLength(rest []byte) (length int, closed bool) {
	for ; length < len(rest) && rest[length] != '"'; length++ {
		if rest[length] == '\\' {
			length++
		}
	}
	if length >= len(rest) {
		return 0, false
	}
	opensAnother := length > 0 && rest[length-1] == '=' && bytes.IndexByte(rest[:length], '\n') >= 0
	return length, !opensAnother && (length+1 == len(rest) || strings.IndexByte(", \r\n", rest[length+1]) >= 0)
}
