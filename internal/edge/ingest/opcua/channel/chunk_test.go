package channel

import (
	"bytes"
	"math"
	"net"
	"slices"
	"testing"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
)

// wire gives back what was written to it.
type wire struct {
	net.Conn
	held bytes.Buffer
}

func (w *wire) Read(p []byte) (int, error)  { return w.held.Read(p) }
func (w *wire) Write(p []byte) (int, error) { return w.held.Write(p) }

// ends are those of an open channel. A server frames as a client does, with the nonces swapped.
type ends struct{ client, server Channel }

func newEnds(policy string) *ends {
	e := &ends{Channel{Security: Security{Policy: policy}, id: 7}, Channel{Security: Security{Policy: policy}, id: 7, request: 1}}
	e.renew()
	return e
}

func (e *ends) renew() {
	token := e.client.current.token + 1
	clients, servers := bytes.Repeat([]byte{1, byte(token)}, 16), bytes.Repeat([]byte{2, byte(token)}, 16)
	e.client.previous, e.client.current = e.client.current, must.Get(newKeys(e.client.Policy, token, clients, servers))
	e.server.current = must.Get(newKeys(e.server.Policy, token, servers, clients))
}

func (e *ends) chunk(body []byte, isLast bool) []byte {
	w := new(wire)
	e.server.conn = w
	must.Do(e.server.write(ordinary, body, isLast))
	return w.held.Bytes()
}

func (e *ends) receive(chunks ...[]byte) ([]byte, error) {
	e.client.conn = &wire{held: *bytes.NewBuffer(slices.Concat(chunks...))}
	own := &call{sort: ordinary, done: make(chan error, 1)}
	for e.client.calls = map[uint32]*call{1: own}; len(own.done) == 0; {
		if err := e.client.receive(); err != nil {
			return nil, err
		}
	}
	if err := <-own.done; err != nil {
		return nil, err
	}
	return own.body, nil
}

func (e *ends) takes(chunks ...[]byte) bool {
	_, err := e.receive(chunks...)
	return err == nil
}

const usualPolicy = ua.SecurityPolicyURIBasic256Sha256

func TestAChunkIsTakenOnlyWholeAndUnchanged(t *testing.T) {
	for _, policy := range []string{usualPolicy, ua.SecurityPolicyURIAes256Sha256RsaPss, ua.SecurityPolicyURIAes128Sha256RsaOaep} {
		for size := range 18 {
			body := bytes.Repeat([]byte{'x'}, size)
			chunk := newEnds(policy).chunk(body, true)
			if got, err := newEnds(policy).receive(chunk); err != nil || !bytes.Equal(got, body) {
				t.Fatalf("%s: %q came as %q, %v", policy, body, got, err)
			}
			for at := range chunk {
				changed, cut := slices.Clone(chunk), slices.Clone(chunk)
				changed[at] ^= 1
				cut[sizeAt] = byte(at)
				if newEnds(policy).takes(changed) || newEnds(policy).takes(cut[:at]) {
					t.Errorf("%s: %q was taken, though changed or cut at %d", policy, body, at)
				}
			}
		}
	}
}

func TestAChunkIsTakenOnlyInItsTurn(t *testing.T) {
	for _, try := range []struct {
		got, sent uint32
		isTaken   bool
	}{{5, 5, true}, {5, 4, false}, {5, 6, false}, {math.MaxUint32 - 9, 0, true}, {math.MaxUint32, 0, true}, {math.MaxUint32 - 2000, 0, false}, {math.MaxUint32, 2000, false}} {
		e := newEnds(usualPolicy)
		if e.client.got, e.server.sent = try.got, try.sent; e.takes(e.chunk(nil, true)) != try.isTaken {
			t.Errorf("it misjudges %+v", try)
		}
	}
}

func TestOldKeysLastUntilTheServerUsesTheNew(t *testing.T) {
	e := newEnds(usualPolicy)
	old := e.server.current
	e.renew()
	for i, k := range []keys{old, e.server.current, old} {
		if e.server.current = k; e.takes(e.chunk(nil, true)) != (i < 2) {
			t.Errorf("it misjudges chunk %d", i)
		}
	}
}

func TestAMessageHasALimit(t *testing.T) {
	const size = 1 << 15
	for count, isTaken := range map[int]bool{largestMessage / size: true, largestMessage/size + 1: false} {
		e := newEnds(usualPolicy)
		var chunks [][]byte
		for i := range count {
			chunks = append(chunks, e.chunk(make([]byte, size), i+1 == count))
		}
		if e.takes(chunks...) != isTaken {
			t.Errorf("it misjudges %d bytes", count*size)
		}
	}
}

func TestSignedPaddingMustBeWellFormed(t *testing.T) {
	const secretAt = securityAt + 4
	for text, isTaken := range map[string]bool{"abcde\x02\x02\x02": true, "abcdefg\x00": true, "abcdefg\x02": false, "abcdefg\xff": false} {
		e := newEnds(usualPolicy)
		chunk := append(e.chunk(nil, true)[:secretAt], "\x01\x00\x00\x00\x01\x00\x00\x00"+text...)
		chunk = append(chunk, must.Get(e.server.current.Signature(chunk))...)
		if e.takes(chunk[:secretAt], must.Get(e.server.current.Encrypt(chunk[secretAt:]))) != isTaken {
			t.Errorf("it misjudges %q", text)
		}
	}
}

// A server's endpoints are read in the clear, so anybody may have written these.
func FuzzAnAnswerInTheClear(f *testing.F) {
	header := &ua.ResponseHeader{ServiceDiagnostics: &ua.DiagnosticInfo{}}
	answer := &ua.GetEndpointsResponse{ResponseHeader: header, Endpoints: []*ua.EndpointDescription{{Server: &ua.ApplicationDescription{ApplicationName: &ua.LocalizedText{}}}}}
	body := slices.Concat(must.Get(ua.NewFourByteNodeID(0, ua.ServiceTypeID(answer)).Encode()), must.Get(ua.Encode(answer)))
	chunk := newEnds(ua.SecurityPolicyURINone).chunk(body, true)
	for size := range len(chunk) + 1 {
		chunk[sizeAt] = byte(size)
		f.Add(slices.Clone(chunk[:size]))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		got, err := newEnds(ua.SecurityPolicyURINone).receive(input)
		if err == nil {
			err = decode(got, &ua.GetEndpointsRequest{}, new(ua.GetEndpointsResponse))
		}
		if bytes.HasPrefix(body, got) && (err == nil) != (len(got) == len(body)) {
			t.Errorf("%d bytes of %d give %v", len(got), len(body), err)
		}
	})
}
