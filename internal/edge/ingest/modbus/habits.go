package modbus

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/simonvetter/modbus"
)

// Some devices pass over a request because of when it comes: in a connection's first seconds, or too soon after their last answer.
// That looks like a mute register, so a link finds out which it is.

const (
	// The first pause that is tried lies between these. It is doubled from there.
	leastPause, usualPause = 10 * time.Millisecond, 100 * time.Millisecond
	// A request that fails after longestPause has not come too soon.
	longestPause = 500 * time.Millisecond
	// A request is tried in mostSidesteps other phases, up to latestPhase. The pauses take no more than half of a slot.
	mostSidesteps, latestPhase = 2, 0.45
	// A pause is put aside after retryAfter, until the device is next busy.
	retryAfter = 20 * time.Second
)

// wakings has how many timeouts each of a link's connections outlasts, in turn, until the device first answers.
// Most outlast none, since another sort of device never answers on a connection again once that has asked for a wrong register.
var wakings = []int{1, 0, 0, 3, 0, 0}

// habits is what a link has found out of its device.
type habits struct {
	// wakesAfter is how many timeouts a new connection may need before its first answer.
	wakesAfter int
	// pause is how long to wait after an answer.
	pause time.Duration
	// phase is the part of each slot, or of its first second, that goes by before the first request.
	phase float64
}

// sidestep is for a device whose pause holds across its connections. Edges that poll it at the same moments keep getting in each other's way.
func (h *habits) sidestep() { h.phase = rand.Float64() * latestPhase }

func isPassedOver(err error) bool {
	return errors.Is(err, modbus.ErrRequestTimedOut) || errors.Is(err, modbus.ErrServerDeviceBusy)
}

// pacing finds a device's pause.
type pacing struct {
	// affordable is a pause that would cost no polls.
	affordable time.Duration
	// quickest is the shortest time after an answer at which the device has taken a request, up to twice longestPause.
	quickest time.Duration
	wasHasty bool // Once may be chance.
	// Twice may be too. A device that says when it is busy costs little to try without its pause, from retryAt on.
	hasTimedOut bool
	retryAt     time.Time
	putAside    time.Duration
}

func pacingFor(blocks []*block) *pacing {
	perSecond := 0.0
	for _, b := range blocks {
		perSecond += 1 / b.interval.Seconds()
	}
	return &pacing{affordable: min(max(time.Duration(float64(time.Second)/2/perSecond), leastPause), usualPause), quickest: 2 * longestPause}
}

// mayBeHasty takes how a request ended, and how long after an answer it was sent.
func (p *pacing) mayBeHasty(err error, after time.Duration) bool {
	if err == nil {
		p.quickest = min(p.quickest, after)
	}
	return isPassedOver(err) && max(after, leastPause/2) < p.quickest/2
}

// slowDown takes such a request that has then been answered after a rest.
func (p *pacing) slowDown(h *habits, how error, after time.Duration) {
	if p.wasHasty {
		h.pause, p.retryAt = max(p.affordable, 2*after), time.Now().Add(retryAfter)
	}
	p.wasHasty, p.hasTimedOut = true, p.hasTimedOut || errors.Is(how, modbus.ErrRequestTimedOut)
}

// mayRetry comes before each request.
func (p *pacing) mayRetry(h *habits) {
	if h.pause > 0 && !p.hasTimedOut && time.Now().After(p.retryAt) {
		p.putAside, h.pause = h.pause, 0
	}
}

// needsPause takes how a request ended, and how long after an answer it was sent. It reports whether the pause has been put back for that.
func (p *pacing) needsPause(h *habits, err error, after time.Duration) bool {
	if after >= p.putAside || !errors.Is(err, modbus.ErrServerDeviceBusy) {
		return false
	}
	h.pause, p.putAside, p.retryAt = p.putAside, 0, time.Now().Add(retryAfter)
	return true
}
