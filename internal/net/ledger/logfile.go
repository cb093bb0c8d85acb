package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The log is one file: a header, then frames. Numbers are big-endian.
//
//	header: "wsledger", version u32, salt u32, CRC-32C of those u32
//	frame:  length u32, synced u64, CRC of the payload u32, CRC of those u32, payload
//
// A frame's CRCs start from the salt, so a command can't pass for a frame. Synced is
// how much of the file was durable when the frame was written: a bad frame before
// that point is damage, and one after it is a write that a crash tore.
const (
	logName     = "log"
	logMagic    = "wsledger"
	logHeader   = len(logMagic) + 12
	frameHeader = 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a checksum is wrong")
)

// identity is who a log belongs to.
type identity struct {
	ID    uint64
	Group uint64 // The incarnation, once known.
	// Rejoin says that the machine was a member before, and so must not found a group.
	Rejoin bool
}

// sighting is the furthest that a member was seen to have written its log.
type sighting struct {
	_            struct{} `cbor:",toarray"`
	Boot, Serial uint64
}

// record is a frame's payload. The first of a file has the snapshot.
type record struct {
	_                  struct{} `cbor:",toarray"`
	Self               identity
	Serial             uint64 // Counts the fsyncs of this identity.
	Term, Vote, Commit uint64
	Seen               map[uint64]sighting
	Snapshot           []byte
	Entries            []entry
}

type entry struct {
	_           struct{} `cbor:",toarray"`
	Index, Term uint64
	Type        pb.EntryType
	Data        []byte
}

func appendHeader(dst []byte, version, salt uint32) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, logMagic...), version)
	dst = binary.BigEndian.AppendUint32(dst, salt)
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[len(dst)-logHeader+4:], castagnoli))
}

func appendFrame(dst []byte, salt uint32, synced int, r *record) []byte {
	payload := records.Marshal(r)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.BigEndian.AppendUint64(dst, uint64(synced))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Update(salt, castagnoli, payload))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Update(salt, castagnoli, dst[len(dst)-frameHeader+4:]))
	return append(dst, payload...)
}

// frameAt reads the frame that data starts with. Synced is zero if its header is
// bad, and payload nil if any of it is.
func frameAt(data []byte, salt uint32) (payload []byte, synced uint64) {
	if len(data) < frameHeader || binary.BigEndian.Uint32(data[16:]) != crc32.Update(salt, castagnoli, data[:16]) {
		return nil, 0
	}
	size, synced := int(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint64(data[4:])
	if rest := data[frameHeader:]; size <= len(rest) && binary.BigEndian.Uint32(data[12:]) == crc32.Update(salt, castagnoli, rest[:size]) {
		payload = rest[:size]
	}
	return payload, synced
}

// parseLog returns the last whole record, and the Raft log that the records add up to.
func parseLog(data []byte) (*record, *raft.MemoryStorage, error) {
	if len(data) < logHeader || !bytes.HasPrefix(data, []byte(logMagic)) ||
		binary.BigEndian.Uint32(data[logHeader-4:]) != crc32.Checksum(data[:logHeader-4], castagnoli) {
		return nil, nil, errDamaged
	}
	if v := binary.BigEndian.Uint32(data[len(logMagic):]); v < firstProtocol || v > ownProtocol {
		return nil, nil, fmt.Errorf("its format is version %d, and this release reads up to version %d", v, ownProtocol)
	}
	salt := binary.BigEndian.Uint32(data[len(logMagic)+4:])
	var last *record
	store := raft.NewMemoryStorage()
	at := logHeader
	for {
		payload, _ := frameAt(data[at:], salt)
		if payload == nil {
			break
		}
		last = &record{}
		if err := records.Unmarshal(payload, last); err != nil {
			return nil, nil, err
		}
		if err := last.addTo(store); err != nil {
			return nil, nil, err
		}
		at += frameHeader + len(payload)
	}
	if last == nil {
		return nil, nil, errDamaged
	}
	for later := at + 1; later < len(data); later++ {
		if _, synced := frameAt(data[later:], salt); synced > uint64(at) {
			return nil, nil, errDamaged
		}
	}
	return last, store, nil
}

func (r *record) addTo(store *raft.MemoryStorage) error {
	if len(r.Snapshot) > 0 {
		snap := &pb.Snapshot{}
		if err := proto.Unmarshal(r.Snapshot, snap); err != nil {
			return err
		}
		if err := store.ApplySnapshot(snap); err != nil {
			return err
		}
	}
	for _, e := range r.Entries {
		if e.Index > must(store.LastIndex())+1 {
			return fmt.Errorf("entry %d follows a gap", e.Index)
		}
		if err := store.Append([]*pb.Entry{{Index: new(e.Index), Term: new(e.Term), Type: e.Type.Enum(), Data: e.Data}}); err != nil {
			return err
		}
	}
	return store.SetHardState(&pb.HardState{Term: new(r.Term), Vote: new(r.Vote), Commit: new(r.Commit)})
}
