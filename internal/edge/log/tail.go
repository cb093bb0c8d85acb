package log

import (
	"hash/crc32"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A tail file is frames, each of one entry:
//
//	checksum of the rest of the head u32, size of the head u32, size of the data u32, checksum of the data u32,
//	stamp i64, the stamp that was synced before i64, the entry with no data; and then its bundles
//
// The head has a checksum of its own so that damaged data can be named, and the next frame found.
// Checksums start from the file's first stamp, so that a gateway's values can't pass for a frame.
const (
	frameHeader = 32
	maxHead     = frameHeader + entryHeader + 1<<16/8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// isSqueezed is set in the size of a batch's data. Version 1 has it as it came.
const isSqueezed = 1 << 31

// appendFrame appends to what will be at some offset of a file.
func appendFrame(dst []byte, r *record, offset int64, first, synced Stamp) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, 16)...)
	dst = le.AppendUint64(dst, uint64(r.stamp))
	dst = le.AppendUint64(dst, uint64(synced))
	dst = r.appendHeader(dst)
	dataAt := len(dst)
	dst = appendBundles(dst, r, offset)
	head, data := dst[start:dataAt], dst[dataAt:]
	size := uint32(len(data))
	if r.Form == Batch {
		size |= isSqueezed
	}
	le.PutUint32(head[4:], uint32(len(head)))
	le.PutUint32(head[8:], size)
	le.PutUint32(head[12:], crc32.Update(uint32(first), castagnoli, data))
	le.PutUint32(head, crc32.Update(uint32(first), castagnoli, head[4:]))
	return dst
}

// appendHeader appends the encoding of the entry with no data.
func (e *Entry) appendHeader(dst []byte) []byte {
	header := *e
	header.Data = nil
	return header.Append(dst)
}

// frame is what could be read of one.
type frame struct {
	*record
	synced Stamp
	size   int
	whole  bool // Its data is good too.
	short  bool // The file ends within its data.
}

func parseFrame(data []byte, first Stamp) (f frame, ok bool) {
	if len(data) < frameHeader {
		return f, false
	}
	head := int(le.Uint32(data[4:]))
	if head < frameHeader+entryHeader || head > min(maxHead, len(data)) {
		return f, false
	}
	if crc32.Update(uint32(first), castagnoli, data[4:head]) != le.Uint32(data) {
		return f, false
	}
	e, _, err := Parse(data[frameHeader:head])
	if err != nil {
		return f, false
	}
	size := le.Uint32(data[8:])
	f.size = min(head+int(size&^isSqueezed), len(data))
	f.short = f.size < head+int(size&^isSqueezed)
	e.Data = data[head:f.size:f.size]
	f.record = &record{stamp: Stamp(le.Uint64(data[16:])), Entry: e}
	f.synced = Stamp(le.Uint64(data[24:]))
	f.whole = crc32.Update(uint32(first), castagnoli, e.Data) == le.Uint32(data[12:])
	if f.whole && size&isSqueezed != 0 {
		f.Data = unsqueeze(make([]byte, 0, 2*len(e.Data)), e.Data, anyKind)
	}
	return f, true
}

// gap is a stretch of a tail file in which no frame could be read, between two stamps.
type gap struct {
	after, before Stamp
	isTorn        bool
}

// tailContent is what a tail file holds. What a power loss has torn was never acknowledged, and is left out.
type tailContent struct {
	records []*record
	damaged []*record // Only their headers are good.
	gaps    []gap
}

// parseTail reads a tail file. All before the stamp next had been synced.
// A bad frame is damage if that or a later frame shows that it had been synced, or if it is not torn.
func parseTail(data []byte, first, next Stamp) (content tailContent) {
	last, synced := first-1, next-1
	end := 0 // Of the last frame.
	for at := 0; at < len(data); {
		f, ok := parseFrame(data[at:], first)
		if !ok {
			at++
			continue
		}
		if at > end {
			content.gaps = append(content.gaps, gap{after: last, before: f.stamp, isTorn: isTorn(data, end, at)})
		}
		if f.whole {
			content.records = append(content.records, f.record)
		} else {
			content.damaged = append(content.damaged, f.record)
			if !f.short && !isTorn(data, at, at+f.size) {
				synced = max(synced, f.stamp)
			}
		}
		at += f.size
		end, last, synced = at, f.stamp, max(synced, f.synced)
	}
	if end < len(data) {
		if next <= last+1 { // Nothing says when the log stopped.
			next = Stamp(sample.Now())
		}
		content.gaps = append(content.gaps, gap{after: last, before: next, isTorn: isTorn(data, end, len(data))})
	}
	content.damaged = slices.DeleteFunc(content.damaged, func(r *record) bool { return r.stamp > synced })
	content.gaps = slices.DeleteFunc(content.gaps, func(g gap) bool { return g.isTorn && g.after >= synced })
	return content
}
