package flow

import (
	"encoding/binary"
	"iter"
)

// Watched lists, in few bytes, the tasks of which there is nothing to say but that they watch a turbine. A farm may have 50,000.
type Watched []byte

// Watching is one of those.
type Watching struct{ Rule, Version, Turbine, Sensors int }

func (list Watched) with(w Watching) Watched {
	for _, n := range [...]int{w.Rule, w.Version, w.Turbine, w.Sensors} {
		list = binary.AppendUvarint(list, uint64(n))
	}
	return list
}

// All ranges over them.
func (list Watched) All() iter.Seq[Watching] {
	return func(yield func(Watching) bool) {
		for rest := list; ; {
			var fields [4]int
			for i := range fields {
				n, size := binary.Uvarint(rest)
				if size <= 0 {
					return
				}
				fields[i], rest = int(n), rest[size:]
			}
			if !yield(Watching{fields[0], fields[1], fields[2], fields[3]}) {
				return
			}
		}
	}
}
