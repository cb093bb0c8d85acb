//go:build !linux

package socket

import "net"

// HasEnded can't tell here. Machines run on Linux, and other systems only the demo.
func HasEnded(net.Conn) bool { return false }
