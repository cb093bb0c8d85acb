package share

import (
	"context"
	"net"
	"time"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// Service is the name under which headquarters' machines give each other trends.
const Service = "trends/1"

const (
	silence  = 30 * time.Second
	maxFrame = 64 << 20
)

// request is an Ask or, if Given is set, rows of its farm to store. Farms asks only which the machine has.
type request struct {
	Ask   Ask           `cbor:"1,keyasint"`
	Given []trend.Chunk `cbor:"2,keyasint,omitempty"`
	Farms bool          `cbor:"3,keyasint,omitempty"`
}

// Serve answers a connection to the Service, until that fails.
func Serve(ctx context.Context, s *store.Store, raw net.Conn) {
	conn := mtls.Impatient(raw, silence)
	for {
		var r request
		frame, err := mtls.ReadFrame(conn, nil, maxFrame)
		if err != nil || records.Unmarshal(frame, &r) != nil {
			return
		}
		reply := message{Answer: &Answer{}}
		if r.Farms {
			reply.Answer.Farms = s.Farms()
		} else if len(r.Given) > 0 {
			err = s.Put(ctx, r.Ask.Farm, r.Given)
		} else {
			*reply.Answer, err = Reply(ctx, s, r.Ask, NearbyBytes)
		}
		if err != nil {
			reply = message{Error: err.Error()}
		}
		if mtls.WriteFrame(conn, records.Marshal(reply)) != nil {
			return
		}
	}
}

// Remote is a connection to another machine's Service. It takes one call at a time.
type Remote struct{ net.Conn }

func (r Remote) call(ctx context.Context, req request) (Answer, error) {
	defer context.AfterFunc(ctx, func() { r.Close() })()
	conn := mtls.Impatient(r.Conn, silence)
	var reply message
	var frame []byte
	err := mtls.WriteFrame(conn, records.Marshal(req))
	if err == nil {
		frame, err = mtls.ReadFrame(conn, nil, maxFrame)
	}
	if err == nil {
		err = records.Unmarshal(frame, &reply)
	}
	if err != nil {
		r.Close() // A late answer would be taken for the next one.
		return Answer{}, err
	}
	return reply.result()
}

// Ask is a Peer.
func (r Remote) Ask(ctx context.Context, ask Ask) (Answer, error) {
	return r.call(ctx, request{Ask: ask})
}

// Farms lists those of which the other machine has rows.
func (r Remote) Farms(ctx context.Context) ([]int, error) {
	answer, err := r.call(ctx, request{Farms: true})
	return answer.Farms, err
}

// Put returns once the other machine has some rows on its disk.
func (r Remote) Put(ctx context.Context, farm int, chunks []trend.Chunk) error {
	for len(chunks) > 0 {
		// Each day costs the other machine its own syncs.
		n, bytes, days := 0, 0, map[trend.Period]bool{}
		for ; n < len(chunks) && bytes < NearbyBytes && len(days) < 32; n++ {
			bytes, days[chunks[n].Cell.Period.Floor(trend.Day)] = bytes+len(chunks[n].Rows), true
		}
		if _, err := r.call(ctx, request{Ask: Ask{Farm: farm}, Given: chunks[:n]}); err != nil {
			return err
		}
		chunks = chunks[n:]
	}
	return nil
}
