// Package swar looks at eight bytes of text at once, as a little-endian word.
//
// A test returns marks, which may be ORed. The first marked byte is the first that passes. Later marks may be false.
package swar

import "math/bits"

const ones, tops = 0x0101010101010101, 0x8080808080808080

// Below marks the bytes under a limit, which is at most 128.
func Below(word uint64, limit byte) uint64 { return (word - ones*uint64(limit)) &^ word & tops }

// Above marks the bytes over a limit, which is at most 127.
func Above(word uint64, limit byte) uint64 { return (word + ones*uint64(127-limit) | word) & tops }

// Equal marks the bytes that are c.
func Equal(word uint64, c byte) uint64 { return Below(word^ones*uint64(c), 1) }

// First returns the place of the first marked byte, or 8.
func First(marks uint64) int { return bits.TrailingZeros64(marks) >> 3 }
