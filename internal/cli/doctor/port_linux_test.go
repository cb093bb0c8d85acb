package doctor

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
)

// An address of its own keeps other tests off the port.
func ownAddress() string { return fmt.Sprintf("127.%d.%d.251:9399", 1+rand.IntN(250), rand.IntN(250)) }

func TestAPortIsFreeUntilSomethingListensThere(t *testing.T) {
	address := ownAddress()
	if !isFree(address) {
		t.Error("it is taken before anything listens")
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if isFree(address) {
		t.Error("it is free while a service listens")
	}
}

func TestLookingAtAPortStopsNoServiceFromStarting(t *testing.T) {
	address := ownAddress()
	var looking sync.WaitGroup
	defer looking.Wait()
	done := make(chan struct{})
	defer close(done)
	looking.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				isFree(address)
			}
		}
	})
	for range 2000 {
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}
