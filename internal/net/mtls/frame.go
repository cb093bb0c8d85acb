package mtls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	frameHeader = 4
	// readStep is the most that a frame's header alone can make a reader allocate.
	readStep = 1 << 20
)

// ErrTooLarge is wrapped by the error for a frame that is over its reader's limit.
var ErrTooLarge = errors.New("over the limit")

// AppendFrame appends one frame, made of the parts, to dst.
func AppendFrame(dst []byte, parts ...[]byte) []byte {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	dst = binary.BigEndian.AppendUint32(slices.Grow(dst, frameHeader+size), uint32(size))
	for _, p := range parts {
		dst = append(dst, p...)
	}
	return dst
}

// BuildFrame appends one frame to dst, whose body write appends to its argument.
func BuildFrame(dst []byte, write func([]byte) []byte) []byte {
	at := len(dst)
	dst = write(append(dst, make([]byte, frameHeader)...))
	binary.BigEndian.PutUint32(dst[at:], uint32(len(dst)-at-frameHeader))
	return dst
}

// WriteFrame sends one frame, made of the parts, in one Write.
func WriteFrame(w io.Writer, parts ...[]byte) error {
	_, err := w.Write(AppendFrame(nil, parts...))
	return err
}

// ReadFrame reads a frame of at most limit bytes into buf, which may be nil and is
// grown as needed. It returns io.EOF only between frames.
func ReadFrame(r io.Reader, buf []byte, limit int) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > limit {
		return nil, fmt.Errorf("a frame of %d bytes is %w of %d", size, ErrTooLarge, limit)
	}
	for buf = buf[:0]; len(buf) < size; {
		have := len(buf)
		step := min(size-have, max(readStep, have))
		buf = slices.Grow(buf, step)[:have+step]
		if _, err := io.ReadFull(r, buf[have:]); err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	return buf, nil
}
