package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
)

// Watch calls handle with each batch of the live feed, heartbeats included, until
// handle or the server refuses, or ctx ends. Once the first batch has come, no
// later change is missed.
//
// Watch reconnects by itself. While it has no connection, it passes batches whose
// Problem says why. On another machine it can't resume exactly, and gets the
// latest 20,000 alerts as api.EventCurrent; so treat each event as the alert's state.
func (a *API) Watch(ctx context.Context, filter AlertFilter, handle func(api.Batch) error) error {
	w := apiWatch{API: a, filter: filter, handle: handle}
	for failures := 0; ; failures++ {
		at := int(a.current.Load())
		err := w.follow(ctx, at)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status < http.StatusInternalServerError && refusal.Code != api.CodeThrottled {
			return err
		}
		if w.stopped != nil {
			return w.stopped
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if a.leave(at); w.heard {
			failures = 0
		}
		if failures%len(a.addresses) == len(a.addresses)-1 {
			if err := handle(api.Batch{Now: api.At(time.Now()), Problem: err.Error()}); err != nil {
				return err
			}
			chans.Sleep(ctx, 250*time.Millisecond)
		}
	}
}

type apiWatch struct {
	*API
	filter  AlertFilter
	handle  func(api.Batch) error
	cursor  string
	heard   bool  // The last connection gave a batch.
	stopped error // From handle.
}

// decodedAhead is how many batches are decoded beside the one that is next. A storm's take twice as long to decode as to send.
const decodedAhead = 3

// decoding is a batch, once it is done.
type decoding struct {
	done  sync.WaitGroup
	batch api.Batch
	err   error
}

// readBatches passes on a feed's batches in order, and closes the channel when it ends.
func readBatches(ctx context.Context, feed io.Reader, silence *time.Timer, batches chan<- *decoding) {
	defer close(batches)
	for lines := bufio.NewReaderSize(feed, 256<<10); ; {
		silence.Reset(apiPatience)
		line, err := lines.ReadBytes('\n')
		if silence.Stop(); err != nil {
			return
		}
		data, ok := bytes.CutPrefix(line, []byte("data: "))
		if !ok {
			continue
		}
		d := &decoding{}
		d.done.Go(func() { d.err = json.Unmarshal(data, &d.batch) })
		select {
		case batches <- d:
		case <-ctx.Done():
			return
		}
	}
}

// follow reads one connection until it fails.
func (w *apiWatch) follow(ctx context.Context, at int) error {
	w.heard = false
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(apiPatience, func() { cancel(errAPISilent) })
	defer silence.Stop()
	body, err := w.openAt(ctx, at, apiRequest{method: http.MethodGet, path: "/feed", query: w.filter.query("cursor", w.cursor)}, &handover{})
	if err != nil {
		return err
	}
	defer body.Close()
	batches := make(chan *decoding, decodedAhead)
	go readBatches(ctx, body, silence, batches)
	for troubled := 0; ; {
		next, ok := <-batches
		if !ok {
			return errors.New("the feed from " + w.addresses[at] + " has broken off")
		}
		if next.done.Wait(); next.err != nil {
			return next.err
		}
		batch := next.batch
		if w.heard = true; batch.Cursor != "" {
			w.cursor = batch.Cursor
		}
		if w.stopped = w.handle(batch); w.stopped != nil {
			return w.stopped
		}
		// An election passes in a heartbeat or two. A machine that is cut off stays so.
		if batch.Problem == "" {
			troubled = 0
		} else if len(batch.Events) == 0 {
			troubled++
		}
		if troubled >= 3 && len(w.addresses) > 1 {
			return errors.New(batch.Problem)
		}
	}
}
