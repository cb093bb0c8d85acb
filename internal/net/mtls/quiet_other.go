//go:build !linux || race

package mtls

import "net"

// quiet leaves the connection as it is. The race detector needs to see its system calls.
func quiet(conn net.Conn) mover { return plainConn{conn} }
