package log

import "bytes"

// sector is the least that a disk writes at once.
const sector = 512

// isTorn reports whether a power cut can explain a bad stretch of a file, which starts at a frame.
// That leaves a file too short for the frame, or sectors of zeros. Any other bad bytes were written whole, and have been damaged.
func isTorn(file []byte, from, to int) bool {
	for at := from; at < to; at += sector - at%sector {
		if len(bytes.Trim(file[at:min(at+sector-at%sector, len(file))], "\x00")) == 0 {
			return true
		}
	}
	return to == len(file) && isCutShort(file[from:])
}

// isCutShort reports whether a frame's head lacks its end. It gives its size twice, so damage to one can't pass for that.
func isCutShort(head []byte) bool {
	if len(head) < frameHeader+entryHeader {
		return true
	}
	_, _, err := Parse(head[frameHeader:])
	return err != nil && int(le.Uint32(head[4:])) > len(head)
}
