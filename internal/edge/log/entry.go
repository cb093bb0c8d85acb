package log

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Form says how an entry's samples are written.
type Form uint8

// The forms.
const (
	// Batch is the batch protocol's: the data is encoded runs, and the source has no other sample in the span.
	Batch Form = iota
	// Field is that of MQTT and line protocol: the data is sections of readings, which package series writes.
	Field
)

// Flags say what an entry holds.
type Flags uint8

// The flags.
const (
	// Changes says that it has readings of report-on-change sensors, which stay in force after its span.
	Changes Flags = 1 << iota
	// Carry says that it repeats the last reading of every sensor of its kinds, as of its span's end.
	// A reader need look no further back.
	Carry
	// Unsent has no data. It says that a batch gateway has sent nothing for the span, so a hole there is no loss of copies.
	Unsent
	// Recalled is a Batch that its gateway was asked for again. It does not say when its samples first arrived.
	Recalled
	// Void has no samples. It names Field entries whose samples have been logged again, at other times.
	Void
)

// ID names an entry on every edge that holds it.
type ID struct {
	Taker  uint64 // The boot of the process that made it.
	Number uint64
}

// Entry is what one gateway said of one turbine at one go. It never changes, and may be shared.
type Entry struct {
	ID      ID
	Turbine int
	Form    Form
	Flags   Flags
	// Copied says that this log was given it afterwards, and so may lack what came beside it.
	Copied bool
	// Belated says that a Carry did not come straight from the lane's primary. The log may have changes that it has not seen.
	Belated bool
	// Paced says that its gateway was being read at the farm's pace, so its arrival shows nothing of when it was sent.
	Paced bool
	// InOrder says that its gateway was declared to send each sensor's samples oldest first.
	InOrder bool
	// Final says that it was declared to send them in any order, but never to correct them.
	Final bool
	// Twin tells its primary that its gateway sends everything to two edges. It is not kept.
	Twin bool
	// Unawaited tells its taker that its gateway gets no answer. It is not kept.
	Unawaited bool
	Arrived   sample.Time // By the clock of the edge that took it.
	// Span holds the farm time of every sample in Data.
	Span sample.Span
	// Before is a Batch source's reason for having nothing just before Span, if it gave one.
	Before records.Reason
	// Timing is a Batch source's word on its clock in Span, if it gave one, or that of dating on a Field entry.
	Timing records.Timing
	// Kinds are those that the entry speaks for, whether or not it has samples of them.
	Kinds sample.Kinds
	Data  []byte
}

// sectionHeader is the size of a Field section's kind (u16) and the length of its body (u32).
const sectionHeader = 6

var le = binary.LittleEndian

// AppendSection appends one kind's readings to the data of a Field entry.
func AppendSection(data []byte, kind sample.KindID, body []byte) []byte {
	data = le.AppendUint16(data, uint16(kind))
	data = le.AppendUint32(data, uint32(len(body)))
	return append(data, body...)
}

// SectionBody returns what AppendSection was given.
func SectionBody(section []byte) []byte { return section[sectionHeader:] }

