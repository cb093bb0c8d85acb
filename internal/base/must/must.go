// Package must panics on an error. In a node it is for errors that only a bug of ours
// can cause, never for bad input or a failing disk. Tests and experiments use it freely.
package must

// Do panics with err, unless it is nil.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns v, or panics with err.
func Get[T any](v T, err error) T {
	Do(err)
	return v
}
