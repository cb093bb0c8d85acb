package satlink

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

// Linux would answer a datagram to 127.0.0.2 from 127.0.0.1.
func TestAFarmMayUseAnyAddressOfHeadquarters(t *testing.T) {
	f := newFleet()
	listener := must.Get(Listen(":0", f.hq()))
	defer listener.Close()
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		farm, err := Dial(ctx, net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.UDPAddr).Port)), f.edge(1), Options{})
		if err != nil {
			t.Fatalf("%s: %v", host, err)
		}
		defer farm.Close()
		must.Do(must.Get(listener.Accept(ctx)).Send([]byte(host), Urgent, 0))
		if got, err := farm.Receive(ctx); string(got) != host {
			t.Errorf("%s: got %q, %v", host, got, err)
		}
	}
}
