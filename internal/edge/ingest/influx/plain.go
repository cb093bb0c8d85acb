package influx

import (
	"bytes"
	"encoding/binary"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/windsnap/windsnap/internal/base/swar"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file reads the lines that programs usually write, in one pass. It leaves any other, and every error, to the library.

// endsName has the bytes at which a measurement, key or tag ends, or needs a closer look.
var endsName = func() (ends [256]bool) {
	for c := range ends {
		ends[c] = c <= ' ' || c == ',' || c == '=' || c == '"' || c == '\\' || c >= 0x7f
	}
	return ends
}()

// readPlain reads the first line of a text, and returns its length, or zero if it is not plain.
func (p *point) readPlain(w *field.Write, text []byte, unit sample.Time) int {
	p.reading.Quality, p.reading.Guess, p.reading.Overflowed, p.badQuality, p.at.node = 0, 0, false, nil, 0
	rest, isAsBefore := bytes.CutPrefix(text, p.head)
	if !isAsBefore || p.head == nil {
		rest = p.readHead(w, text)
	}
	p.names, p.values = p.names[:0], p.values[:0]
	for rest = p.readField(w, rest); len(rest) > 0 && rest[0] == ','; {
		rest = p.readField(w, rest[1:])
	}
	p.reading.Time, p.at.time = field.NoTime, 0
	if len(rest) > 0 && rest[0] == ' ' {
		p.at.time = len(rest) - 1
		p.reading.Time, rest = p.stamps.Cut(rest[1:], unit)
	}
	if p.badQuality != nil {
		return 0
	}
	return lineLength(text, rest)
}

// lineLength returns zero unless a text's first line ends where some rest of it starts.
func lineLength(text, rest []byte) int {
	if len(rest) > 0 && rest[0] == '\r' {
		rest = rest[1:]
	}
	if len(rest) == 0 || rest[0] != '\n' {
		return 0
	}
	return len(text) - len(rest) + 1
}

// readHead reads a measurement and its tags. It returns what follows their space, or nil.
func (p *point) readHead(w *field.Write, text []byte) []byte {
	p.head, p.turbine, p.node = nil, p.turbine[:0], p.node[:0]
	name, end, rest := cutName(text, &p.unescaped[0])
	if len(name) == 0 || text[0] == '#' || text[0] >= utf8.RuneSelf || len(name)+1+len(rest) != len(text) {
		return nil
	}
	p.measurement = append(p.measurement[:0], name...)
	var tags field.Tags
	hasQuality := false
	for end == ',' {
		var key, tag []byte
		if key, end, rest = cutName(rest, &p.unescaped[0]); end != '=' {
			return nil
		}
		tagAt := len(rest)
		if tag, end, rest = cutName(rest, &p.unescaped[1]); end != ',' && end != ' ' {
			return nil
		}
		p.takeTag(w, &tags, key, tag)
		if field.IsKey(key, "id") {
			p.at.node, p.at.afterNode = tagAt, len(rest)+1
		}
		hasQuality = hasQuality || field.IsKey(key, "quality")
	}
	if end != ' ' {
		return nil
	}
	if !tags.IsNode() {
		p.at.node = 0
	}
	if p.reading.Source = tags.Source(p.measurement); !hasQuality {
		p.head = text[:len(text)-len(rest)]
	}
	return rest
}

// cutName returns a name, the byte that ends it, and what follows that. The byte is zero if there is no plain name.
func cutName(text []byte, room *[]byte) (name []byte, end byte, rest []byte) {
	i := nameLength(text)
	switch {
	case i == len(text):
		return nil, 0, nil
	case text[i] == '\\' || text[i] >= utf8.RuneSelf:
		return cutAnyName(text, room)
	case i == 0:
		return nil, 0, nil
	}
	return text[:i], text[i], text[i+1:]
}

func nameLength(text []byte) (length int) {
	for length+8 <= len(text) {
		word := binary.LittleEndian.Uint64(text[length:])
		n := swar.First(swar.Below(word, ','+1) | swar.Equal(word, '=') | swar.Equal(word, '\\') | swar.Above(word, 0x7e))
		if length += n; n == 8 {
			continue
		}
		if endsName[text[length]] {
			return length
		}
		length++
	}
	for length < len(text) && !endsName[text[length]] {
		length++
	}
	return length
}

// cutAnyName is cutName for one that has escapes, or more than ASCII.
func cutAnyName(text []byte, room *[]byte) (name []byte, end byte, rest []byte) {
	for name = (*room)[:0]; ; {
		i := nameLength(text)
		name, text = append(name, text[:i]...), text[i:]
		switch r, size := utf8.DecodeRune(text); {
		case r == utf8.RuneError:
			return nil, 0, nil
		case size > 1:
			name, text = append(name, text[:size]...), text[size:]
		case r != '\\':
			*room = name
			return name, text[0], text[1:]
		case len(text) > 1 && (text[1] == ' ' || text[1] == ',' || text[1] == '='):
			name, text = append(name, text[1]), text[2:]
		default:
			return nil, 0, nil
		}
	}
}

// readField returns what follows its value, or nil.
func (p *point) readField(w *field.Write, text []byte) []byte {
	keyAt, had := len(text), len(p.values)
	key, end, text := cutName(text, &p.unescaped[0])
	if end != '=' || len(text) == 0 {
		return nil
	}
	if number, n := field.CutDecimal(text); n > 0 && n < len(text) && endsValue(text[n]) && !field.IsKey(key, "quality") {
		p.addValue(key).number = number
		p.at.key, p.at.afterValue = keyAt, len(text)-n
		return text[n:]
	}
	kind, value, rest := cutValue(text)
	if len(rest) == 0 || !endsValue(rest[0]) {
		return nil
	}
	p.takeField(w, key, kind, value)
	if len(p.values) > had {
		p.at.key, p.at.afterValue = keyAt, len(rest)
	}
	return rest
}

func endsValue(c byte) bool { return c == ' ' || c == ',' || c == '\n' || c == '\r' }

// cutValue returns no rest if the value is not plain.
func cutValue(text []byte) (kind lineprotocol.ValueKind, value, rest []byte) {
	if text[0] == '"' {
		value, rest, _ = bytes.Cut(text[1:], text[:1])
		if bytes.IndexByte(value, '\\') >= 0 || bytes.IndexByte(value, '\n') >= 0 || !utf8.Valid(value) {
			rest = nil
		}
		return lineprotocol.String, value, rest
	}
	switch first, n := text[0], nameLength(text); {
	case first|' ' == 't' || first|' ' == 'f':
		return lineprotocol.Bool, text[:n], text[n:]
	case first != '-' && first-'0' > 9:
		return lineprotocol.Unknown, nil, nil
	case text[n-1] == 'i':
		return lineprotocol.Int, text[:n-1], text[n:]
	case text[n-1] == 'u':
		return lineprotocol.Uint, text[:n-1], text[n:]
	default:
		return lineprotocol.Float, text[:n], text[n:]
	}
}
