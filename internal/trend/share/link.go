package share

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// linkEvery is the time between pulls over a link, and before the first, which leaves a new connection to alerts.
	linkEvery = 30 * time.Second
	// answerLasts is how much of the link's time an answer fills. With one a round trip, a backlog leaves most of the link idle.
	answerLasts = 50 * time.Millisecond
	idlePoll    = 250 * time.Millisecond
	lastRank    = math.MaxInt64
)

// message is what crosses the link. Each end has one question open at most.
type message struct {
	Ask    *Ask    `cbor:"1,keyasint,omitempty"`
	Answer *Answer `cbor:"2,keyasint,omitempty"`
	Error  string  `cbor:"3,keyasint,omitempty"`
}

// Link is either end of a farm's connection to headquarters.
type Link struct {
	Store *store.Store
	// Farm is the only one of which anything is given or taken, whatever a message says.
	Farm     int
	Conn     satlink.Conn
	Received <-chan []byte
	// Wrap makes a record of the link out of one of this package's messages.
	Wrap func([]byte) any
}

// Trade pulls what the other end has of the time that farms keep, and answers its questions, until ctx ends.
func (l *Link) Trade(ctx context.Context) {
	asks, answers := make(chan Ask, 1), make(chan message, 1)
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { l.answer(ctx, asks) })
	work.Go(func() { l.pull(ctx, answers) })
	for {
		var m message
		select {
		case <-ctx.Done():
			return
		case data := <-l.Received:
			if err := records.Unmarshal(data, &m); err != nil {
				m = message{Error: err.Error()}
			}
		}
		switch {
		case m.Ask != nil && len(asks) == 0:
			asks <- *m.Ask
		case m.Ask == nil && len(answers) == 0:
			answers <- m
		}
	}
}

// send waits until nothing else does, and then goes behind all that may come.
func (l *Link) send(ctx context.Context, m message) error {
	for l.Conn.Queued(satlink.Bulk, lastRank) > 0 {
		if !chans.Sleep(ctx, idlePoll) {
			return ctx.Err()
		}
	}
	return l.Conn.Send(records.Marshal(l.Wrap(records.Pack(m))), satlink.Bulk, lastRank)
}

func (l *Link) answer(ctx context.Context, asks <-chan Ask) {
	for {
		select {
		case <-ctx.Done():
			return
		case ask := <-asks:
			ask.Farm = l.Farm
			answer, err := Reply(ctx, l.Store, ask, min(int(l.Conn.Rate()/8*answerLasts.Seconds()), NearbyBytes/4))
			if err == nil {
				err = l.send(ctx, message{Answer: &answer})
			}
			if err != nil {
				_ = l.send(ctx, message{Error: err.Error()}) // If this fails too, the connection has ended.
			}
		}
	}
}

func (l *Link) pull(ctx context.Context, answers <-chan message) {
	puller := Puller{Store: l.Store, Farm: l.Farm, Peer: func(ctx context.Context, ask Ask) (Answer, error) {
		if err := l.send(ctx, message{Ask: &ask}); err != nil {
			return Answer{}, err
		}
		select {
		case <-ctx.Done():
			return Answer{}, ctx.Err()
		case m := <-answers:
			return m.result()
		}
	}}
	for chans.Sleep(ctx, linkEvery) {
		if err := puller.Pull(ctx, trend.PeriodOf(sample.Now())-trend.FarmKeeps); err != nil && ctx.Err() == nil {
			l.Store.Log.Warn("could not take trends over the link", "farm", l.Farm, "error", err)
		}
	}
}

func (m *message) result() (Answer, error) {
	if m.Answer == nil {
		return Answer{}, errors.New(m.Error)
	}
	return *m.Answer, nil
}
