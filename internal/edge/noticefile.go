package edge

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These are first bytes of a file of notices. One with neither is from release 0.2.0, or lists nothing.
const (
	// summedNotices has one list, with a checksum.
	summedNotices = 2
	// framedNotices has any number of those, each after its size and the complement of that.
	framedNotices = 3

	frameHead = 8
)

func encodeNotices(list []state.Notice) []byte {
	if len(list) == 0 {
		return records.Marshal(list)
	}
	return appendNotices([]byte{framedNotices}, list)
}

func appendNotices(dst []byte, list []state.Notice) []byte {
	body := marshalSummed(nil, list)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(body)))
	dst = binary.BigEndian.AppendUint32(dst, ^uint32(len(body)))
	return append(dst, body...)
}

// decodeNotices returns all that is sound, also with an error.
func decodeNotices(file []byte) (list []state.Notice, err error) {
	switch {
	case len(file) > 0 && file[0] == framedNotices:
		return decodeFrames(file[1:])
	case len(file) > 0 && file[0] == summedNotices:
		err = unmarshalSummed(file[1:], &list)
	default:
		err = records.Unmarshal(file, &list)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

// decodeFrames leaves out an appended frame that a crash has cut short.
func decodeFrames(data []byte) (list []state.Notice, damage error) {
	for len(data) >= frameHead {
		size := binary.BigEndian.Uint32(data)
		if size != ^binary.BigEndian.Uint32(data[4:]) {
			return list, errors.New("wrong size")
		}
		if data = data[frameHead:]; uint64(size) > uint64(len(data)) {
			break
		}
		var more []state.Notice
		if err := unmarshalSummed(data[:size], &more); err != nil {
			more, damage = nil, err
		}
		list, data = append(list, more...), data[size:]
	}
	if len(list) == 0 && damage == nil {
		return nil, errors.New("cut short")
	}
	return list, damage
}

// noticeFile writes the file of notices. It belongs to one goroutine.
type noticeFile struct {
	disk vfs.FS
	path string
	open vfs.File // Nil unless more can be appended.
	read state.NewsCursor
}

// save has the file list what is pending, and some more. It writes the rest again only if some have gone.
func (f *noticeFile) save(r *replica, more []state.Notice) error {
	if f.open == nil {
		f.read = state.NewsCursor{}
	}
	list, isAll := r.noticesSince(&f.read)
	if isAll {
		return f.replace(append(list, more...))
	}
	return f.add(append(list, more...))
}

func (f *noticeFile) replace(list []state.Notice) (err error) {
	f.close()
	f.open, err = durable.Replace(f.disk, f.path, encodeNotices(list))
	if len(list) == 0 {
		f.close()
	}
	return err
}

func (f *noticeFile) add(list []state.Notice) error {
	if len(list) == 0 {
		return nil
	}
	_, err := f.open.Write(appendNotices(nil, list))
	if err == nil {
		err = f.open.Sync()
	}
	if err != nil {
		f.close()
	}
	return err
}

func (f *noticeFile) close() {
	if f.open != nil {
		_ = f.open.Close() // All that counts has been synced.
		f.open = nil
	}
}
