package edge

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// summedNotices is the first byte of a file of notices that has a checksum. One with none is from release 0.2.0, or lists nothing.
const summedNotices = 2

func encodeNotices(list []state.Notice) []byte {
	if len(list) == 0 {
		return records.Marshal(list)
	}
	return marshalSummed([]byte{summedNotices}, list)
}

func decodeNotices(file []byte) (list []state.Notice, err error) {
	if len(file) > 0 && file[0] == summedNotices {
		err = unmarshalSummed(file[1:], &list)
	} else {
		err = records.Unmarshal(file, &list)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}
