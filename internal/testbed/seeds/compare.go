package main

import (
	"fmt"
	"io"
	"slices"
)

// parts names those of an alert's answer, as the simulation prints it.
var parts = []string{"time or presence", "alert", "raw samples", "derived samples", "gaps"}

// What the order of goroutines decides is recorded so, and is never a change.
const (
	varies    = "?"         // In place of a part.
	sometimes = "sometimes" // In place of all but the first, for an answer that only some orders give.
)

func (a answer) isOptional() bool { return len(a) == 2 && a[1] == sometimes }

// firstChange returns the first part in which two answers about one thing differ, or -1.
func (a answer) firstChange(b answer) int {
	if a.isOptional() || b.isOptional() {
		return -1
	}
	for i := range max(len(a), len(b)) {
		if i >= min(len(a), len(b)) || a[i] != b[i] && a[i] != varies && b[i] != varies {
			return i
		}
	}
	return -1
}

// pair calls each with the answers that are about one thing. One of them is nil if only the other side has it.
func pair(these, those []answer, each func(this, that answer)) {
	those = slices.Clone(those)
	for _, this := range these {
		var that answer
		if i := slices.IndexFunc(those, func(a answer) bool { return a[0] == this[0] }); i >= 0 {
			that = those[i]
			those = slices.Delete(those, i, i+1)
		}
		each(this, that)
	}
	for _, that := range those {
		each(nil, that)
	}
}

// add takes in a seed's answers. If it has been played in another order already, it keeps what both runs agree on.
func (a answers) add(seed uint64, more []answer) {
	if a[seed] == nil {
		a[seed] = more
		return
	}
	var agreed []answer
	pair(a[seed], more, func(this, that answer) {
		if this == nil {
			this, that = that, nil
		}
		if len(this) != len(that) || this.isOptional() {
			agreed = append(agreed, answer{this[0], sometimes})
			return
		}
		for i := range this {
			if this[i] != that[i] {
				this[i] = varies
			}
		}
		agreed = append(agreed, this)
	})
	a[seed] = agreed
}

// report prints the answers that have changed, and then the seeds by the first part that has. It returns how many seeds differ.
func (a answers) report(w io.Writer, before answers) (differing int) {
	byPart := make([][]uint64, len(parts))
	for _, seed := range a.seeds() {
		first := len(parts)
		pair(before[seed], a[seed], func(was, is answer) {
			part := was.firstChange(is)
			if part < 0 {
				return
			}
			first = min(first, part)
			if was != nil {
				fmt.Fprintln(w, "-", seed, was)
			}
			if is != nil {
				fmt.Fprintln(w, "+", seed, is)
			}
		})
		if first < len(parts) {
			byPart[first] = append(byPart[first], seed)
			differing++
		}
	}
	fmt.Fprintf(w, "%d of %d seeds have other answers\n", differing, len(a))
	for part, seeds := range byPart {
		if len(seeds) > 0 {
			fmt.Fprintf(w, "%d first differ in %s: %v\n", len(seeds), parts[part], seeds)
		}
	}
	return differing
}
