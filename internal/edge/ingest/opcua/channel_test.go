package opcua

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua/channel"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

// spoiling passes connections on to a server, and each of its chunks through the function that it then has, if any.
func spoiling(t *testing.T, server string, spoil *atomic.Pointer[func([]byte) []byte]) (host string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	pass := func(client, behind net.Conn) {
		defer client.Close()
		for head := make([]byte, 8); ; {
			if _, err := io.ReadFull(behind, head); err != nil {
				return
			}
			rest, _ := io.ReadAll(io.LimitReader(behind, int64(le.Uint32(head[4:]))-8))
			chunk := slices.Concat(head, rest)
			if change := spoil.Load(); change != nil && string(head[:3]) != "ACK" {
				chunk = (*change)(chunk)
			}
			_, _ = client.Write(chunk)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if behind, err := net.Dial("tcp", server); err == nil {
				go func() { _, _ = io.Copy(behind, client); behind.Close() }()
				go pass(client, behind)
			}
		}
	}()
	return listener.Addr().String()
}

func TestTheSecureChannelAgainstNodeOPCUA(t *testing.T) {
	t.Parallel()
	client := &Client{Folder: t.TempDir()}
	must.Do(os.WriteFile(filepath.Join(client.Folder, loginFile), []byte(peers.Login), 0o600))
	usual, long := must.Get(client.Identity()), must.Get(newIdentity(3072))
	server := peers.OPCUA(t, peers.FreeHost(t), usual.Certificate, long.Certificate)
	var spoil atomic.Pointer[func([]byte) []byte]
	address := catalog.Address{Protocol: catalog.OPCUA, Host: spoiling(t, server.Host, &spoil)}
	endpoints := must.Get(endpointsOf(t.Context(), address.String()))
	choose := func(policy string) *session {
		one := pick(endpoints, ua.MessageSecurityModeSignAndEncrypt, policy)
		return must.Get(client.choose(address, []*ua.EndpointDescription{one}, catalog.ParseCertificates(server.Fingerprint)))
	}

	t.Run("messages of many chunks cross, under each policy and after new keys", func(t *testing.T) {
		many := slices.Repeat([]*ua.ReadValueID{{NodeID: ua.NewStringNodeID(2, "Serial"), AttributeID: ua.AttributeIDValue, DataEncoding: &ua.QualifiedName{}}}, 5000)
		for _, policy := range policies {
			for _, own := range []*Identity{usual, long} {
				s := choose(policy)
				s.Certificate, s.Key = own.Certificate, own.Key
				must.Do(s.connect(t.Context()))
				must.Do(s.channel.(*channel.Channel).Renew(t.Context()))
				answer, err := ask[ua.ReadResponse](t.Context(), s, &ua.ReadRequest{NodesToRead: many})
				if s.close(t.Context()); err != nil || len(answer.Results) != len(many) || answer.Results[len(many)-1].Value.Value() != "A-17" {
					t.Errorf("%s: %d results, %v", policy, len(answer.Results), err)
				}
			}
		}
	})

	t.Run("a chunk that is changed or repeated is refused", func(t *testing.T) {
		spoilers := []func([]byte) []byte{func(chunk []byte) []byte { return slices.Concat(chunk, chunk) }}
		for _, at := range []int{0, 3, 8, 12, 16, 60, -40, -1} {
			spoilers = append(spoilers, func(chunk []byte) []byte {
				chunk[(at+len(chunk))%len(chunk)] ^= 1
				return chunk
			})
		}
		for i := range spoilers {
			s, next := choose(policies[0]), choose(policies[0])
			must.Do(s.connect(t.Context()))
			spoil.Store(&spoilers[i])
			if first := s.readServer(t.Context()); first == nil && (i > 0 || s.readServer(t.Context()) == nil) {
				t.Errorf("spoilt answer %d was taken", i)
			}
			if next.connect(t.Context()) == nil {
				t.Errorf("spoilt channel %d was opened", i)
			}
			spoil.Store(nil)
		}
	})

	t.Run("a session is closed though its channel has broken", func(t *testing.T) {
		s, cut := choose(policies[0]), func(chunk []byte) []byte { return make([]byte, len(chunk)) }
		must.Do(s.connect(t.Context()))
		spoil.Store(&cut)
		if s.readServer(t.Context()) == nil {
			t.Error("the channel has not broken")
		}
		spoil.Store(nil)
		s.close(t.Context())
		if err := s.connect(t.Context()); !errors.Is(err, ua.StatusBadSessionIDInvalid) {
			t.Errorf("taking it up again gives %v", err)
		}
	})

	t.Run("requests are made to fit the server's limit", func(t *testing.T) {
		s := choose(policies[0])
		must.Do(s.connect(t.Context()))
		defer s.close(t.Context())
		s.channel.(*channel.Channel).Limit(2048)
		serial := ua.NewStringNodeID(2, "Serial")
		many := slices.Repeat([]*ua.ReadValueID{{NodeID: serial, AttributeID: ua.AttributeIDValue, DataEncoding: &ua.QualifiedName{}}}, 300)
		if _, err := ask[readResponse](t.Context(), s, &ua.ReadRequest{NodesToRead: many}); !errors.Is(err, ua.StatusBadRequestTooLarge) {
			t.Errorf("one that is too large gives %v", err)
		}
		if values, err := s.read(t.Context(), ua.AttributeIDValue, slices.Repeat([]*ua.NodeID{serial}, 300)); err != nil || values[299] != "A-17" {
			t.Errorf("got %d values and %v", len(values), err)
		}
	})

	t.Run("a server without the trusted key can't open one", func(t *testing.T) {
		s := choose(policies[0])
		if s.Server = long.Certificate; s.connect(t.Context()) == nil {
			t.Error("it did")
		}
	})
}
