// Package cputime says how much processor time this process has had.
package cputime
