package field

import (
	"bytes"
	"hash/crc32"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Source is a device behind a gateway, which can fail while the gateway goes on. The zero Source is the gateway itself.
type Source struct {
	id uint32
	// subscribed says that it is an OPC UA server.
	subscribed bool
}

// Tags works out a line's or a record's Source from its tags, in any order.
type Tags struct {
	device, name     uint32
	isDevice, isNode bool
}

// IsNode reports whether the tags have an OPC UA node's id.
func (t *Tags) IsNode() bool { return t.isNode }

// IsNodeID reports whether a tag's text is one.
func IsNodeID(text []byte) bool {
	switch key, _, found := bytes.Cut(text, []byte("=")); string(key) {
	case "ns", "nsu", "i", "s", "g", "b":
		return found
	}
	return false
}

// Note takes one tag. Telegraf gives an OPC UA node's id, and a Modbus device's name and slave_id.
func (t *Tags) Note(key, text []byte) {
	switch {
	case IsKey(key, "id"):
		t.isNode = IsNodeID(text)
	case IsKey(key, "source") || IsKey(key, "slave_id"):
		t.device, t.isDevice = t.device+crc32.ChecksumIEEE(text), true
	case IsKey(key, "name"):
		t.name = crc32.ChecksumIEEE(text)
	}
}

// Source takes the measurement, which is all that tells Telegraf's OPC UA servers apart.
func (t *Tags) Source(measurement []byte) Source {
	hash := t.device + t.name
	switch {
	case t.isDevice:
	case t.isNode:
		hash = crc32.ChecksumIEEE(measurement)
	default:
		return Source{}
	}
	return Source{1 + hash%series.MaxSource, t.isNode}
}

// attribute says of the sample that a kind has just been given whose it is, and how it came.
func (w *Write) attribute(p *Part, kind sample.KindID, r *Reading) {
	kept := &p.readings[kind][len(p.readings[kind])-1]
	kept.Source, p.sources = r.Source.id, p.sources|r.Source.id
	switch {
	case !w.index.cat.Kinds[kind].OnChange:
		kept.Source |= uint32(r.Age)
	case w.willOf != 0:
		kept.Source, kept.Traits = w.willOf, lastvalue.Will
	case r.Source.subscribed:
		w.voice(p, r.Source.id).subscribed = true
		fallthrough
	default:
		kept.Traits = r.traits()
		w.noteSent(p, kept)
	}
}
