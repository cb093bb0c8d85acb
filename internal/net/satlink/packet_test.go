package satlink

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

func testKey(seed byte) *key {
	return must.Get(newKey(tls.TLS_AES_128_GCM_SHA256, bytes.Repeat([]byte{seed}, 32)))
}

// The figures are the example of RFC 9001, appendix A.5.
func TestKeysFollowTheStandard(t *testing.T) {
	k := must.Get(newKey(tls.TLS_CHACHA20_POLY1305_SHA256, must.Get(hex.DecodeString("9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b"))))
	sealed := k.aead.Seal(nil, k.nonce(654360564), []byte{1}, []byte{0x42, 0x00, 0xbf, 0xf4})
	if got := hex.EncodeToString(sealed); got != "655e5cd55c41f69080575d7999c25a5bfb" {
		t.Errorf("sealed as %s", got)
	}
	if got := hex.EncodeToString(k.successor().secret); got != "1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9" {
		t.Errorf("the next secret is %s", got)
	}
}

func TestKeysChangeAndLatePacketsStillOpen(t *testing.T) {
	sender, receiver := newKeyChain(testKey(1)), newKeyChain(testKey(1))
	var datagrams [][]byte
	for _, number := range []uint32{0, keyLife - 1, keyLife, 2 * keyLife} {
		datagrams = append(datagrams, sender.seal(nil, 1, number, &packet{body: []byte("x")}))
	}
	for step, c := range []struct {
		datagram int
		opens    bool
	}{{3, false}, {2, true}, {1, true}, {3, true}, {0, false}} {
		if _, _, ok := receiver.open(datagrams[c.datagram]); ok != c.opens {
			t.Errorf("step %d: opened %v", step, ok)
		}
	}
	if bytes.Equal(sender.current.secret, testKey(1).secret) {
		t.Error("the key never changed")
	}
}

func TestRepairsMeetTheirRisk(t *testing.T) {
	if got := repairsFor(Urgent, 1, 0); got != 3 { // 0.03^4 is the first power below one in a million.
		t.Errorf("a lone alert gets %d repairs", got)
	}
	for packets := 1; packets <= maxBlock; packets++ {
		repairs, enough := repairsFor(Tail, packets, 0.02), 0.0
		n, ways := packets+repairs, 1.0
		for lost := 0; lost <= repairs; lost++ {
			enough += ways * math.Pow(0.02, float64(lost)) * math.Pow(0.98, float64(n-lost))
			ways *= float64(n-lost) / float64(lost+1)
		}
		if 1-enough > 5e-4 || repairs > 8 {
			t.Errorf("%d packets get %d repairs, for a risk of %g", packets, repairs, 1-enough)
		}
	}
}

func TestAnyRepairStandsInForAnyPacket(t *testing.T) {
	const packets = 3
	var guard protector
	var sent []packet
	for i := range packets {
		body := fragment{id: uint64(i), size: 10 * i, data: bytes.Repeat([]byte{7}, 10*i)}.append(nil)
		guard.cover(0, uint32(i), body)
		sent = append(sent, packet{content: contentFragments, body: body})
	}
	for guard.dueAt(Urgent, 0, true) != never {
		sent = append(sent, packet{content: contentRepair, body: guard.repair(Urgent, 0)})
	}
	for first := range sent { // Three in a row arrive, the last first.
		s := newSession(1, testKey(1), testKey(2), time.Second, make([]Path, 1)).paths[0]
		for i := packets - 1; i >= 0; i-- {
			number := (first + i) % len(sent)
			if err := s.accept(0, uint32(number), 100, sent[number].append(nil)); err != nil {
				t.Fatal(err)
			}
		}
		if got := s.session.inbox.ready[Urgent]; len(got) != packets || !bytes.Equal(bytes.Join(got, nil), bytes.Repeat([]byte{7}, 30)) {
			t.Errorf("from packet %d on: got %v", first, got)
		}
	}
}

// FuzzPackets plays a peer that holds the keys, and sends anything.
func FuzzPackets(f *testing.F) {
	data := packet{content: contentFragments, ack: &ack{largest: 1, bytes: 9}, body: fragment{Tail, 1, 9, 2, []byte("abc")}.append(nil)}
	fix := packet{content: contentRepair, hurry: true, body: repair{block{0, bitmap{3}, 2}, 1, []byte("abcdefgh")}.append(nil)}
	f.Add(data.append(nil), fix.append(nil), uint32(2))
	f.Add(fix.append(nil), data.append(nil), uint32(1<<32-1))
	f.Fuzz(func(t *testing.T, first, second []byte, number uint32) {
		if p, err := parsePacket(first); err == nil {
			if again, err := parsePacket(p.append(nil)); err != nil || !reflect.DeepEqual(p, again) {
				t.Fatalf("%+v came back as %+v, %v", p, again, err)
			}
		}
		s := newSession(1, testKey(1), testKey(2), time.Second, make([]Path, 1)).paths[0]
		_ = s.session.queue.add(make([]byte, 20_000), Tail, 0)
		s.receive(0, first)
		var now time.Duration
		for i, plain := range [][]byte{first, second, first, second} {
			for range 6 {
				now += 20 * time.Millisecond
				s.next(now, make([]byte, maxDatagram))
			}
			if n := number * uint32(i); !s.arrivals.seen(n) && s.accept(now, n, len(plain), plain) != nil {
				return
			}
			if rate := s.pacer.usable(); !(rate >= leastRate && rate <= mostRate) || s.session.queue.held < 0 {
				t.Fatalf("the rate is %v, with %d bytes held", rate, s.session.queue.held)
			}
		}
	})
}

// FuzzGreeter plays a stranger, who must never get a connection or much more than it sends.
func FuzzGreeter(f *testing.F) {
	fleet := newFleet()
	hq := fleet.hq()
	h := must.Get(startHandshake(1, tls.QUICClient, fleet.edge(1).ClientConfig(), nil))
	hello := h.say(kindHello)
	h.close()
	f.Add(hello[0], hello[1], append(appendHeader(nil, kindFinish, 1), 0, 1, 0, 0))
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		replied := 0
		socket := &testSocket{send: func(data []byte, _ func()) { replied += len(data) }}
		g := greeter{listener: &listener{socket: socket, ready: make(chan *conn, 1)}, creds: hq, visitors: map[uint32]*visitor{}}
		for _, data := range [][]byte{a, b, c} {
			if h, ok := parseHeader(data); ok {
				g.greet(datagram{h, data, socket, time.Now()})
			}
		}
		for len(g.order) > 0 {
			g.forgetOldest()
		}
		if replied > amplification*(len(a)+len(b)+len(c)) || len(g.listener.ready) > 0 {
			t.Errorf("a stranger got %d bytes and %d connections", replied, len(g.listener.ready))
		}
	})
}
