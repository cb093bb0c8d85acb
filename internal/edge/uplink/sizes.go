package uplink

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A piece counts only once all of it has crossed, so it must be short on any link. The catalogue's rates
// are only a first guess at its size: sensors may be faster than declared, and their values may not compress.

const (
	// A piece takes at most pieceSeconds of the link, within these limits. It is planned at half of that.
	pieceSeconds                  = 10
	leastPieceLimit, largestPiece = 16 << 10, 1 << 20
	// shortestPiece is not divided, whatever it holds.
	shortestPiece = 10 * sample.Millisecond
	// pieceSamples bounds a piece's declared samples, and with them the time that one encoding takes.
	pieceSamples = 300_000
	// pieceOverhead is what a piece takes besides its samples.
	pieceOverhead = 40
	// A piece of under tellingBytes may be mostly its tables' headings, so it doesn't show that samples are dear.
	tellingBytes = 2 << 10
	// A link of under slowBits a second is slow, and one of fastBits is fast.
	slowBits, fastBits = 64e3, 2e6
)

// setLink takes in the link's speed.
func (s *scheduler) setLink(now sample.Time, bitsPerSecond float64) {
	s.pieceLimit = min(max(int(pieceSeconds*bitsPerSecond/8), leastPieceLimit), largestPiece)
	s.linkBits = bitsPerSecond
	s.hurryCauses(now, bitsPerSecond)
}

// timeFor returns how long the link takes over some bytes.
func (s *scheduler) timeFor(bytes int) sample.Time {
	return sample.Time(8 * float64(bytes) / max(s.linkBits, 1) * float64(sample.Second))
}

// declared returns how many samples the catalogue promises for some time. Any group may have a few.
func (s *scheduler) declared(g sample.Group, length sample.Time) float64 {
	return max(s.rate(g), 0.01) * length.Seconds()
}

// kindCost returns a kind's bytes for each declared sample: as last measured, or else one.
func (s *scheduler) kindCost(kind sample.KindID) float64 { return cmp.Or(s.costs[kind], 1) }

// guess returns the bytes that the samples of a span will take.
func (s *scheduler) guess(g sample.Group, span sample.Span) int {
	return int(s.declared(g, span.Len()) * cmp.Or(s.group(g).cost, s.kindCost(g.Kind)))
}

// piecesIn returns into how many pieces a span should be divided.
func (s *scheduler) piecesIn(g sample.Group, span sample.Span) sample.Time {
	pieces := 1 + max(int(s.declared(g, span.Len())/pieceSamples), 2*s.guess(g, span)/s.pieceLimit)
	return min(sample.Time(pieces), 1+span.Len()/shortestPiece)
}

// measure learns from a piece what its group costs. If it is of only the start of the pull's
// span, the pull shrinks to that and the rest is wanted again, which measure reports.
func (s *scheduler) measure(p *pull, piece *records.Piece, now sample.Time) (isShort bool) {
	if filled := piece.Filled().Len(); filled > 0 && len(piece.Data) > 0 {
		sh, cost := s.group(p.group), float64(len(piece.Data))/s.declared(p.group, filled)
		if len(piece.Data) >= tellingBytes || cost < cmp.Or(sh.cost, s.kindCost(p.group.Kind)) {
			sh.cost, s.costs[p.group.Kind] = cost, cost
		}
	}
	rest := sample.Span{From: piece.Span.To, To: p.span.To}
	if rest.Empty() {
		return false
	}
	p.span = piece.Span
	s.takeAgain(p, rest, now)
	return true
}

// splitLarge has a span taken again in parts if its piece is too large, and reports whether it did.
func (s *scheduler) splitLarge(p *pull, piece *records.Piece, now sample.Time) bool {
	if len(piece.Data) <= s.pieceLimit || p.span.Len() <= shortestPiece {
		return false
	}
	delete(s.pulls, p)
	s.takeAgain(p, p.span, now)
	return true
}

// takeAgain has a pull's job go back for a span at once.
func (s *scheduler) takeAgain(p *pull, span sample.Span, now sample.Time) {
	s.retry(p, sample.Spans{span}, now)
	p.job.cursor, p.job.passed = 0, min(p.job.passed, span.From)
}
