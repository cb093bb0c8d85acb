package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
)

// A file is its version and then frames. Each has a checksum (u32), the size of its body (u32), the three numbers of a frame (u64), and that body.
const (
	version    = 1
	nameFormat = "%016x.spool"
	frameHead  = 32
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// frame has a message or, with the number zero, its stream's head. That comes before the stream's first message in each file.
type frame struct {
	stream, number, released uint64
	body                     []byte
}

func appendFrame(dst []byte, f frame) []byte {
	start := len(dst)
	dst = be.AppendUint32(be.AppendUint32(dst, 0), uint32(len(f.body)))
	dst = append(be.AppendUint64(be.AppendUint64(be.AppendUint64(dst, f.stream), f.number), f.released), f.body...)
	be.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
	return dst
}

// framesOf stops at one that is torn or damaged.
func framesOf(data []byte) (frames []frame) {
	for len(data) >= frameHead {
		end := frameHead + uint64(be.Uint32(data[4:]))
		if end > uint64(len(data)) || be.Uint32(data) != crc32.Checksum(data[4:end], castagnoli) {
			break
		}
		frames, data = append(frames, frame{be.Uint64(data[8:]), be.Uint64(data[16:]), be.Uint64(data[24:]), data[frameHead:end]}), data[end:]
	}
	return frames
}

// Left is the messages that an earlier process did not release of one stream. They stay on disk until this one does.
type Left struct {
	*Stream
	// Messages have rising numbers. Those that the disk refused are missing.
	Messages []Message
}

// Message is one of those.
type Message struct {
	Number uint64
	Body   []byte
}

// Open reads a folder, which need not exist. It logs what it can't read, and leaves that alone.
func Open(disk vfs.FS, dir string, log *slog.Logger) (s *Spool, left []*Left) {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Error("can't list what was read from turbines", "err", err)
	}
	s = &Spool{fs: disk, dir: dir, log: log, next: uint64(time.Now().UnixNano()), wake: make(chan struct{}, 1)}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var number uint64
		if _, err := fmt.Sscanf(name, nameFormat, &number); err != nil {
			continue
		}
		s.next = max(s.next, number+1)
		data, err := durable.Read(disk, disk.PathJoin(dir, name))
		if err == nil && len(data) > 0 && data[0] > version {
			err = fmt.Errorf("its version is %d", data[0])
		}
		if err != nil {
			log.Error("can't read a file of what was read from turbines", "file", name, "err", err)
			continue
		}
		f := &file{name: name, last: map[*Stream]uint64{}}
		s.files, left = append(s.files, f), f.load(framesOf(data[min(1, len(data)):]), left)
	}
	for _, l := range left {
		l.Messages = slices.DeleteFunc(l.Messages, func(m Message) bool { return m.Number <= l.released.Load() })
	}
	return s, slices.DeleteFunc(left, func(l *Left) bool { return len(l.Messages) == 0 })
}

// load adds its frames to what earlier files have given.
func (f *file) load(frames []frame, left []*Left) []*Left {
	for _, one := range frames {
		switch i := slices.IndexFunc(left, func(l *Left) bool { return l.id == one.stream }); {
		case i < 0 && one.number == 0:
			left = append(left, &Left{Stream: &Stream{Head: one.body, id: one.stream}})
		case i >= 0 && one.number != 0:
			l := left[i]
			l.Release(one.released)
			l.Messages, f.last[l.Stream] = append(l.Messages, Message{one.number, one.body}), one.number
		}
	}
	return left
}
