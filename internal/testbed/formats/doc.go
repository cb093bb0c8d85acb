// Package formats holds what an edge writes and sends against the last release's. An edge can go back to that release until
// its upgrade is final, so anything new must wait for program.Store.Formats. The package has only a test.
//
// That reads the source. It finds each file's name, each version, each key of a record, and each value that a record's
// type names. It can't see a changed meaning, or a layout of bytes whose version was not raised.
package formats
