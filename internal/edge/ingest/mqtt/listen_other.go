//go:build !linux

package mqtt

import "net"

// Listen returns a listener for Serve.
func Listen(network, addr string) (net.Listener, error) { return net.Listen(network, addr) }
