// Package releases runs the real earlier releases beside today's program. It builds them from git's history:
//
//	go test -tags releases ./internal/testbed/releases
package releases
