// Package zstdbuf is zstd for whole buffers, safe for concurrent use.
//
// zstd.EncodeTo and DecodeTo make their shared channels on first use. Inside a
// testing/synctest bubble those then belong to the bubble, and the next bubble to
// touch them dies. So these are made before any bubble can start.
package zstdbuf

import (
	"runtime"

	"github.com/klauspost/compress/zstd"
)

// MaxDecoded bounds what one buffer may expand to.
const MaxDecoded = 1 << 30

var encoder, decoder = func() (*zstd.Encoder, *zstd.Decoder) {
	const maxEncoders = 8 // Each has over a megabyte of tables.
	cores := runtime.GOMAXPROCS(0)
	e, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(min(cores, maxEncoders)),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true))
	if err != nil {
		panic(err)
	}
	e.EncodeAll(nil, nil)
	d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(cores), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(MaxDecoded))
	if err != nil {
		panic(err)
	}
	return e, d
}()

// Encode appends the compressed form of src to dst.
func Encode(dst, src []byte) []byte { return encoder.EncodeAll(src, dst) }

// Decode appends what src expands to to dst.
func Decode(dst, src []byte) ([]byte, error) { return decoder.DecodeAll(src, dst) }
