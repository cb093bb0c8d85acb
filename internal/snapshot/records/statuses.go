package records

import "slices"

// mostStatuses is how many caveats of status codes a piece has. A server whose codes flicker must not fill the link.
const mostStatuses = 64

// withFewStatuses gives each code one caveat for all its sensors and times, if there are too many. Further codes are left out.
func (list Caveats) withFewStatuses() Caveats {
	if len(list) <= mostStatuses {
		return list
	}
	var others, codes Caveats
	for _, c := range list {
		switch i := slices.IndexFunc(codes, func(had Caveat) bool { return had.Status == c.Status }); {
		case c.Status == 0:
			others = append(others, c)
		case i >= 0:
			all := &codes[i]
			first, end := min(all.First, c.First), max(all.First+all.Count, c.First+c.Count)
			all.First, all.Count, all.Span, all.Some = first, end-first, all.Span.Hull(c.Span), true
		case len(codes) < mostStatuses:
			codes = append(codes, c)
		}
	}
	if len(list)-len(others) <= mostStatuses {
		return list
	}
	return append(others, codes...)
}
