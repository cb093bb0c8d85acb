package plan

import "slices"

// Meets reports whether two parts have a stream and a time in common.
func (p *Part) Meets(other Part) bool {
	return p.Farm == other.Farm && !p.Span.Clip(other.Span).Empty() && share(p.Turbines, other.Turbines) && share(p.Kinds, other.Kinds)
}

func share[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(x T) bool { return slices.Contains(b, x) })
}
