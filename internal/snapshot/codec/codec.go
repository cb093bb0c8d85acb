// Package codec turns the runs of one group into few bytes and back, bit for bit,
// whatever the values: NaNs, infinities and negative zeros too.
//
// It finds the grid that a sensor's values lie on (decimal places, significant digits
// or a converter's steps), predicts each value from the sensor's past and from its
// neighbours, and range-codes the error. A block needs nothing else to be decoded.
// Equal input gives equal bytes on every architecture: the package uses only exactly
// rounded arithmetic, and converts every product before adding it, so that none is fused.
package codec

import (
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/base/zstdbuf"
	"github.com/windsnap/windsnap/internal/sample"
)

// A block's first byte is its format.
const (
	formatZstd    = 1 // The runs as they are, for what defeats the model.
	formatModeled = 2

	maxValues, maxTables = 1 << 22, 1 << 16
)

var errMalformed = errors.New("malformed block of samples")

// Encode compresses encoded runs of one kind, in which each sensor's times rise.
func Encode(runs []byte) []byte {
	r := rooms.Get().(*room)
	defer r.leave()
	kind, tables := tabulate(r, runs)
	modeled := r.encodeModeled(kind, tables)
	if modeled != nil && !zstdMayBeat(runs, tables, len(modeled)) {
		return modeled
	}
	if plain := EncodeQuickly(runs); modeled == nil || len(plain) <= len(modeled) {
		return plain
	}
	return modeled
}

// encodeModeled returns nil if the tables defeat the model.
func (r *room) encodeModeled(kind sample.KindID, tables []*table) []byte {
	c, models := newWriter(append(r.written[:0], formatModeled)), &tableModels{room: r, left: maxValues}
	for _, t := range tables {
		models.unwritten += len(t.times) * len(t.columns)
	}
	r.ofTimes = chooser{}
	c.once(int64(kind))
	c.once(int64(len(tables)))
	for _, t := range tables {
		before := r.height()
		if !c.table(models, t.clone(r)) { // Coding writes its results over its input.
			return nil
		}
		r.release(before)
	}
	r.written = c.finish()
	// The samples are gone for good once this block is saved, so it is proved first.
	isSame := true
	err := r.decodeTables(r.written[1:], func(_ sample.KindID, back *table) {
		if isSame = isSame && len(tables) > 0 && back.equal(tables[0]); isSame {
			tables = tables[1:]
		}
	})
	if err != nil || !isSame || len(tables) > 0 {
		return nil
	}
	return slices.Clone(r.written)
}

// zstdMayBeat judges long, unbroken runs by an eighth of them. On real signals zstd takes twice the model's bytes or more, and a sixth of the time.
func zstdMayBeat(runs []byte, tables []*table, modeled int) bool {
	const share, short = 8, 8 << 10
	for i, t := range tables {
		if len(t.stretch) > 1 || i > 0 && t.first == tables[i-1].first {
			return true
		}
	}
	return len(runs) <= short || share*len(zstdbuf.Encode(nil, runs[:len(runs)/share])) < modeled*3/2
}

// EncodeQuickly is Encode for a block that is neither stored nor sent over the link.
// It is larger, and takes far less work to make and to decode.
func EncodeQuickly(runs []byte) []byte {
	return zstdbuf.Encode([]byte{formatZstd}, sample.WithoutFrames(runs))
}

// Decode returns encoded runs that hold the same samples as were encoded. They may be
// divided into runs differently.
func Decode(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errMalformed
	}
	switch data[0] {
	case formatZstd:
		return decodeZstd(data[1:])
	case formatModeled:
		return decodeModeled(data[1:])
	}
	return nil, fmt.Errorf("a block of samples has format %d, which is from a later release or damaged", data[0])
}

func decodeZstd(data []byte) ([]byte, error) {
	runs, err := zstdbuf.Decode(nil, data)
	var r sample.Run
	for size, rest := 0, runs; err == nil && len(rest) > 0; rest = rest[size:] {
		size, err = r.Parse(rest)
	}
	return runs, err
}

func decodeModeled(data []byte) (runs []byte, err error) {
	r := rooms.Get().(*room)
	defer r.leave()
	if err := r.decodeTables(data, func(kind sample.KindID, t *table) { runs = t.appendRuns(runs, kind) }); err != nil {
		return nil, err
	}
	return runs, nil
}

// decodeTables gives visit each table, which is good until that returns.
func (r *room) decodeTables(data []byte, visit func(sample.KindID, *table)) error {
	c, models := newReader(data), &tableModels{room: r, left: maxValues}
	kind, count := sample.KindID(c.once(0)), c.once(0)
	for range count {
		before, t := r.height(), &table{}
		if count > maxTables || !c.table(models, t) {
			return errMalformed
		}
		visit(kind, t)
		r.release(before)
	}
	return nil
}
