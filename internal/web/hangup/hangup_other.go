//go:build !linux

package hangup

import (
	"net"
	"net/http"
)

// Watch does nothing here. Machines run on Linux, and other systems only the demo.
func Watch(_ *http.Server, l net.Listener) net.Listener { return l }

// Came reports what net/http has noticed by itself.
func Came(r *http.Request) bool { return r.Context().Err() != nil }
