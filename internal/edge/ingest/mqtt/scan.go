package mqtt

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/base/swar"
)

var (
	errPunctuation = errors.New("a comma, colon or bracket is missing")
	errKey         = errors.New("a key must be in quotes")
)

// scanner is the unread rest of some JSON. It enters objects and arrays as it comes to them.
// jsonparser would first look for their ends, and so read a sample three times.
type scanner []byte

// scalar is a value as jsonparser gives it: a string is without its quotes.
type scalar struct {
	text []byte
	kind jsonparser.ValueType
}

func (v scalar) unescaped() ([]byte, error) { return jsonparser.Unescape(v.text, nil) }

// peek returns the next byte that is not white space, or zero at the end.
func (s *scanner) peek() byte {
	for ; len(*s) > 0; *s = (*s)[1:] {
		if c := (*s)[0]; c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

// take steps over the next byte, if it is c.
func (s *scanner) take(c byte) bool {
	found := s.peek() == c
	if found {
		*s = (*s)[1:]
	}
	return found
}

// each calls read for each element or member of the array or object that comes next, which ends with closer.
func (s *scanner) each(closer byte, read func() error) error {
	for *s = (*s)[1:]; !s.take(closer); {
		if err := read(); err != nil {
			return err
		}
		if !s.take(',') && s.peek() != closer {
			return errPunctuation
		}
	}
	return nil
}

// members calls read for each member of the object that comes next, with the scanner at its value.
func (s *scanner) members(read func(key []byte) error) error {
	return s.each('}', func() error {
		key, err := s.key()
		if err != nil {
			return err
		}
		return read(key)
	})
}

// plainString reads a string that comes next, if it has no escapes.
func (s *scanner) plainString() (text []byte, ok bool) {
	rest := *s
	if len(rest) == 0 || rest[0] != '"' {
		return nil, false
	}
	end := 1 + plainLength(rest[1:])
	if end == len(rest) || rest[end] != '"' {
		return nil, false
	}
	*s = rest[end+1:]
	return rest[1:end], true
}

// plainLength returns how far it is to the first quote or backslash, or else to the end.
func plainLength(text []byte) (length int) {
	for ; length+8 <= len(text); length += 8 {
		word := binary.LittleEndian.Uint64(text[length:])
		if marks := swar.Equal(word, '"') | swar.Equal(word, '\\'); marks != 0 {
			return length + swar.First(marks)
		}
	}
	for length < len(text) && text[length] != '"' && text[length] != '\\' {
		length++
	}
	return length
}

// numberLength returns zero unless a text starts as a number does. Python writes NaN and Infinity.
func numberLength(text []byte) (length int) {
	if len(text) == 0 || text[0]-'0' > 9 && text[0] != '-' && text[0] != 'N' && text[0] != 'I' {
		return 0
	}
	for ; length+8 <= len(text); length += 8 {
		word := binary.LittleEndian.Uint64(text[length:])
		if marks := swar.Below(word, ' '+1) | swar.Equal(word, ',') | swar.Equal(word, '}') | swar.Equal(word, ']'); marks != 0 {
			return length + swar.First(marks)
		}
	}
	for length < len(text) && text[length] > ' ' && text[length] != ',' && text[length] != '}' && text[length] != ']' {
		length++
	}
	return length
}

// flatArrayLength returns zero unless a text starts with an array that has no other bracket in it, and no escape.
func flatArrayLength(text []byte) int {
	if len(text) == 0 || text[0] != '[' {
		return 0
	}
	inside, _, found := bytes.Cut(text[1:], []byte("]"))
	if !found || bytes.IndexByte(inside, '[') >= 0 || bytes.IndexByte(inside, '\\') >= 0 || bytes.Count(inside, []byte(`"`))%2 != 0 {
		return 0
	}
	return len(inside) + 2
}

// key reads a member's key and its colon.
func (s *scanner) key() (key []byte, err error) {
	if s.peek() != '"' {
		return nil, errKey
	}
	key, isPlain := s.plainString()
	if !isPlain {
		var escaped scalar
		if escaped, err = s.value(); err == nil {
			key, err = jsonparser.Unescape(escaped.text, nil)
		}
	}
	if err == nil && !s.take(':') {
		err = errPunctuation
	}
	return key, err
}

// value reads any value whole. It only finds a number's end, and leaves checking it to the caller.
func (s *scanner) value() (scalar, error) {
	s.peek()
	rest := *s
	if end := numberLength(rest); end > 0 {
		*s = rest[end:]
		return scalar{rest[:end], jsonparser.Number}, nil
	}
	if end := flatArrayLength(rest); end > 0 {
		*s = rest[end:]
		return scalar{rest[:end], jsonparser.Array}, nil
	}
	if text, ok := s.plainString(); ok {
		return scalar{text, jsonparser.String}, nil
	}
	text, kind, end, err := jsonparser.Get(*s)
	if err == nil {
		*s = (*s)[end:]
	}
	return scalar{text, kind}, err
}
