package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A request is a call number, a kind, the class of its work, how soon that is due, and a record. A reply is the number and an outcome.
const (
	callHeader  = 8
	needSize    = 9
	callTimeout = 10 * time.Second
)

// ErrUnreachable reports a call to an edge that is out of reach, or went so meanwhile.
var ErrUnreachable = errors.New("out of reach")

// ErrUnknownCall reports a call to an edge whose release lacks it.
var ErrUnknownCall = errors.New("its release lacks that call")

// Method is a call that every edge answers.
type Method[Request, Reply any] struct {
	mesh   *Mesh
	kind   Kind
	answer func(context.Context, Request) (Reply, error)
	lane   int // That its requests take.
}

type outcome[Reply any] struct {
	_     struct{} `cbor:",toarray"`
	Reply Reply
	Error string
}

// NewMethod registers answer, which runs in a goroutine for each call.
func NewMethod[Request, Reply any](m *Mesh, kind Kind, answer func(context.Context, Request) (Reply, error)) *Method[Request, Reply] {
	m.methods[kind] = func(ctx context.Context, body []byte) []byte {
		var request Request
		var out outcome[Reply]
		err := records.Unmarshal(body, &request)
		if err == nil {
			out.Reply, err = answer(ctx, request)
		}
		if err != nil {
			out.Error = err.Error()
		}
		return records.Marshal(out)
	}
	return &Method[Request, Reply]{m, kind, answer, 1}
}

// behindMessages has each request wait its turn among the messages to its edge, and returns the method.
func (method *Method[Request, Reply]) behindMessages() *Method[Request, Reply] {
	method.lane = 0
	return method
}

// OnlyWhileAsked has each answer's context end when its asker has surely stopped waiting, and returns the method.
// That is for work which leaves nothing behind but its reply.
func (method *Method[Request, Reply]) OnlyWhileAsked() *Method[Request, Reply] {
	answer := method.mesh.methods[method.kind]
	method.mesh.methods[method.kind] = func(ctx context.Context, body []byte) []byte {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return answer(ctx, body)
	}
	return method
}

// Call asks one edge, which may be this one.
func (method *Method[Request, Reply]) Call(ctx context.Context, to string, request Request) (Reply, error) {
	if to == method.mesh.self {
		return method.answer(sched.Like(ctx, ctx), request) // All its turns are due together, as on another edge.
	}
	var out outcome[Reply]
	body, err := method.mesh.call(ctx, to, method.lane, method.kind, records.Marshal(request))
	if err == nil && len(body) == 0 {
		err = ErrUnknownCall
	}
	if err == nil {
		err = records.Unmarshal(body, &out)
	}
	if err == nil && out.Error != "" {
		err = errors.New(out.Error)
	}
	if err != nil {
		err = fmt.Errorf("edge machine %s: %w", to, err)
	}
	return out.Reply, err
}

func (m *Mesh) call(ctx context.Context, to string, lane int, kind Kind, request []byte) ([]byte, error) {
	p := (*m.peers.Load())[to]
	if p == nil {
		return nil, ErrUnreachable
	}
	number, replies := m.lastCall.Add(1), make(chan []byte, 1)
	p.mu.Lock()
	p.calls[number] = replies
	p.mu.Unlock()
	defer p.forget(number)
	patience := m.patienceWith(to, kind)
	if !p.reachable.Load() || patience == 0 || ctx.Value(withoutLate{}) != nil && m.IsLate(to) {
		return nil, ErrUnreachable
	}
	need := sched.NeedOf(ctx)
	p.lanes[lane].add(kindRequest, Now, func(dst []byte) []byte {
		dst = append(binary.LittleEndian.AppendUint64(dst, number), byte(kind), byte(need.Class))
		return append(binary.LittleEndian.AppendUint64(dst, uint64(time.Until(need.Due))), request...)
	})
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case reply, ok := <-replies:
		if !ok {
			return nil, ErrUnreachable
		}
		return reply, nil
	}
}

func (m *Mesh) answer(ctx context.Context, from *peer, request []byte) {
	var reply []byte
	method, rest := m.methods[request[callHeader]], request[callHeader+1:]
	if method != nil && len(rest) >= needSize && sched.Class(rest[0]) < sched.Classes {
		due := time.Now().Add(time.Duration(binary.LittleEndian.Uint64(rest[1:])))
		reply = method(sched.By(ctx, sched.Class(rest[0]), due), rest[needSize:])
	}
	from.lanes[1].add(kindReply, Now, func(dst []byte) []byte { return append(append(dst, request[:callHeader]...), reply...) })
}

// forget returns the channel of a call that still waits, or nil.
func (p *peer) forget(number uint64) chan []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	replies := p.calls[number]
	delete(p.calls, number)
	return replies
}

func (p *peer) reply(body []byte) {
	if replies := p.forget(binary.LittleEndian.Uint64(body)); replies != nil {
		replies <- body[callHeader:]
	}
}

func (p *peer) failCalls() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, replies := range p.calls {
		close(replies)
	}
	clear(p.calls)
}
