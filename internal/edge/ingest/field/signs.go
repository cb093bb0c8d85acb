package field

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A report-on-change value holds while its source shows signs of life: periodic samples, or heartbeats.
// This file tells the report-on-change kinds of those.

// Heartbeat is the name of a value that says only that its source is alive, unless a sensor has that name.
const Heartbeat = "heartbeat"

// voice is what a part has of one source, or of the gateway itself.
type voice struct {
	kinds   []sample.KindID // Of its periodic samples.
	sampled []sample.Time   // The farm times of those that are signs of life. The gateway's go by their entries.
	beats   []sample.Time   // The source times of its heartbeats, and their farm times after dateBeats.
	newest  sample.Time     // The latest of those source times.
	// isSteady says that those have kept one lag, and lags that their times are behind the farm's.
	isSteady, lags bool
	// subscribed says that it is a subscription, and has sent changes.
	subscribed bool
}

// voices are one turbine's, by source.
type voices map[uint32]*voice

func (w *Write) voice(p *Part, source uint32) *voice {
	if w.voices == nil {
		w.voices = map[int]voices{}
	}
	if w.voices[p.entry.ID] == nil {
		w.voices[p.entry.ID] = voices{}
	}
	all := w.voices[p.entry.ID]
	if all[source] == nil {
		all[source] = new(voice)
	}
	return all[source]
}

// addHeartbeat takes a reading of no sensor, and reports whether it is one.
func (w *Write) addHeartbeat(p *Part, name []byte, r Reading) bool {
	if !IsKey(name, Heartbeat) {
		return false
	}
	if r.Quality == 0 && r.Mode < Doubt && !w.refusing && w.willOf == 0 && w.count < MaxReadings && !w.isReplay(r.Time, 0) {
		w.count++
		v := w.voice(p, r.Source.id)
		v.beats, v.newest = append(v.beats, w.signAt(r.Time)), max(v.newest, w.signAt(r.Time))
	}
	return true
}

// signAt takes a source time, or NoTime.
func (w *Write) signAt(t sample.Time) sample.Time {
	if t < year1990 {
		return w.Came
	}
	return t
}

// signer adds a part's signs of life to its entries. It is used with the turbine's mutex held.
type signer struct {
	*turbine
	w                         *Write
	p                         *Part
	onChange, periodic, signs []sample.KindID
	// followed has, for each origin that gets a Follow or an Unfollow, what to remember once that is kept.
	followed map[*origin]sample.Time
}

func (s *signer) origin(source uint32) *origin {
	id := lastvalue.Origin{Gateway: s.p.gateway, Source: source}
	if s.origins[id] == nil {
		if len(s.origins) >= mostOrigins {
			clear(s.origins)
		}
		s.origins[id] = &origin{Origin: id}
	}
	return s.origins[id]
}

// splitBySource takes the sources off the periodic samples, which are logged without.
func (s *signer) splitBySource() {
	if s.p.sources == 0 {
		return
	}
	var source uint32
	var v *voice
	for _, kind := range s.periodic {
		isSign := slices.Contains(s.signs, kind)
		for i := range s.p.readings[kind] {
			r := &s.p.readings[kind][i]
			if r.Source == 0 {
				continue
			}
			if r.Source != source {
				source, v = r.Source, s.w.voice(s.p, r.Source)
			}
			if n := len(v.kinds); n == 0 || v.kinds[n-1] != kind {
				v.kinds = append(v.kinds, kind)
			}
			if r.Source = 0; isSign {
				v.sampled = append(v.sampled, r.Farm())
			}
		}
	}
}

// sources lists those that have a voice. Most parts have none.
func (s *signer) sources() []uint32 {
	if all := s.w.voices[s.id]; len(all) > 0 {
		return slices.Sorted(maps.Keys(all))
	}
	return nil
}

// follow adds the notices that are due, for the gateway and for each source.
func (s *signer) follow() {
	own := s.w.voices[s.id][0]
	s.followOne(s.origin(0), s.periodic, own != nil && len(own.beats) > 0)
	for _, source := range s.sources() {
		if v := s.w.voices[s.id][source]; source != 0 {
			s.followOne(s.origin(source), v.kinds, len(v.beats) > 0)
		}
	}
}

func (s *signer) followOne(o *origin, periodic []sample.KindID, beats bool) {
	notice := lastvalue.Notice{Kind: lastvalue.Follow, Origin: o.Origin, Time: s.w.Arrived}
	followed, isDue := s.w.Arrived, s.w.Arrived-o.followed >= lastvalue.FollowEvery || o.version != s.w.index.cat.Version
	if !o.noteSigns(s.w.index.cat, s.p.entry, periodic, beats) {
		followed = 0
		notice, isDue = o.unfollow(s.w, s.p, periodic)
	}
	if !isDue {
		return
	}
	if s.followed == nil {
		s.followed = map[*origin]sample.Time{}
	}
	s.followed[o] = followed
	for _, kind := range s.onChange {
		s.p.readings[kind] = append(s.p.readings[kind], series.NoticeOf(notice))
	}
}

// noteKept is for when the part's entries are on two disks.
func (s *signer) noteKept() {
	version := s.w.index.cat.Version
	for o, followed := range s.followed {
		if followed != 0 || o.version < version {
			o.followed, o.version = followed, version
		}
	}
}

// isLive reports whether the part's signs of life are all on time, or else its gateway's. It is then no backlog, and no resend of an old message.
func (s *signer) isLive() bool {
	oldest := sample.Forever
	for _, kind := range s.signs {
		for i := range s.p.readings[kind] {
			oldest = min(oldest, s.p.readings[kind][i].Farm())
		}
	}
	for _, v := range s.w.voices[s.id] {
		if v.lags && !v.isSteady {
			return false
		}
		for _, t := range v.beats {
			oldest = min(oldest, t)
		}
	}
	if oldest == sample.Forever {
		return s.origin(0).hasCaughtUp(s.w.Arrived)
	}
	return s.w.Arrived-oldest <= records.OnTime
}

