package opcua

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"
)

// Some servers take each connection's requests one at a time, so a Publish waits behind a slow Read. The session then moves to a new channel,
// before it leaves the old one. From then on suspects are asked for in a second session, which is open only while there are any.

const (
	// A server that has refused a move is not asked again for refusalLasts, and one that has refused a second session for up to that.
	refusalLasts = 5 * time.Minute
	// spareSessions are left for an edge that takes over, since a dead one's last for keptFor. So on a server that allows four,
	// one of the two edges gets a second, and writes what the other is late with.
	spareSessions = 1
)

// serial is a subscription's dealings with such a server.
type serial struct {
	// second is nil unless it has proved to be one. An open Read of suspects owns it.
	second *secondSession
	// lastSort is that of the last such Read. Probes of the slow ones take turns with Reads of them all.
	lastSort readSort
	// moveAfter is when a move may next be tried.
	moveAfter time.Time
	// fullFor is how long it has last waited for room.
	fullFor time.Duration
}

// secondSession has none until that is needed.
type secondSession struct{ session *session }

var errNoSecond = errors.New("the server gives no second session")

// publish asks for the next notification.
func (sub *subscription) publish(ctx context.Context, request *ua.PublishRequest) (answer *publishResponse, _ error) {
	mayHoldUp := func(r *read) bool { return r.sort == ofSound && !r.isOverdue && !r.isDone() }
	open := slices.IndexFunc(sub.reads, mayHoldUp)
	if open < 0 || time.Now().Before(sub.moveAfter) || time.Now().Before(sub.searchAfter) {
		return ask[publishResponse](ctx, sub.session, request)
	}
	first := sub.setAside(func(s *session) (err error) {
		answer, err = ask[publishResponse](ctx, s, request)
		return err
	})
	select {
	case <-first.done:
	case <-time.After(max(time.Duration(sub.pace)+asideAfter, overdueAfter-time.Since(sub.reads[open].began))):
		if mayHoldUp(sub.reads[open]) && sub.move(ctx, first) {
			if sub.suspect(sub.reads[open]); sub.second == nil {
				sub.second = new(secondSession)
			}
			if <-first.done; first.err != nil { // If the server has answered it, that is published again.
				sub.wasKeptAlive = false
				return ask[publishResponse](ctx, sub.session, request)
			}
		}
	}
	<-first.done
	return answer, first.err
}

// move reports false, and leaves the session where it is, unless the server takes a new channel while a Publish waits.
func (sub *subscription) move(ctx context.Context, waiting *aside) (hasMoved bool) {
	opening, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-waiting.done: // The whole server was held up, or the way to it.
			cancel()
		case <-opening.Done():
		}
	}()
	next, err := sub.dial(opening, sub.session)
	if err != nil {
		return false
	}
	moved := *sub.session
	if err := moved.moveTo(ctx, next); err != nil {
		next.Close(nil)
		sub.moveAfter = time.Now().Add(refusalLasts)
		return false
	}
	sub.channel.Close(nil)
	*sub.session = moved
	return true
}

// open first makes sure that the server has room for spareSessions more.
func (second *secondSession) open(ctx context.Context, first *session) (*session, error) {
	if second.session != nil {
		return second.session, nil
	}
	for i := range spareSessions + 1 {
		s := *first
		s.channel, s.token = nil, nil
		err := s.connect(ctx)
		if err == nil && i == spareSessions {
			second.session = &s
			break
		}
		defer s.close(ctx)
		if err != nil {
			return nil, errNoSecond
		}
	}
	return second.session, nil
}

// doWithoutSecond has all nodes asked for together again, for a while.
func (sub *subscription) doWithoutSecond() {
	sub.fullFor = min(max(keptFor, 2*sub.fullFor), refusalLasts)
	sub.second, sub.moveAfter, sub.isNews = nil, time.Now().Add(sub.fullFor), true
	for i := range sub.items {
		sub.items[i].suspicion = suspicion{}
	}
}

// mend follows a request that has failed, and may have ended its channel.
func (second *secondSession) mend(ctx context.Context) {
	if second.session != nil && second.session.connect(ctx) != nil {
		second.close(ctx)
	}
}

func (second *secondSession) close(ctx context.Context) {
	if second.session != nil {
		second.session.close(ctx)
		second.session = nil
	}
}

// leaveSecond closes the second session, if any, once its Read is done. It waits for neither.
func (sub *subscription) leaveSecond(ctx context.Context) {
	second, reads := sub.second, slices.Clone(sub.reads)
	if second == nil {
		return
	}
	sub.second = nil
	sub.setAside(func(*session) error {
		for _, r := range reads {
			<-r.done
		}
		second.close(ctx)
		return nil
	})
}
