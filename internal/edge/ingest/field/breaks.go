package field

import (
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Some things cast doubt on all of a gateway's report-on-change values of a turbine: a message that names no sensors, and its death.

// AddUnread says that the gateway has sent something whose sensors can't all be made out. With no turbine's name, it may be of any of its client's.
func (w *Write) AddUnread(place int, turbine []byte) {
	names := []string{string(turbine)}
	if len(turbine) == 0 {
		names = append(names, w.sender.turbineNames()...)
	}
	w.addBreak(place, names, lastvalue.Notice{Kind: lastvalue.Unread, From: w.Arrived + 1, Time: w.Arrived + 1})
}

func (w *Write) addBreak(place int, turbines []string, n lastvalue.Notice) {
	n.Gateway = w.gateway()
	notice, wasRefusing := series.NoticeOf(n), w.refusing
	w.refusing = true // A name that means no turbine is not one more refusal.
	for _, name := range turbines {
		if p := w.Turbine(place, []byte(name)); p != nil && !slices.Contains(p.breaks, notice) {
			p.breaks = append(p.breaks, notice)
		}
	}
	w.refusing = wasRefusing
}

// turbineNames returns those for which the client has sent changes. There may be no sender.
func (s *Sender) turbineNames() []string {
	if s == nil {
		return nil
	}
	return s.turbines
}

// noteTurbine takes one of those names.
func (s *Sender) noteTurbine(name string) {
	const most = 1024
	if at, have := slices.BinarySearch(s.turbines, name); !have && len(s.turbines) < most {
		s.turbines = slices.Insert(s.turbines, at, name)
	}
}

func (s *Sender) turbinesKey(w *Write) uint64 {
	return w.deviceKey("turbines of " + strconv.Itoa(int(s.client)))
}

func (s *Sender) recallTurbines(w *Write) {
	if note := w.in.Sink.Noted(s.turbinesKey(w)); note != nil {
		must.Do(records.Unmarshal(note, &s.turbines))
	}
}

// Idle takes a keep-alive. If this edge dies, so quiet a client may send nothing at the next, which must know its turbines all the same.
func (s *Sender) Idle(w *Write) {
	if len(s.turbines) > 0 {
		w.in.Sink.Note(state.Note{Key: s.turbinesKey(w), Value: records.Marshal(s.turbines)})
	}
}

// End is for the connection's last write. It takes when the connection was last heard, and when it seems to have ended.
func (s *Sender) End(w *Write, heard, ended sample.Time, saidGoodbye bool) {
	w.in.Sink.Note(state.Note{Key: s.turbinesKey(w)})
	n := lastvalue.Notice{Kind: lastvalue.HungUp, From: heard + 1, Time: max(heard, ended) + 1}
	if n.Source = s.id(); saidGoodbye {
		n.Kind = lastvalue.Left
	} else {
		w.addBreak(0, s.turbines, s.joining(w, n.Time)) // It may have sent no change.
	}
	w.addBreak(0, s.turbines, n)
}

// join is for a part that has a change.
func (s *Sender) join(w *Write, p *Part) {
	if !slices.Contains(s.joined, p.entry.ID) {
		s.joined = append(s.joined, p.entry.ID)
		p.breaks = append(p.breaks, series.NoticeOf(s.joining(w, w.Came)))
	}
}

func (s *Sender) joining(w *Write, at sample.Time) lastvalue.Notice {
	return lastvalue.Notice{Kind: lastvalue.Joined, Origin: lastvalue.Origin{Gateway: w.gateway(), Source: s.id()}, From: s.connected, Time: at}
}
