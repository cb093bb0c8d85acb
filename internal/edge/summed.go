package edge

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// marshalSummed appends a record's checksum, and then the record.
func marshalSummed(dst []byte, v any) []byte {
	record := records.Marshal(v)
	return append(binary.BigEndian.AppendUint32(dst, crc32.Checksum(record, castagnoli)), record...)
}

func unmarshalSummed(data []byte, v any) error {
	if len(data) < crc32.Size || crc32.Checksum(data[crc32.Size:], castagnoli) != binary.BigEndian.Uint32(data) {
		return errors.New("wrong checksum")
	}
	return records.Unmarshal(data[crc32.Size:], v)
}
