package influx

import (
	"bytes"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that writes a line for each sample writes them all alike. So the next is most often read by comparing it with the last.

// places is where readPlain has found what may change. Each counts the bytes from there to the body's end.
type places struct {
	node, afterNode int // Zero unless its last tag "id" is a node's.
	key, afterValue int
	time            int // Zero if it has none.
}

// pattern is a plain line of one value and a time, without its node, key, value and time.
type pattern struct {
	beforeNode, beforeKey, beforeTime []byte
	// These are of the last line that was like it.
	beforeValue []byte
	stamps      field.Stamps
	key         []byte
	memo        field.Memo
	reading     field.Reading
}

// patternOf takes the text of which readPlain has just read the first line.
func (p *point) patternOf(text []byte, into *pattern) bool {
	if len(p.values) != 1 || p.at.time == 0 || string(p.names) == "value" {
		return false
	}
	between := func(from, to int) []byte { return text[len(text)-from : len(text)-to] }
	*into = pattern{beforeKey: between(len(text), p.at.key), beforeTime: between(p.at.afterValue, p.at.time), reading: p.reading}
	if p.at.node != 0 {
		into.beforeNode, into.beforeKey = between(len(text), p.at.node), between(p.at.afterNode, p.at.key)
	}
	return true
}

// read returns the length of a text's first line, or zero if that is not like the pattern.
func (p *pattern) read(text []byte, unit sample.Time, room *[]byte) int {
	rest, isAsBefore := bytes.CutPrefix(text, p.beforeValue)
	if !isAsBefore || p.beforeValue == nil {
		if rest = p.cutKey(text, room); rest == nil {
			return 0
		}
		p.beforeValue = text[:len(text)-len(rest)]
	}
	p.reading.Value, rest = cutNumber(rest)
	switch {
	case len(p.beforeTime) == 1 && len(rest) > 0 && rest[0] == p.beforeTime[0]: // That needs no call.
	case !bytes.HasPrefix(rest, p.beforeTime):
		return 0
	}
	p.reading.Time, rest = p.stamps.Cut(rest[len(p.beforeTime):], unit)
	return lineLength(text, rest)
}

// cutKey returns what follows a line's key and its equals sign, or nil.
func (p *pattern) cutKey(text []byte, room *[]byte) []byte {
	if p.beforeNode != nil {
		text = p.cutNode(text, room)
	}
	rest, ok := bytes.CutPrefix(text, p.beforeKey)
	if !ok {
		return nil
	}
	n := nameLength(rest)
	if n == 0 || n == len(rest) || rest[n] != '=' || string(rest[:n]) == "value" || field.IsKey(rest[:n], "quality") {
		return nil
	}
	p.key, p.memo = rest[:n], field.Memo{}
	return rest[n+1:]
}

// cutNode returns what follows a line's node, or nil.
func (p *pattern) cutNode(text []byte, room *[]byte) []byte {
	rest, ok := bytes.CutPrefix(text, p.beforeNode)
	if !ok {
		return nil
	}
	node, _, rest := cutName(rest, room)
	if !field.IsNodeID(node) {
		return nil
	}
	return text[len(text)-len(rest)-1:]
}

// cutNumber returns no rest unless a text starts with a good value that is no text.
func cutNumber(text []byte) (value float64, rest []byte) {
	if value, n := field.CutDecimal(text); n == len(text) || n > 0 && endsValue(text[n]) {
		return value, text[n:]
	}
	kind, written, rest := cutValue(text)
	if len(rest) == 0 || kind == lineprotocol.String {
		return 0, nil
	}
	value, err := number(kind, written)
	if err != nil {
		return 0, nil
	}
	return value, rest
}
