package assemble

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

const seamWords = "The source's clock stepped here, and its new offset is not exact. It may have lost samples, or none."

// isSeam reports whether a span lies between two samples with no numbers, whose clock has stepped in between.
func (t *Track) isSeam(span sample.Span) bool {
	return slices.ContainsFunc(t.lanes, func(l lane) bool {
		i := sort.Search(len(l.Stretches), func(i int) bool { return l.Stretches[i].Start > span.To })
		return i > 0 && i < len(l.Stretches) && isSeam(&l.Stretches[i-1], &l.Stretches[i], span)
	})
}

func isSeam(last, next *stretch, span sample.Span) bool {
	step := max(next.Offset-last.Offset, last.Offset-next.Offset)
	return unnumbered(next.Incarnation) && step > sample.Second && next.Start-last.End <= span.Len()+longestLeap && span.Len() <= longestLeap
}
