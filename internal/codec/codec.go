// Package codec turns the runs of one group into few bytes and back, bit for bit.
package codec

import "github.com/windsnap/windsnap/internal/squeeze"

// Encode compresses encoded runs of one kind, in which each sensor's times rise.
func Encode(runs []byte) []byte { return squeeze.Encode(nil, runs) }

// Decode returns encoded runs that hold the same samples as were encoded. They may
// be divided into runs differently.
func Decode(data []byte) ([]byte, error) { return squeeze.Decode(nil, data) }
