package lastvalue

import "slices"

// Clone returns a sensor that shares no memory with this one.
func (s *Sensor) Clone() Sensor {
	own := *s
	own.notices, own.affirms, own.suspects, own.found = slices.Clone(s.notices), slices.Clone(s.affirms), slices.Clone(s.suspects), slices.Clone(s.found)
	own.reports, own.history = slices.Clone(s.reports), slices.Clone(s.history)
	return own
}

// Clone returns lives that share no memory with these.
func (all *Lives) Clone() (own Lives) {
	for _, original := range all.list {
		l := *original
		l.follows, l.unfollows, l.replays = slices.Clone(l.follows), slices.Clone(l.unfollows), slices.Clone(l.replays)
		l.sent, l.heard, l.beats, l.words = slices.Clone(l.sent), slices.Clone(l.heard), slices.Clone(l.beats), slices.Clone(l.words)
		l.hangUps, l.unread, l.clients = slices.Clone(l.hangUps), slices.Clone(l.unread), slices.Clone(l.clients)
		own.list = append(own.list, &l)
	}
	return own
}
