// Package stage runs a rule's condition: its gates, its calculating steps and its
// detector. Edges, headquarters and replay all use this one implementation.
//
// A step's output depends only on the input within plan's Reach before it, and on
// the skips. It has the same bits and sequence number wherever the task started,
// however its input was batched, and on every architecture. docs/stages.md gives
// the arithmetic.
//
// A Task belongs to one goroutine. It does no I/O and reads no clock.
//
// # Where a rule is split
//
// The leading steps end before the first of these:
//
//   - One that merges or compares turbines: It needs them all. If it is the first step, the rule is
//     not split.
//   - A total or a count within a turbine: Its low and high results would have to cross too.
//   - A rolling step or a change, after a merge whose outputs are under 100 ms apart: The merge's
//     roll call crosses with the last leading step's outputs, which would be too rare.
//
// A silent test needs the time at which each sensor was heard, so its rule is not split.
// The sensors of only while still cross machines, as later steps and the tests see a gate to the
// sample. So do the second sensors of later steps.
//
// # Rules at rest
//
// A rolling mean or rms rests even while its samples cross the limit. One sensor that is beyond a
// limit keeps its rule at work on that turbine.
package stage
