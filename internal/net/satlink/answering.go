package satlink

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// answeringSocket answers each datagram from the address that it came to. On a machine with several,
// the kernel may choose another, and neither a farm's socket nor its NAT would take the answer.
type answeringSocket struct {
	*net.UDPConn
	control []byte // Belongs to the one reader.
}

// caller is a farm's address, and the control message that makes a datagram leave from the address that it used.
type caller struct {
	*net.UDPAddr
	source []byte
}

func newAnsweringSocket(socket *net.UDPConn) *answeringSocket {
	// A socket of one family refuses the other's option. With neither, the kernel chooses.
	_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
	return &answeringSocket{socket, append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)}
}

func (s *answeringSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, controlBytes, _, from, err := s.ReadMsgUDP(b, s.control)
	return n, caller{from, sourceFor(s.control[:controlBytes])}, err
}

func (s *answeringSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	c := to.(caller)
	n, _, err := s.WriteMsgUDP(b, c.source, c.UDPAddr)
	return n, err
}

// sourceFor turns a datagram's control messages into the one for its answer.
func sourceFor(control []byte) []byte {
	var v4 ipv4.ControlMessage
	if v4.Parse(control) == nil && v4.Dst != nil {
		return (&ipv4.ControlMessage{Src: v4.Dst}).Marshal()
	}
	var v6 ipv6.ControlMessage
	if v6.Parse(control) == nil && v6.Dst != nil {
		return (&ipv6.ControlMessage{Src: v6.Dst}).Marshal()
	}
	return nil
}
