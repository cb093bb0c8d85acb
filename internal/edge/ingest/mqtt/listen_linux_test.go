package mqtt

import (
	"net"
	"testing"
	"time"
)

func TestLittleOfABacklogFitsInALocalClientsSocket(t *testing.T) {
	l, err := Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = client.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)) // A busy machine only writes less.
	if written, _ := client.Write(make([]byte, 8<<20)); written > 1<<20 {
		t.Errorf("a ping would lie behind %d bytes", written)
	}
}