// Sections ranges over the parts of the data, each of one kind. A kind may have several.
// Any of them, joined in order, are the data of an entry of the same form.
func (e *Entry) Sections() iter.Seq2[sample.KindID, []byte] {
	return func(yield func(sample.KindID, []byte) bool) { // One for both forms is inlined, so ranging over it allocates nothing.
		for rest := e.Data; len(rest) > 0; {
			end := e.Form.sectionSize(rest)
			if !yield(sample.KindID(le.Uint16(rest)), rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// sectionSize returns that of the first in some data. Both forms' begin with their kind.
func (f Form) sectionSize(data []byte) int {
	if f == Batch {
		return sample.RunSize(data)
	}
	return sectionHeader + int(le.Uint32(data[2:]))
}

// FieldSections is Sections for a Field entry.
func (e *Entry) FieldSections(yield func(sample.KindID, []byte) bool) {
	for rest := e.Data; len(rest) > 0; {
		end := Field.sectionSize(rest)
		if !yield(sample.KindID(le.Uint16(rest)), rest[:end]) {
			return
		}
		rest = rest[end:]
	}
}

// Only returns the entry cut down to some kinds.
func (e *Entry) Only(kinds sample.Kinds) Entry {
	part := *e
	if e.Kinds.Within(kinds) {
		return part
	}
	part.Kinds, part.Data = e.Kinds.And(kinds), nil
	for kind, section := range e.Sections() {
		if kinds.Has(kind) {
			part.Data = append(part.Data, section...)
		}
	}
	return part
}

// An encoded entry is this header, its kinds and its data. Numbers are little-endian:
//
//	taker u64, number u64, arrived i64, from i64, to i64, turbine u32,
//	form u8, flags u8, before + 16 × timing u8, copied + 2 × paced + 4 × belated + 8 × in order + 16 × final u8, size of the kinds u32, size of the data u32
const entryHeader = 56

var beforeCodes = [...]records.Reason{"", records.SourceSilent, records.SourceDropped}

var timingCodes = [...]records.Timing{"", records.Stepped, records.Unverified}

// ErrMalformed reports bytes that are not an entry.
var ErrMalformed = errors.New("malformed log entry")

// Append appends the entry's encoding to dst.
func (e *Entry) Append(dst []byte) []byte {
	var before, copied byte
	if e.Copied {
		copied = 1
	}
	if e.Paced {
		copied |= 2
	}
	if e.Belated {
		copied |= 4
	}
	if e.InOrder {
		copied |= 8
	}
	if e.Final {
		copied |= 16
	}
	for code, reason := range beforeCodes {
		if reason == e.Before {
			before = byte(code)
		}
	}
	if e.Timing != "" {
		before |= byte(slices.Index(timingCodes[:], e.Timing)) << 4
	}
	for _, word := range [...]uint64{e.ID.Taker, e.ID.Number, uint64(e.Arrived), uint64(e.Span.From), uint64(e.Span.To)} {
		dst = le.AppendUint64(dst, word)
	}
	dst = le.AppendUint32(dst, uint32(e.Turbine))
	dst = append(dst, byte(e.Form), byte(e.Flags), before, copied)
	dst = le.AppendUint32(dst, uint32(len(e.Kinds)))
	dst = le.AppendUint32(dst, uint32(len(e.Data)))
	dst = append(dst, e.Kinds...)
	return append(dst, e.Data...)
}

// Size returns how many bytes Append adds.
func (e *Entry) Size() int { return entryHeader + len(e.Kinds) + len(e.Data) }

// Parse reads the first entry in some bytes, and returns the rest. The entry's data is a part of them.
func Parse(encoded []byte) (e Entry, rest []byte, err error) {
	if len(encoded) < entryHeader || int(encoded[46]&15) >= len(beforeCodes) || int(encoded[46]>>4) >= len(timingCodes) {
		return e, nil, ErrMalformed
	}
	data := entryHeader + int(le.Uint32(encoded[48:]))
	end := data + int(le.Uint32(encoded[52:]))
	if end > len(encoded) {
		return e, nil, ErrMalformed
	}
	timeAt := func(offset int) sample.Time { return sample.Time(le.Uint64(encoded[offset:])) }
	return Entry{
		ID:      ID{Taker: le.Uint64(encoded), Number: le.Uint64(encoded[8:])},
		Arrived: timeAt(16),
		Span:    sample.Span{From: timeAt(24), To: timeAt(32)},
		Turbine: int(le.Uint32(encoded[40:])),
		Form:    Form(encoded[44]),
		Flags:   Flags(encoded[45]),
		Before:  beforeCodes[encoded[46]&15],
		Timing:  timingCodes[encoded[46]>>4],
		Copied:  encoded[47]&1 != 0,
		Paced:   encoded[47]&2 != 0,
		Belated: encoded[47]&4 != 0,
		InOrder: encoded[47]&8 != 0,
		Final:   encoded[47]&16 != 0,
		Kinds:   sample.Kinds(encoded[entryHeader:data]),
		Data:    encoded[data:end:end],
	}, encoded[end:], nil
}
