package client

// After an import, a program may have looked one sensor up under two ids, and the farm files both as one.
// Only the id that it has used last may restate the sensor's value.

// twins is shared by the ids of one sensor.
type twins struct{ last *pendingKind }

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
				twin.twins = &twins{last: other}
			}
			k.sensors[i].twins, k.hasTwins, other.hasTwins = twin.twins, true, true
		}
	}
}

// use notes that the program has told of a set's sensors under that set's id.
func (s SensorSet) use() {
	for i := 0; i < s.Count && s.kind.hasTwins; i++ {
		if t := s.sensor(i).twins; t != nil && t.last != s.kind {
			t.last, s.sensor(i).unheard = s.kind, true // Its value under this id is an old one.
		}
	}
}

func (k *pendingKind) speaksFor(s *pendingSensor) bool { return s.twins == nil || s.twins.last == k }
