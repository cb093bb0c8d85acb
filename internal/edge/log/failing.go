package log

// Failing reports whether its last write failed. What it has taken since then is only in memory.
func (l *Log) Failing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writeErr != nil
}
