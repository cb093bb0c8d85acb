// Package e2e has the tests that run the windsnap program as a user does: the demo, `up`,
// and every scenario at its small size. Each run takes about a minute, since a snapshot
// needs 30 s after its alert. With -short, only the quick ones run.
package e2e
