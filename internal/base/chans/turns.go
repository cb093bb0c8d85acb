package chans

// Turns lets only so many pieces of work go on at once, in the order in which they came.
type Turns chan struct{}

// Do calls work in its turn.
func (t Turns) Do(work func()) {
	t <- struct{}{}
	defer func() { <-t }()
	work()
}
