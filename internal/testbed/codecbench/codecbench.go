// Package codecbench measures the production codec on wide CSV recordings.
//
// All of a recording's channels are one group, and each 60 s of it one block. A
// trailing part of a minute is dropped. Every block is decoded and compared bit for
// bit, times too, and every byte of it is counted.
package codecbench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay/recording"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
)

const window = sample.Minute

// Result is the totals of one recording.
type Result struct {
	Channels, Windows, Samples int
	// Bytes is the codec's. ZstdBytes is that of zstd at its best level, given only
	// each window's values as float64, channel after channel.
	Bytes, ZstdBytes   int
	Encoding, Decoding time.Duration
}

// Measure round-trips a recording.
func Measure(ctx context.Context, in io.Reader) (Result, error) {
	// With an empty catalogue, each column is a kind of its own, numbered as in the file.
	file, err := recording.Open(in, &catalog.Catalog{}, csvfile.Options{})
	if err != nil {
		return Result{}, err
	}
	baseline, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		return Result{}, err
	}
	defer baseline.Close()
	result, channels := Result{Channels: len(file.Catalog.Kinds)}, make([]sample.Run, len(file.Catalog.Kinds))
	for i := range channels {
		channels[i] = sample.Run{First: i, Sensors: 1, Wide: true}
	}
	end, last := file.Start+window, file.Start
	cutTo := func(limit sample.Time) error {
		for end <= limit {
			next, err := result.cut(channels, end, baseline)
			if err != nil {
				return fmt.Errorf("window %d: %w", result.Windows, err)
			}
			end += window * max(1, (min(next, limit)-end)/window+1) // A pause has no windows.
		}
		return nil
	}
	shortest := window // Of the spacings between rows.
	for {
		batch, err := file.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return result, err
		}
		for _, r := range batch.Runs {
			extend(&channels[r.Kind], &r)
		}
		for _, row := range batch.Rows {
			if row.Number > 1 {
				shortest = min(shortest, row.Time-last)
			}
			last = row.Time
		}
		if err := cutTo(last); err != nil {
			return result, err
		}
	}
	// The last window is whole if the next row would not be in it.
	if err := cutTo(last + shortest + shortest/2); err != nil {
		return result, err
	}
	if result.Samples == 0 {
		return result, errors.New("the recording is shorter than one window of 60 s")
	}
	return result, nil
}

func extend(channel, by *sample.Run) {
	channel.Times, channel.Values = append(channel.Times, by.Times...), append(channel.Values, by.Values...)
	channel.Count += by.Count
	channel.Start = channel.Time(0)
}

// cut takes the rows before end from the channels and round-trips them. It returns the
// time of the first row that is left.
func (r *Result) cut(channels []sample.Run, end sample.Time, baseline *zstd.Encoder) (next sample.Time, err error) {
	var parts []sample.Run
	var values []byte
	next = sample.Forever
	for i := range channels {
		c := &channels[i]
		if part := c.Rows(0, c.RowsThrough(end-1)); part.Count > 0 {
			parts, values = append(parts, part), append(values, part.Values...)
			*c = c.Rows(part.Count, c.Count)
		}
		if c.Count > 0 {
			next = min(next, c.Start)
		}
	}
	if parts == nil {
		return next, nil
	}
	runs := encodeRuns(parts)
	began := time.Now()
	block := codec.Encode(runs)
	encoded := time.Now()
	back, err := codec.Decode(block)
	r.Encoding, r.Decoding = r.Encoding+encoded.Sub(began), r.Decoding+time.Since(encoded)
	r.Windows, r.Samples = r.Windows+1, r.Samples+len(values)/8
	r.Bytes, r.ZstdBytes = r.Bytes+len(block), r.ZstdBytes+len(baseline.EncodeAll(values, nil))
	if err == nil && !same(runs, back) {
		err = errors.New("the codec did not give back the same samples")
	}
	return next, err
}

// encodeRuns puts adjacent channels that share their rows in one run, as a gateway
// does, and lists times only where they are uneven.
func encodeRuns(parts []sample.Run) (runs []byte) {
	for len(parts) > 0 {
		r := parts[0]
		for ; r.Sensors < len(parts); r.Sensors++ {
			if p := &parts[r.Sensors]; p.First != r.First+r.Sensors || p.Seq != r.Seq || !bytes.Equal(p.Times, r.Times) {
				break
			}
		}
		r.Values, r.Step = nil, r.Time(min(1, r.Count-1))-r.Start
		even := true
		for row := range r.Count {
			even = even && r.Time(row) == r.Start+sample.Time(row)*r.Step
			for _, p := range parts[:r.Sensors] {
				r.Values = append(r.Values, p.Values[8*row:8*row+8]...)
			}
		}
		if even {
			r.Times = nil
		}
		runs, parts = r.Append(runs), parts[r.Sensors:]
	}
	return runs
}

// same compares the samples of encoded runs, however those are divided.
func same(a, b []byte) bool { return slices.EqualFunc(flatten(a), flatten(b), bytes.Equal) }

// flatten spells out all that is known of each sample, by sensor.
func flatten(runs []byte) (sensors [][]byte) {
	for r := range sample.Runs(runs) {
		sensors = append(sensors, make([][]byte, max(0, r.First+r.Sensors-len(sensors)))...)
		for i := range r.Count * r.Sensors {
			row, column := i/r.Sensors, i%r.Sensors
			out := append(sensors[r.First+column], r.Values[i*r.Width():(i+1)*r.Width()]...)
			for _, n := range [...]int64{int64(r.Kind), int64(r.Incarnation), int64(r.Seq) + int64(row), int64(r.Time(row)), int64(r.Offset), int64(r.QualityAt(row, column))} {
				out = binary.AppendVarint(out, n)
			}
			sensors[r.First+column] = out
		}
	}
	return sensors
}
