package main

import (
	"encoding/binary"
	"math"
	"unsafe"
)

var le = binary.LittleEndian

// Frame is one gateway's message, as columns, sensor by sensor.
type Frame struct {
	Base    int64
	Decimal bool // Raw is a sign and digits, and not float32.
	Places  []uint8
	Count   []uint16 // By sensor.
	Dt, Raw []uint32 // By sample.
}

func asBytes[T any](s []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))
}

func (f *Frame) Append(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint32(le.AppendUint64(dst, uint64(f.Base)), uint32(len(f.Count))), uint32(len(f.Dt)))
	return append(append(append(append(dst, asBytes(f.Dt)...), asBytes(f.Raw)...), asBytes(f.Count)...), f.Places...)
}

var tens = [16]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}
var itens = [9]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

func (f *Frame) Values(dst []float64) []float64 {
	dst = dst[:len(f.Raw)]
	if f.Decimal {
		for i, r := range f.Raw {
			dst[i] = math.Float64frombits(math.Float64bits(float64(r<<1>>1)/tens[f.Places[i]&15]) | uint64(r>>31)<<63)
		}
		return dst
	}
	for i, r := range f.Raw {
		dst[i] = float64(math.Float32frombits(r))
	}
	return dst
}
