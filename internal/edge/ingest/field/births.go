package field

import "hash/fnv"

// deviceID names one of the gateway's devices on every edge.
func (w *Write) deviceID(device string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(w.who.Name + "/" + device)) // A hash takes anything.
	return h.Sum64()
}

// Declared returns the digest of a device's last birth on any connection, or zero.
func (w *Write) Declared(device string) uint64 { return w.in.Sink.Declared(w.deviceID(device)) }

// Declare tells the farm the digest of a device's birth, unless it knows. That may be lost, so repeat it now and then.
func (w *Write) Declare(device string, digest uint64) {
	if w.Declared(device) != digest {
		w.in.Sink.Declare(w.deviceID(device), digest)
	}
}
