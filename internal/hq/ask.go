package hq

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// note goes through the archive's log without being stored, so that a question
// reaches whichever machine has the farm's connection, and the answer comes back. It also tells every machine of an edge with no leader.
type note struct {
	Farm   int
	Ask    *records.Ask    `cbor:",omitempty"`
	Answer *records.Answer `cbor:",omitempty"`
	Unled  *unled          `cbor:",omitempty"`
}

// question is an Ask that this machine awaits the answer to.
type question struct {
	farm int
	n    uint64
}

func (h *HQ) noted(data []byte) {
	var n note
	if err := records.Unmarshal(data, &n); err != nil {
		h.log.Error("could not read another machine's note", "error", err)
		return
	}
	if s := h.session(n.Farm); s != nil && n.Ask != nil {
		s.send(&records.Down{Ask: n.Ask})
	}
	if n.Unled != nil {
		h.noteUnled(n.Farm, *n.Unled)
	}
	if n.Answer != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		q := question{n.Farm, n.Answer.N}
		if answer := h.asks[q]; answer != nil {
			answer <- n.Answer
			delete(h.asks, q)
		}
	}
}

// Probe asks a farm for the current value at each step of a rule on one turbine.
func (h *HQ) Probe(ctx context.Context, farm, rule, turbine int) ([]records.Probe, error) {
	answer, err := h.askIfUp(ctx, farm, records.Ask{Rule: rule, Turbine: turbine})
	if err != nil {
		return nil, err
	}
	return answer.Probes, nil
}

// Reception asks a farm what it has lately had from a turbine's gateways.
func (h *HQ) Reception(ctx context.Context, farm, turbine int) (*records.Reception, error) {
	answer, err := h.askIfUp(ctx, farm, records.Ask{Turbine: turbine, Reception: true})
	if err != nil {
		return nil, err
	}
	return given(answer.Reception, farm)
}

// Rehearse asks a farm to try a rule on its past.
func (h *HQ) Rehearse(ctx context.Context, farm int, ask *records.Rehearsal) (*records.Rehearsed, error) {
	if v := h.view(); v != nil && v.isBeforeRelease6(farm) { // That is how it would run there.
		earlier, _ := plan.Plan{Condition: ask.Condition}.BeforeRelease6(v.config.Catalog)
		ask = new(*ask)
		ask.Condition = earlier.Condition
	}
	answer, err := h.askIfUp(ctx, farm, records.Ask{Rehearsal: ask})
	if err != nil {
		return nil, err
	}
	return given(answer.Rehearsed, farm)
}

// given refuses an answer that lacks the part which was asked for.
func given[T any](part *T, farm int) (*T, error) {
	if part == nil {
		return nil, fmt.Errorf("%w: farm %d must be upgraded before it can answer that", model.ErrRefused, farm)
	}
	return part, nil
}

func (h *HQ) askIfUp(ctx context.Context, farm int, ask records.Ask) (*records.Answer, error) {
	v := h.view()
	if v == nil {
		return nil, errCatchingUp
	}
	if !v.farms[farm].LinkUp(sample.Now()) {
		return nil, fmt.Errorf("%w: farm %d is out of reach, so only its own pages can show its values: either its link is down, or half or more of its edge machines are", model.ErrRefused, farm)
	}
	return h.ask(ctx, farm, ask)
}

func (h *HQ) ask(ctx context.Context, farm int, ask records.Ask) (*records.Answer, error) {
	q, answer := question{farm, rand.Uint64()}, make(chan *records.Answer, 1)
	h.mu.Lock()
	h.asks[q] = answer
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.asks, q)
	}()
	ask.N = q.n
	if err := h.write(ctx, &archive.Batch{Note: records.Marshal(note{Farm: farm, Ask: &ask})}); err != nil {
		return nil, err
	}
	select {
	case a := <-answer:
		if a.Error != "" {
			return nil, fmt.Errorf("%w: %s", model.ErrRefused, strings.TrimPrefix(a.Error, model.ErrRefused.Error()+": "))
		}
		return a, nil
	case <-time.After(records.AnswerWithin):
		return nil, fmt.Errorf("%w: farm %d did not answer within %s", model.ErrRefused, farm, records.AnswerWithin)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
