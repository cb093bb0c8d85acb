package assemble

import (
	"cmp"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Match is how a source's samples of a span compare with a digest.
type Match struct {
	Same bool // It has all of the span, with just those samples.
	// Noted says that some of the span is noted as some sensors' silence. A late sample beyond it may have shown that to be none.
	Noted bool
	// Replaced says that it has them only in an earlier edition, so they count again only if they are stored again.
	Replaced bool
	Runs     []byte

	unsure records.Caveats
}

// Compare reads a group's span, and compares it with a digest.
func Compare(source Source, place Place, span sample.Span, digest uint64) (Match, error) {
	track, err := LoadTrack(source, place, span)
	if err != nil || !track.Fills(span) {
		return Match{}, err
	}
	runs, err := ReadRuns(source, place, span, Choice{Replaced: track.replaced})
	if errors.Is(err, ErrDamaged) {
		return Match{}, nil
	}
	if err == nil && sample.Digest(runs, span) != digest && len(track.replaced) > 0 {
		return compareEarlier(source, place, span, digest)
	}
	return Match{Same: sample.Digest(runs, span) == digest, Noted: track.paused.Meets(span) || track.named.hasSilence(span), Runs: runs, unsure: track.unsureIn(span)}, err
}

// compareEarlier looks for a digest in what the span was after each of its pieces. A farm may move samples, and then move them back.
func compareEarlier(source Source, place Place, span sample.Span, digest uint64) (Match, error) {
	pieces, err := source.Pieces(place, span)
	if err != nil {
		return Match{}, err
	}
	byEdition := func(a, b records.Piece) int { return cmp.Compare(a.Mark.Edition, b.Mark.Edition) }
	var runs []byte
	for _, p := range slices.SortedStableFunc(slices.Values(pieces), byEdition) {
		own, err := decode(&p)
		if err != nil {
			continue // The farm then sends the samples.
		}
		filled := p.Filled().Clip(span)
		runs = encodeByTime(appendClipped(appendClipped(nil, runs, filled.Holes(span)), own, filled))
		if sample.Digest(runs, span) == digest {
			return Match{Same: true, Replaced: true, Runs: runs}, nil
		}
	}
	return Match{}, nil
}
