package link

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// Tunnel joins two network namespaces across the link with TUN devices, so that any
// IP traffic is shaped packet by packet, the kernel's TCP included. It needs root.
// A name is one that "ip netns add" made. An empty name makes a private namespace,
// which ends with the link.
func (l *Link) Tunnel(farmName, hqName string) (farm, hq Namespace, err error) {
	near, err := openEnd(farmName, FarmIP)
	if err != nil {
		return nil, nil, fmt.Errorf("open the farm's namespace %q (this needs root): %w", farmName, err)
	}
	far, err := openEnd(hqName, HQIP)
	if err != nil {
		_ = near.Close()
		return nil, nil, fmt.Errorf("open headquarters' namespace %q: %w", hqName, err)
	}
	l.serve(near, func() { l.Up.pump(near.device, far.device) })
	l.serve(far, func() { l.Down.pump(far.device, near.device) })
	return near.enter, far.enter, nil
}

func (s *Shaper) pump(from, to *os.File) {
	buf := make([]byte, mtu)
	for {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		data := bytes.Clone(buf[:n])
		s.Send(n, func() { _, _ = to.Write(data) })
	}
}

// end is a namespace with its TUN device.
type end struct {
	namespace *os.File
	device    *os.File
}

// onOwnThread runs f on a thread that ends with it, so that f may change its namespace.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

func openEnd(name, ip string) (*end, error) {
	var handle netns.NsHandle
	err := onOwnThread(func() (err error) {
		if name == "" {
			handle, err = netns.New()
		} else {
			handle, err = netns.GetFromName(name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	e := &end{namespace: os.NewFile(uintptr(handle), name)}
	if err := e.enter(func() error { return e.addDevice(ip) }); err != nil {
		_ = e.Close()
		return nil, err
	}
	return e, nil
}

func (e *end) addDevice(ip string) error {
	tun := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "satellite"},
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(tun); err != nil {
		return fmt.Errorf("add a TUN device: %w", err)
	}
	e.device = tun.Fds[0]
	if err := netlink.AddrAdd(tun, &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(ip), Mask: net.CIDRMask(24, 32)}}); err != nil {
		return fmt.Errorf("set the address %s: %w", ip, err)
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if err := netlink.LinkSetUp(loopback); err != nil {
		return err
	}
	return netlink.LinkSetUp(tun)
}

func (e *end) enter(f func() error) error {
	return onOwnThread(func() error {
		if err := netns.Set(netns.NsHandle(e.namespace.Fd())); err != nil {
			return err
		}
		return f()
	})
}

func (e *end) Close() error {
	_ = e.device.Close() // A nil file only returns an error.
	return e.namespace.Close()
}
