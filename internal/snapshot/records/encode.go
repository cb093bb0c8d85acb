package records

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/zstdbuf"
)

// The first byte of an encoded record is its format version, plus packed if the
// CBOR after it is compressed.
const (
	version   = 1
	packed    = 0x80
	packAbove = 160
)

var (
	encoding = must.Get(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, NaNConvert: cbor.NaNConvertNone}.UserBufferEncMode())
	decoding = must.Get(cbor.DecOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 26, UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

// drafts are Marshal's buffers. None outlasts its call.
var drafts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Marshal encodes a record with its format version. Equal records give equal bytes.
func Marshal(record any) []byte {
	draft, _ := drafts.Get().(*bytes.Buffer)
	defer drafts.Put(draft)
	draft.Reset()
	draft.WriteByte(version)
	must.Do(encoding.MarshalToBuffer(record, draft))
	return bytes.Clone(draft.Bytes())
}

// Pack is Marshal with compression, for the link.
func Pack(record any) []byte {
	plain := Marshal(record)
	if len(plain) <= packAbove {
		return plain
	}
	if small := zstdbuf.Encode([]byte{version | packed}, plain[1:]); len(small) < len(plain) {
		return small
	}
	return plain
}

// Unmarshal decodes what Marshal or Pack made.
func Unmarshal(data []byte, record any) error {
	if len(data) == 0 || data[0]&^packed != version {
		return fmt.Errorf("decode %T: not format version %d", record, version)
	}
	body := data[1:]
	if data[0]&packed != 0 {
		var err error
		if body, err = zstdbuf.Decode(nil, body); err != nil {
			return fmt.Errorf("unpack %T: %w", record, err)
		}
	}
	if err := decoding.Unmarshal(body, record); err != nil {
		return fmt.Errorf("decode %T: %w", record, err)
	}
	return nil
}
