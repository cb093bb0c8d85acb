package edge

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// summedNotices is the first byte of a file of notices that has a checksum. One with none is from release 0.2.0, or lists nothing.
const summedNotices = 2

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func encodeNotices(list []state.Notice) []byte {
	record := records.Marshal(list)
	if len(list) == 0 {
		return record
	}
	file := binary.BigEndian.AppendUint32([]byte{summedNotices}, crc32.Checksum(record, castagnoli))
	return append(file, record...)
}

func decodeNotices(file []byte) (list []state.Notice, err error) {
	const head = 5
	if len(file) >= head && file[0] == summedNotices {
		if crc32.Checksum(file[head:], castagnoli) != binary.BigEndian.Uint32(file[1:]) {
			return nil, errors.New("wrong checksum")
		}
		file = file[head:]
	}
	if err := records.Unmarshal(file, &list); err != nil {
		return nil, err
	}
	return list, nil
}
