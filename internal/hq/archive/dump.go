package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A dump is the whole index at one moment, in key order: frames that each hold a
// CRC-32C and a chunk. It is the same between machines and in a backup.
const (
	chunkBytes = 1 << 20
	maxFrame   = 2 * MaxBatch
)

type chunk struct {
	N     int
	Pairs []Pair
	Last  bool
	Error string // Why there is no more.
	// Behind, in the last chunk, says that the machine could not confirm that it was up to date.
	Behind bool
}

// contents is what a reader learns of a dump in passing.
type contents struct {
	state  state
	packs  map[packID]packRow
	starts map[string]uint64 // See startKey. One that was cut short has zero.
	behind bool
}

func newContents() contents {
	return contents{packs: map[packID]packRow{}, starts: map[string]uint64{}}
}

func writeChunk(w io.Writer, c *chunk) error {
	body := records.Marshal(c)
	return mtls.WriteFrame(w, binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, castagnoli)), body)
}

// writeDump returns an error only if the index can't be read. The reader sees the rest.
func writeDump(w io.Writer, r pebble.Reader, behind bool) error {
	var c chunk
	var size int
	var sendErr error
	err := scan(r, Range{}, false, func(key, value []byte) bool {
		c.Pairs = append(c.Pairs, Pair{Key: slices.Clone(key), Value: slices.Clone(value)})
		if size += len(key) + len(value); size >= chunkBytes {
			sendErr = writeChunk(w, &c)
			c, size = chunk{N: c.N + 1}, 0
		}
		return sendErr == nil
	})
	if c.Last, c.Behind = true, behind; err != nil {
		c.Error = "its index is damaged"
	}
	if sendErr == nil {
		_ = writeChunk(w, &c)
	}
	return err
}

// readDump hands each chunk, and the frame that held it, to take.
func readDump(r io.Reader, seen *contents, take func(c *chunk, frame []byte) error) error {
	*seen = newContents()
	for n := 0; ; n++ {
		frame, err := mtls.ReadFrame(r, nil, maxFrame)
		if err != nil {
			return fmt.Errorf("the copy of the index is cut short: %w", err)
		}
		if len(frame) < 4 || binary.BigEndian.Uint32(frame) != crc32.Checksum(frame[4:], castagnoli) {
			return errors.New("the copy of the index fails its checksum")
		}
		var c chunk
		if err := records.Unmarshal(frame[4:], &c); err != nil {
			return err
		}
		if c.Error != "" {
			return fmt.Errorf("the machine has no copy to give: %s", c.Error)
		}
		if c.N != n {
			return errors.New("the copy of the index has a part missing")
		}
		if err := errors.Join(seen.learn(c.Pairs), seen.state.check()); err != nil {
			return err
		}
		if err := take(&c, frame); err != nil || c.Last {
			seen.behind = c.Behind
			return err
		}
	}
}

func (s *contents) learn(pairs []Pair) (err error) {
	starts := userKey([]byte(startKey))
	for _, p := range pairs {
		switch {
		case len(p.Key) == 1 && p.Key[0] == stateSpace:
			err = records.Unmarshal(p.Value, &s.state)
		case len(p.Key) == 9 && p.Key[0] == packSpace:
			var row packRow
			err = records.Unmarshal(p.Value, &row)
			s.packs[packOfKey(p.Key)] = row
		case bytes.HasPrefix(p.Key, starts):
			if s.starts[string(p.Key)] = 0; len(p.Value) == 8 {
				s.starts[string(p.Key)] = binary.BigEndian.Uint64(p.Value)
			}
		}
		if err != nil {
			break
		}
	}
	return err
}
