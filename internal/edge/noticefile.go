package edge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These are first bytes of a file of notices. One with neither is only a list.
const (
	// summedNotices has one list, with a checksum.
	summedNotices = 2
	// framedNotices has any number of those, each after its size and the complement of that.
	framedNotices = 3

	frameHead = 8
)

func encodeNotices(list []state.Notice) []byte { return appendNotices([]byte{framedNotices}, list) }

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

// ListsNoNotice reports whether a file of pending alerts, of any release, is sound and empty.
func ListsNoNotice(file []byte) bool {
	list, err := decodeNotices(file)
	return err == nil && len(list) == 0
}

// decodeFrames leaves out an appended frame that a crash has cut short.
func decodeFrames(data []byte) (list []state.Notice, damage error) {
	frames := 0
	for ; len(data) >= frameHead; frames++ {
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
	if frames == 0 {
		return nil, errors.New("cut short")
	}
	return list, damage
}

// noticeFile writes the file of notices. That stays open, even when it lists nothing, so that a new one costs one sync.
// Only writeAhead may be called by a second goroutine.
type noticeFile struct {
	disk vfs.FS
	path string
	read state.NewsCursor

	mu    sync.Mutex // Never held over a sync.
	open  vfs.File
	draft vfs.File // What is about to replace it.
	// isWhole says that more can be appended: no write or sync has failed.
	isWhole bool
}

// save has the file list what is pending, and some more. It writes the rest again only if some have gone.
func (f *noticeFile) save(r *replica, more func() []state.Notice) error {
	finish, err := f.write(r, more)
	if err == nil {
		err = finish()
	}
	if err != nil {
		f.close()
	}
	return err
}

// write returns what makes that durable.
func (f *noticeFile) write(r *replica, more func() []state.Notice) (finish func() error, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isWhole {
		f.read = state.NewsCursor{}
	}
	unshown := more() // First, since they become pending.
	list, isAll := r.noticesSince(&f.read)
	switch list = append(list, unshown...); {
	case isAll:
		f.draft, err = durable.Draft(f.disk, f.path, encodeNotices(list))
		f.isWhole = err == nil
		return f.publish, err
	case len(list) == 0:
		return func() error { return nil }, nil
	}
	return f.open.Sync, f.append(list)
}

func (f *noticeFile) publish() error {
	if err := durable.Publish(f.disk, f.path, f.draft); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	closeFile(f.open)
	f.open, f.draft = f.draft, nil
	return nil
}

// writeAhead puts notices where the end of this process can't take them, while a save is waiting for an earlier sync.
func (f *noticeFile) writeAhead(list []state.Notice) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isWhole {
		_ = f.append(list) // Their own save then writes a new file.
	}
}

func (f *noticeFile) append(list []state.Notice) error {
	frame := appendNotices(nil, list)
	for _, file := range []vfs.File{f.open, f.draft} {
		if file == nil {
			continue
		}
		if _, err := file.Write(bytes.Clone(frame)); err != nil { // A write may change its argument.
			f.isWhole = false
			return err
		}
	}
	return nil
}

func (f *noticeFile) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	closeFile(f.open)
	closeFile(f.draft)
	f.open, f.draft, f.isWhole = nil, nil, false
}

func closeFile(file vfs.File) {
	if file != nil {
		_ = file.Close() // All that counts has been synced.
	}
}
