package client

// After an import, a program may have looked one sensor up under two ids, and the farm files both as one.
// Only the id that it has used last may restate the sensor's value.

// twins is shared by the ids of one sensor.
type twins struct {
	last  *pendingKind
	place int // Its index in that.
}

// findTwins joins a kind's sensors to those that the program has looked up under other ids.
func (p *pendingSamples) findTwins(k *pendingKind, known *knownSensors) {
	for _, other := range p.kinds {
		for i := 0; i < len(k.sensors) && !known.has(other.id); i++ {
			place := k.was.PlaceIn(&other.was, i)
			if place < 0 || place >= len(other.sensors) {
				continue
			}
			twin := &other.sensors[place]
			if twin.twins == nil {
				twin.twins = &twins{other, place}
			}
			k.sensors[i].twins, k.hasTwins, other.hasTwins = twin.twins, true, true
		}
	}
}

// takeIncarnation lets a new kind's numbers run on from its twins', if all its sensors have those in one incarnation.
func (k *pendingKind) takeIncarnation() {
	for _, s := range k.sensors {
		if s.twins == nil || s.twins.last.incarnation != k.sensors[0].twins.last.incarnation {
			return
		}
	}
	k.incarnation = k.sensors[0].twins.last.incarnation
}

// use notes that the program has told of a set's sensors under that set's id.
func (s SensorSet) use() {
	for i := 0; i < s.Count && s.kind.hasTwins; i++ {
		if t := s.sensor(i).twins; t != nil && t.last != s.kind {
			s.sensor(i).next, s.sensor(i).unheard = t.last.sensors[t.place].next, true // Its value under this id is an old one.
			*t = twins{s.kind, s.first + i}
		}
	}
}

func (k *pendingKind) speaksFor(s *pendingSensor) bool { return s.twins == nil || s.twins.last == k }
