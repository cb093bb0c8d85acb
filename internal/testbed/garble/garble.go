// Package garble turns a real record into one that is as well formed, but has an empty, stale or out-of-range part.
// Tests give those to whatever takes another machine's requests.
package garble

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Record changes one drawn part of an encoded record, and says which. It returns nil for what is no record.
func Record(rng *rand.Rand, encoded []byte) (garbled []byte, change string) {
	var tree any
	if records.Unmarshal(encoded, &tree) != nil {
		return nil, ""
	}
	tree, change = within(rng, tree)
	return records.Marshal(tree), change
}

func within(rng *rand.Rand, part any) (any, string) {
	const wholeOneIn = 5
	var change string
	switch p := part.(type) {
	case []any:
		if len(p) > 0 && rng.IntN(wholeOneIn) > 0 {
			i := rng.IntN(len(p))
			p[i], change = within(rng, p[i])
			return p, fmt.Sprintf("[%d]%s", i, change)
		}
	case map[any]any:
		if len(p) > 0 && rng.IntN(wholeOneIn) > 0 {
			key := pick(rng, slices.SortedFunc(maps.Keys(p), func(a, b any) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })...)
			p[key], change = within(rng, p[key])
			return p, fmt.Sprintf(".%v%s", key, change)
		}
	}
	other := instead(rng, part)
	return other, fmt.Sprintf(" is %.40v for %.40v", fmt.Sprint(other), fmt.Sprint(part))
}

func instead(rng *rand.Rand, part any) any {
	switch p := part.(type) {
	case uint64:
		return number(rng, int64(p))
	case int64:
		return number(rng, p)
	case float64:
		return pick(rng, 0, -p, math.NaN(), math.Inf(1))
	case bool:
		return !p
	case string:
		return pick(rng, "", "nobody")
	case []byte:
		return pick(rng, nil, p[:len(p)/2])
	case []any:
		return pick(rng, nil, p[:len(p)/2], slices.Concat(p, p))
	}
	return nil
}

func number(rng *rand.Rand, n int64) int64 {
	if isTime := n > int64(365*24*sample.Hour); isTime {
		return pick(rng, 0, n-1, n+1, n-int64(sample.Second), n-int64(10*sample.Minute), n+int64(10*sample.Minute), int64(sample.Forever))
	}
	return pick(rng, 0, -1, n-1, n+1, 255, 1000, math.MaxInt32)
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// Keys lists those of an encoded record, sorted.
func Keys(encoded []byte) []int {
	var record map[int]any
	_ = records.Unmarshal(encoded, &record) // What is no such record has none.
	return slices.Sorted(maps.Keys(record))
}
