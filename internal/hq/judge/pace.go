package judge

import "github.com/windsnap/windsnap/internal/sample"

const firstPause, longestPause = 15 * sample.Second, 30 * sample.Minute

// pace spaces out the revisions of a record that still waits for something. The pause doubles with each one,
// but those that only change a reason are counted apart, so that they never hold back samples.
type pace struct {
	// substance and standing are the job's, at its last revision.
	substance int
	standing  standing
	// The revisions that changed it, and those since the last such that did not.
	substantial, reworded int
}

// pause is the time from the last revision to the next.
func (p *pace) pause(substance int, now standing) sample.Time {
	if p.standing == unheard && now < unheard {
		return firstPause // The record would go on saying that samples have not arrived.
	}
	doublings := p.reworded
	if substance != p.substance {
		doublings = p.substantial
	}
	return min(firstPause<<min(doublings, 16), longestPause)
}

// note counts a revision. An alert's first record only sets the start.
func (p *pace) note(substance int, now standing, isFirst bool) {
	switch {
	case isFirst:
	case substance == p.substance:
		p.reworded++
	default:
		p.substantial, p.reworded = p.substantial+1, 0
	}
	p.substance, p.standing = substance, now
}
