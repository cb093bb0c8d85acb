package hq

// endReplaced ends a farm's connection as soon as a later one has claimed the farm, at any machine.
// What it stored from then on would be missing from that one's Welcome, and cross again.
func (h *HQ) endReplaced(farm int, latest uint64) {
	if s := h.session(farm); s != nil && s.number.Load() != 0 && s.number.Load() < latest {
		s.end(errReplaced)
	}
}
