// Package known shows the bugs that are still open, as tests that are expected to fail. Its README says how to run them.
package known
