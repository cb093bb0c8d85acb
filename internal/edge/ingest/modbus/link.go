package modbus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A device that has hung up is dialled again at once, and then less and less often.
	soonestRedial, slowestRedial = 20 * time.Millisecond, time.Second
	// After awayAfter it is reported, and the link's owner says whether to go on.
	awayAfter = 500 * time.Millisecond
)

// These end a connection. Each is a request's own fault only if that was the first on its connection.
var (
	errHungUp    = errors.New("it hangs up")
	errOddAnswer = errors.New("its answer does not fit the request")
	errOtherUnit = errors.New("its answer is from another unit")
)

func isBreak(err error) bool {
	return errors.Is(err, errHungUp) || errors.Is(err, errOddAnswer) || errors.Is(err, errOtherUnit)
}

// link is a way to a device, over one connection at a time. It leaves a connection whose next answer it could not trust.
type link struct {
	dial   func() (Client, error)
	client Client      // Nil between connections.
	isUsed bool        // The connection has had a request.
	asked  sample.Time // When the last was sent.
	// answered has the blocks that got values or an exception on this connection, or else the last.
	answered map[*block]bool
	// waitsFor, if set, is told once when the device is away. It reports whether to wait until that is back.
	waitsFor func(why error) bool

	habits
	pacing     *pacing   // Nil if it only goes by its habits.
	answeredAt time.Time // When the last answer came, on this connection.
	timeouts   int       // Of this connection, before its first answer.
	// isAwake says that the device has answered on some connection. silent counts those that were left before then.
	isAwake bool
	silent  int
}

func openLink(dial func() (Client, error)) (*link, error) {
	c, err := dial()
	if err != nil {
		return nil, err
	}
	return &link{dial: dial, client: c, answered: map[*block]bool{}}, nil
}

func (l *link) close() {
	if l.client != nil {
		_ = l.client.Close() // Nothing has been written to it but requests.
		l.client, l.isUsed, l.answeredAt, l.timeouts = nil, false, time.Time{}, 0
	}
}

// read fails with a refusal, a break, or why there is no connection. It asks again if the request may only have come too soon.
func (l *link) read(ctx context.Context, b *block) ([]uint16, error) {
	if l.pacing == nil { // The prober's link may not look at a block's state, which is the poller's.
		l.rest(ctx, b)
		return l.ask(ctx, b)
	}
	l.pacing.mayRetry(&l.habits)
	after := l.rest(ctx, b)
	words, err := l.ask(ctx, b)
	if l.pacing.needsPause(&l.habits, err, after) {
		after = l.rest(ctx, b)
		words, err = l.ask(ctx, b)
	}
	isWorthIt := b.refusedSince == 0 || errors.Is(err, modbus.ErrServerDeviceBusy) // Else it means another long wait.
	switch {
	case l.pacing.mayBeHasty(err, after) && isWorthIt:
		if !chans.Sleep(ctx, longestPause-time.Since(l.answeredAt)) {
			break
		}
		how := err
		if words, err = l.ask(ctx, b); err == nil {
			l.pacing.slowDown(&l.habits, how, after)
		}
	case l.pause > 0 && isWorthIt && b.hasAnswered: // It may have followed an answer to another edge.
		for tries := 0; tries < mostSidesteps && isPassedOver(err) && ctx.Err() == nil; tries++ {
			l.sidestep()
			l.rest(ctx, b)
			words, err = l.ask(ctx, b)
		}
	}
	return words, err
}

// rest waits until a block may be asked for, and returns how long ago the connection's last answer then was.
func (l *link) rest(ctx context.Context, b *block) time.Duration {
	now := sample.Now()
	wait := time.Duration(b.slotAt(now)-now) + time.Duration(l.phase*float64(min(b.interval, sample.Second)))
	if !l.answeredAt.IsZero() {
		wait = max(wait, l.pause-time.Since(l.answeredAt))
	}
	if wait > 0 {
		chans.Sleep(ctx, wait)
	}
	if l.answeredAt.IsZero() {
		return math.MaxInt64
	}
	return time.Since(l.answeredAt)
}

func (l *link) ask(ctx context.Context, b *block) ([]uint16, error) {
	if err := l.connect(ctx, b); err != nil {
		return nil, err
	}
	wasUsed := l.isUsed
	l.asked = sample.Now()
	words, err := b.read(l.client)
	if l.isUsed = true; errors.Is(err, modbus.ErrRequestTimedOut) {
		if l.outlastsTimeout() && l.isAwake && ctx.Err() == nil {
			return l.ask(ctx, b)
		}
		return nil, err
	}
	if err == nil || isRefusal(err) {
		if !l.isAwake {
			l.isAwake, l.wakesAfter = true, l.timeouts
		}
		l.answered[b], l.answeredAt = true, time.Now()
		return words, err
	}
	switch l.close(); {
	case wasUsed:
		return l.ask(ctx, b)
	case errors.Is(err, modbus.ErrProtocolError):
		return nil, errOddAnswer
	case errors.Is(err, modbus.ErrBadUnitId):
		return nil, errOtherUnit
	}
	return nil, errHungUp
}

// outlastsTimeout keeps a connection that may not have woken yet. It leaves any other, since the device may never answer on that again.
func (l *link) outlastsTimeout() bool {
	most := l.wakesAfter
	if !l.isAwake {
		most = wakings[l.silent%len(wakings)]
	}
	if l.timeouts++; l.answeredAt.IsZero() && l.timeouts <= most {
		return true
	}
	l.silent++
	l.close()
	return false
}

// connect takes the block that waits for it.
func (l *link) connect(ctx context.Context, b *block) error {
	for began, isAway := time.Now(), false; l.client == nil; {
		c, err := l.dial()
		if err == nil {
			l.client = c
			clear(l.answered)
			break
		}
		err = fmt.Errorf("the device has gone, before it gave %s: %w", b, err)
		if !isAway && time.Since(began) >= awayAfter {
			if isAway = true; l.waitsFor == nil || !l.waitsFor(err) {
				return err
			}
		}
		if !chans.Sleep(ctx, min(max(soonestRedial, time.Since(began)/16), slowestRedial)) {
			return err
		}
	}
	return nil
}

func (b *block) String() string {
	if b.length == 1 {
		return b.first.String()
	}
	return fmt.Sprintf("%s to %d", b.first, b.first.Address+b.length-1)
}

// unanswered says why a device gives nothing, by the last request that it has failed.
func unanswered(b *block, err error) error {
	if errors.Is(err, errHungUp) {
		return fmt.Errorf("the device hung up when it was asked for %s: it may allow fewer connections than two", b)
	}
	return fmt.Errorf("the device does not give %s: %w", b, err)
}
