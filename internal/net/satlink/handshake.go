package satlink

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	protocol = "windsnap-link/1"

	// A flight is all that one end says before it must wait. It crosses in chunks.
	chunkSize = 1200
	maxChunks = 8
)

// handshake runs TLS 1.3 through the interface that crypto/tls offers to QUIC, in
// three flights: hello, answer and finish. A flight is the length of its clear part,
// that part, and the rest encrypted as one piece under the handshake key.
type handshake struct {
	id          uint32
	tls         *tls.QUICConn
	read, write map[tls.QUICEncryptionLevel]*key
	out         map[tls.QUICEncryptionLevel][]byte
	heard       []byte // The peer's transport parameters.
	done        bool
}

const (
	inClear     = tls.QUICEncryptionLevelInitial
	inHandshake = tls.QUICEncryptionLevelHandshake
	inData      = tls.QUICEncryptionLevelApplication
)

// takesPaths is the transport parameters of headquarters.
var takesPaths = []byte{1}

// describePaths returns a farm's transport parameters: a byte for each path, which is 1 if it is metered.
func describePaths(paths []Path) []byte {
	parameters := make([]byte, len(paths))
	for i, p := range paths {
		if p.Metered {
			parameters[i] = 1
		}
	}
	return parameters
}

// describedPaths undoes describePaths. A farm that describes none has one.
func describedPaths(parameters []byte) ([]Path, error) {
	if len(parameters) > MaxPaths {
		return nil, errMalformed
	}
	paths := make([]Path, max(len(parameters), 1))
	for i, flags := range parameters {
		paths[i].Metered = flags&1 != 0
	}
	return paths, nil
}

// startHandshake takes tls.QUICClient or tls.QUICServer. The caller must close the result.
func startHandshake(id uint32, side func(*tls.QUICConfig) *tls.QUICConn, config *tls.Config, parameters []byte) (*handshake, error) {
	config.NextProtos = []string{protocol}
	config.SessionTicketsDisabled = true
	// With one group on offer, the server never has to ask for another hello.
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
	h := &handshake{
		id: id, tls: side(&tls.QUICConfig{TLSConfig: config}),
		read: map[tls.QUICEncryptionLevel]*key{}, write: map[tls.QUICEncryptionLevel]*key{},
		out: map[tls.QUICEncryptionLevel][]byte{},
	}
	h.tls.SetTransportParameters(parameters)
	err := h.tls.Start(context.Background())
	if err == nil {
		err = h.collect()
	}
	if err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *handshake) close() { _ = h.tls.Close() }

func (h *handshake) collect() error {
	for {
		var err error
		switch e := h.tls.NextEvent(); e.Kind {
		case tls.QUICNoEvent:
			return nil
		case tls.QUICErrorEvent:
			err = e.Err
		case tls.QUICSetReadSecret:
			h.read[e.Level], err = newKey(e.Suite, bytes.Clone(e.Data))
		case tls.QUICSetWriteSecret:
			h.write[e.Level], err = newKey(e.Suite, bytes.Clone(e.Data))
		case tls.QUICWriteData:
			h.out[e.Level] = append(h.out[e.Level], e.Data...)
		case tls.QUICTransportParameters:
			h.heard = bytes.Clone(e.Data)
		case tls.QUICHandshakeDone:
			h.done = true
		}
		if err != nil {
			return err
		}
	}
}

// hear takes a whole flight of the peer's.
func (h *handshake) hear(flight []byte) error {
	r := reader{b: flight}
	clearPart := r.take(int(r.fixed(2)))
	if r.err != nil {
		return r.err
	}
	if err := h.feed(inClear, clearPart); err != nil || len(r.b) == 0 {
		return err
	}
	k := h.read[inHandshake]
	if k == nil {
		return errMalformed
	}
	plain, err := k.aead.Open(nil, k.nonce(0), r.b, nil)
	if err != nil {
		return errMalformed
	}
	return h.feed(inHandshake, plain)
}

func (h *handshake) feed(level tls.QUICEncryptionLevel, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := h.tls.HandleData(level, data); err != nil {
		return err
	}
	return h.collect()
}

// say returns the datagrams of our next flight. Each end encrypts only one flight,
// and repeats it unchanged, so its nonce is used once.
func (h *handshake) say(as kind) (datagrams [][]byte) {
	flight := append(binary.BigEndian.AppendUint16(nil, uint16(len(h.out[inClear]))), h.out[inClear]...)
	if k := h.write[inHandshake]; k != nil {
		flight = k.aead.Seal(flight, k.nonce(0), h.out[inHandshake], nil)
		delete(h.write, inHandshake)
	}
	clear(h.out)
	count := (len(flight) + chunkSize - 1) / chunkSize
	for chunk := range slices.Chunk(flight, chunkSize) {
		datagram := append(appendHeader(nil, as, h.id), byte(len(datagrams)), byte(count))
		datagrams = append(datagrams, append(datagram, chunk...))
	}
	return datagrams
}

// establish returns the session and the peer of a handshake that has had its last flight.
func (h *handshake) establish(roundTrip time.Duration, paths []Path) (*session, trust.Identity, error) {
	if !h.done {
		return nil, trust.Identity{}, errors.New("the handshake ended early")
	}
	peer, err := trust.Peer(h.tls.ConnectionState())
	return newSession(h.id, h.write[inData], h.read[inData], roundTrip, paths), peer, err
}

// assembly puts a flight together.
type assembly struct {
	chunks [][]byte
	have   int
}

// add returns the flight once: when datagram completes it.
func (a *assembly) add(datagram []byte) []byte {
	r := reader{b: datagram[headerSize:]}
	index, count := int(r.fixed(1)), int(r.fixed(1))
	if len(r.b) == 0 || index >= count || count > maxChunks {
		return nil
	}
	if a.chunks == nil {
		a.chunks = make([][]byte, count)
	}
	if count != len(a.chunks) || a.chunks[index] != nil {
		return nil
	}
	a.chunks[index] = bytes.Clone(r.b)
	if a.have++; a.have < count {
		return nil
	}
	return slices.Concat(a.chunks...)
}

// repeater times the copies of a flight. They start close together, so that a lost
// one costs much less than a round trip.
type repeater struct{ gap time.Duration }

func (r *repeater) next() time.Duration {
	r.gap = min(max(2*r.gap, 25*time.Millisecond), 400*time.Millisecond)
	return r.gap
}

// The reasons for a refusal. It is not authenticated, so it counts only before the
// first packet that is.
const (
	refusedVersion = iota
	refusedHandshake
)

func refusal(id uint32, reason byte) []byte {
	return append(appendHeader(nil, kindRefusal, id), reason)
}

func refusalError(h header, datagram []byte) error {
	if bytes.Equal(datagram[headerSize:], []byte{refusedVersion}) {
		return fmt.Errorf("%w: headquarters speaks version %d of the link protocol, and this machine version %d", ErrRefused, h.version, version)
	}
	return fmt.Errorf("%w: its certificate must be an edge's, of the same fleet, in date and not revoked", ErrRefused)
}
