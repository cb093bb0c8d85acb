package prefix

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const fetchRetry = 25 * time.Millisecond

// push is the next stretch of a derived channel, on its way to another edge.
type push struct {
	_              struct{} `cbor:",toarray"`
	Turbine, Steps int
	From, Length   sample.Time
	Runs           []byte
	Derived        *series.Derivation
	Caveats        records.Caveats
}

// deliver feeds raw pushes to the live passes that read them, and then has those work through all at once.
func (s *Stages) deliver(pushes []source.Push) {
	readers := s.placed.Load().readers
	var fed []*instance
	isFed := map[*instance]bool{}
	for i := range pushes {
		for _, in := range readers[pushes[i].Group] {
			in.take(&pushes[i])
			if !isFed[in] {
				isFed[in], fed = true, append(fed, in)
			}
		}
	}
	for _, in := range fed {
		in.mu.Lock()
		for _, p := range in.passes {
			if p.live {
				s.advance(in, p)
				s.catchUp(in, p)
			}
		}
		in.retire()
		in.mu.Unlock()
	}
}

func (in *instance) take(pushed *source.Push) {
	input := slices.Index(in.inputs, pushed.Group)
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range in.passes {
		p.heads[input] = max(p.heads[input], pushed.Span.To)
		follows := pushed.Span.From <= p.cursors[input] && p.cursors[input] <= p.done+maxLead
		if p.live && follows {
			p.feed(input, pushed.Group.Kind, &pushed.Stretch)
		}
	}
}

// advance works through a pass's input, and pushes its outputs if it is live. The caller holds in.mu.
func (s *Stages) advance(in *instance, p *pass) {
	span := in.advance(p)
	if span.Empty() || !p.live {
		return
	}
	stretch := in.stretch(p, span, span.From)
	var body []byte
	for _, edge := range in.placed.Readers {
		if edge == s.Self {
			s.Tasks.Push(edge, source.Push{Group: in.prefix.Output(in.id.Turbine), Stretch: stretch})
			continue
		}
		if body == nil {
			body = records.Marshal(push{
				Turbine: in.id.Turbine, Steps: len(in.prefix.Steps), From: span.From, Length: span.Len(), Runs: stretch.Runs, Derived: stretch.Derived,
				Caveats: stretch.Caveats,
			})
		}
		s.sent.Add(int64(len(body)))
		s.Mesh.Send(edge, mesh.PrefixPush, mesh.Now, func(dst []byte) []byte { return append(dst, body...) })
	}
}

func (s *Stages) receivePush(from string, body []byte) {
	var p push
	if records.Unmarshal(body, &p) != nil || p.Derived == nil {
		return
	}
	stretch := series.Stretch{Span: sample.Span{From: p.From, To: p.From + p.Length}, Runs: p.Runs, Derived: p.Derived, Caveats: p.Caveats}
	s.Tasks.Push(from, source.Push{Group: stage.Derived(p.Turbine, p.Steps-1), Stretch: stretch})
}

// retire ends each live pass whose readers can take a newer one's outputs from here on.
func (in *instance) retire() {
	for i, old := range in.passes {
		replaces := func(newer *pass) bool {
			return newer.live && newer.done >= old.done && in.prefix.Agree(old.start, newer.wholeFrom(old.done), old.done)
		}
		if old.live && slices.ContainsFunc(in.passes[i+1:], replaces) {
			old.live = false
		}
	}
}

// catchUp has a live pass fetch what no push will bring, unless it is doing so. The caller holds in.mu.
func (s *Stages) catchUp(in *instance, p *pass) {
	if p.busy || !p.behind() {
		return
	}
	p.busy = true
	s.begin(func() {
		for s.catchUpOnce(in, p) {
		}
	})
}

func (p *pass) behind() bool {
	for i, cursor := range p.cursors {
		if cursor < p.heads[i] && cursor < p.done+maxLead/2 {
			return true
		}
	}
	return false
}

// catchUpOnce takes one step, and reports whether to take another.
func (s *Stages) catchUpOnce(in *instance, p *pass) bool {
	in.mu.Lock()
	p.busy = p.live && p.behind() && s.placed.Load().stages[in.id] == in && s.ctx.Err() == nil
	goesOn, before, to := p.busy, p.done, slices.Max(p.heads)
	in.mu.Unlock()
	if !goesOn {
		return false
	}
	_, _ = s.replay(s.ctx, in, p, to) // What it could not have leaves the pass behind, and is asked for again.

	in.mu.Lock()
	stuck := p.done == before && p.behind()
	in.mu.Unlock()
	if stuck {
		chans.Sleep(s.ctx, fetchRetry)
	}
	return true
}
