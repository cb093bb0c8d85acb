package memnet

// Lose changes the loss of the bottleneck that one direction has been given, and leaves its queue as it is.
func (w *World) Lose(from, to string, share float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.path(from, to).lane.Loss = share
}