// markCurrent marks the changes with old times that are no resends: they come beside live samples, or again and again.
func (s *signer) markCurrent() {
	isLive := sync.OnceValue(s.isLive)
	for _, kind := range s.onChange {
		for i := range s.p.readings[kind] {
			r := &s.p.readings[kind][i]
			if !r.HasTime() || s.w.Arrived-r.Farm() <= records.OnTime {
				continue
			}
			if last := s.repeats[reporter{s.p.gateway, records.SensorOf(kind, r.Sensor)}]; last.times > 0 && last.is(*r) || isLive() {
				r.Traits |= lastvalue.Current
			}
			if pulse := s.mayBeLiveBy(r); pulse != nil {
				r.Traits |= lastvalue.Unguided
				pulse.await(records.SensorOf(kind, r.Sensor), r.Time, s.w.Arrived)
			}
		}
	}
}

// sign adds to the part's periodic entries whose signs of life they are. It takes the spans in which those have no long pause.
func (s *signer) sign(entries []log.Entry, unbroken sample.Spans) {
	for i := range entries {
		s.origin(0).noteLive(&entries[i])
		if e := &entries[i]; unbroken.Covers(e.Span) {
			addSign(e, s.followers(s.origin(0), e, e.Span), series.Reading{Time: e.Span.To, Gateway: s.p.gateway, Mode: series.Alive})
		}
	}
	for _, source := range s.sources() {
		o, runs := s.origin(source), runsOf(s.w.voices[s.id][source].sampled, sample.Forever)
		for i := range entries {
			for _, run := range runs.Clip(entries[i].Span) {
				addSign(&entries[i], s.followers(o, &entries[i], run), series.SignOfLife(o.Origin, 0, run))
			}
		}
	}
}

// runsOf returns the spans in which some times have no long pause.
func runsOf(times []sample.Time, longest sample.Time) sample.Spans {
	if len(times) == 0 {
		return nil
	}
	if all := (sample.Span{From: slices.Min(times) - 1, To: slices.Max(times)}); all.Len() <= min(series.AliveGap, longest) {
		return sample.Spans{all}
	}
	slices.Sort(times)
	return join(times, series.AliveGap, longest)
}

func addSign(e *log.Entry, kinds sample.Kinds, sign series.Reading) {
	if kinds == "" {
		return
	}
	body := series.AppendReadings(nil, []series.Reading{sign})
	for kind := range kinds.All() {
		e.Data = log.AppendSection(e.Data, kind, body)
	}
	e.Kinds = e.Kinds.Or(kinds)
}

// followers returns the report-on-change kinds that are told of a span of a periodic entry. Those in
// other lanes are told only about once a second, since that takes the entry to more machines, unless the gateway has reported them.
func (s *signer) followers(o *origin, e *log.Entry, span sample.Span) sample.Kinds {
	if len(s.onChange) == 0 || !slices.ContainsFunc(s.signs, e.Kinds.Has) {
		return ""
	}
	all := sample.KindsOf(s.onChange...)
	if o.tellsAll(span) {
		return all
	}
	var lanes sample.Kinds
	for _, kind := range s.signs {
		if e.Kinds.Has(kind) && !lanes.Has(kind) {
			lanes = lanes.Or(s.sink.Lane(s.id, kind))
		}
	}
	return all.And(lanes.Or(s.origin(0).reported.kinds))
}

// unsampled returns the entries for heartbeats, and for what subscriptions have sent.
func (s *signer) unsampled() (entries []log.Entry) {
	for _, source := range s.sources() {
		v := s.w.voices[s.id][source]
		if len(v.beats) > 0 {
			entries = s.appendUnsampled(entries, s.origin(source), 0, v.beats, !v.isSteady)
		}
		if v.subscribed {
			entries = s.appendUnsampled(entries, s.origin(source), lastvalue.Subscribed, s.changeTimes(source), true)
		}
	}
	return entries
}

// changeTimes returns those of a source's changes, but for values that it only repeats.
func (s *signer) changeTimes(source uint32) (times []sample.Time) {
	for _, kind := range s.onChange {
		for _, r := range s.p.readings[kind] {
			if r.IsSample() && r.Source == source && r.Traits&lastvalue.Current == 0 {
				times = append(times, min(r.Farm(), s.w.Arrived))
			}
		}
	}
	return times
}

// appendUnsampled is told whether the times' clock may be wrong, so that their arrival counts too.
func (s *signer) appendUnsampled(entries []log.Entry, o *origin, traits lastvalue.Traits, times []sample.Time, mayBeWrong bool) []log.Entry {
	if len(s.onChange) == 0 {
		return entries
	}
	if mayBeWrong {
		times = append(times, cmp.Or(s.w.heard, s.w.Came))
	}
	runs := runsOf(times, longestEntry)
	for _, run := range runs[max(0, len(runs)-mostEntries):] {
		if isNews := run.To < s.w.Came || o.tellsAll(run); isNews || traits == 0 {
			e := log.Entry{Turbine: s.id, Form: log.Field, Arrived: s.w.Arrived, Span: run}
			sign := series.SignOfLife(o.Origin, traits, run)
			if traits == 0 {
				sign = series.SignOfBeat(o.Origin, run, s.w.voices[s.id][o.Source].newest, s.w.leg)
			}
			addSign(&e, sample.KindsOf(s.onChange...), sign)
			entries = append(entries, e)
		}
	}
	return entries
}
