package web

import (
	"unicode/utf16"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/lang"
)

func (s *Server) checkRule(c *call) (any, error) {
	var req api.CheckRequest
	if err := c.readUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.config()
	if err != nil {
		return nil, err
	}
	check := checkOf(req.Text, lang.Check(req.Text, config.Catalog, nil))
	if req.Cursor != nil {
		offer := lang.Complete(req.Text, bytesBefore(req.Text, *req.Cursor), config.Catalog)
		spot := spotOf(req.Text, offer.Start, offer.End)
		for _, item := range offer.Items {
			check.Completions = append(check.Completions, api.Completion{Spot: spot, Text: item.Text, Detail: item.Detail})
		}
	}
	return check, nil
}

func checkOf(text string, r lang.Result) *api.Check {
	check := &api.Check{Outcome: string(r.Outcome), Tidy: r.Tidy, Message: r.Message, ReadBack: r.ReadBack, Notes: r.Notes}
	if r.Plan != nil {
		check.Cost = new(api.Cost(r.Cost))
	}
	if p := r.Problem; p != nil {
		check.Spot, check.Fix, check.Marked = new(spotOf(text, p.Start, p.End)), p.Fix, p.Mark(text)
	}
	return check
}

// spotOf converts positions in bytes to UTF-16 code units.
func spotOf(text string, start, end int) api.Spot {
	units := func(bytes int) int { return len(utf16.Encode([]rune(text[:bytes]))) }
	return api.Spot{Start: units(start), End: units(end)}
}

// bytesBefore converts a position in UTF-16 code units to bytes.
func bytesBefore(text string, units int) int {
	for i, r := range text {
		if units -= utf16.RuneLen(r); units < 0 {
			return i
		}
	}
	return len(text)
}
