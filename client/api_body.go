package client

import (
	"context"
	"io"
	"time"
)

// apiBody is an answer that is being read.
type apiBody struct {
	io.ReadCloser
	api     *API
	ctx     context.Context
	cancel  context.CancelCauseFunc
	at      int // The machine that answered.
	problem string
}

// Read checks that the machine is alive if nothing comes for a while. A frozen one keeps its connections open.
func (b *apiBody) Read(p []byte) (int, error) {
	const usualPause = 2 * time.Second
	waiting, arrived := context.WithCancel(b.ctx)
	defer arrived()
	timer := time.AfterFunc(usualPause, func() { b.api.watchPulse(waiting, b.at, b.cancel) })
	defer timer.Stop()
	return b.ReadCloser.Read(p)
}

// discard closes an answer that will not be read, if there is one.
func (b *apiBody) discard() {
	if b != nil {
		_ = b.Close()
	}
}

func (b *apiBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
