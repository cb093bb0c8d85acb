// Command pieces-in-pebble compares two homes for pieces: as Pebble's own values,
// and in append-only packs with only their places in Pebble. It prints how many bytes
// each writes to disk for a byte of pieces. See journal/archive.md.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const pieceBytes = 4000

func main() {
	megabytes := flag.Int("mb", 1000, "how much to write")
	flag.Parse()
	for _, packed := range []bool{true, false} {
		if err := run(packed, *megabytes*1e6/pieceBytes); err != nil {
			log.Fatal(err)
		}
	}
}

func run(packed bool, pieces int) error {
	dir, err := os.MkdirTemp("", "pieces")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	db, err := pebble.Open(filepath.Join(dir, "index"), &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20})
	if err != nil {
		return err
	}
	defer db.Close()
	pack, err := os.Create(filepath.Join(dir, "pack"))
	if err != nil {
		return err
	}
	defer pack.Close()

	start, piece, written := time.Now(), make([]byte, pieceBytes), uint64(0)
	for i := range pieces {
		rand.Read(piece) // Pieces are compressed already.
		// One of 14 farms x 90 turbines x 50 kinds, then the time.
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, mathrand.Uint32N(63000)), uint64(i))
		value := piece
		if packed {
			if _, err := pack.Write(piece); err != nil {
				return err
			}
			value = binary.BigEndian.AppendUint64(make([]byte, 20), written)
			written += pieceBytes
		}
		if err := db.Set(key, value, pebble.NoSync); err != nil {
			return err
		}
		if (i+1)%8000 == 0 || i == pieces-1 { // As the archive does after 32 MB.
			if err := pack.Sync(); err != nil {
				return err
			}
			if err := db.Flush(); err != nil {
				return err
			}
		}
	}
	m := db.Metrics()
	for _, level := range m.Levels {
		written += level.TableBytesFlushed + level.TableBytesCompacted
	}
	fmt.Printf("packed=%v: %.2f bytes written a byte, %.1f s, Pebble holds %d MB\n",
		packed, float64(written)/float64(pieces*pieceBytes), time.Since(start).Seconds(), m.Total().TablesSize/1e6)
	return nil
}
