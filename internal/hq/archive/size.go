package archive

// RecordBytes is the size of the values that a batch sets and tests.
func (b *Batch) RecordBytes() (bytes int) {
	for i := range b.If {
		bytes += len(b.If[i].Value)
	}
	for i := range b.Set {
		bytes += len(b.Set[i].Value)
	}
	return bytes
}
