package crowd

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// bells has event files that nobody waits on. The collector closes those that it drops.
var bells sync.Pool

// awaitPoll rings a bell, and waits for the runtime's poller to hear it.
func awaitPoll() {
	bell, err := takeBell()
	if err != nil {
		runtime.Gosched()
		return
	}
	defer bells.Put(bell)
	hasRung := false
	_ = bell.Read(func(fd uintptr) (isDone bool) { // It is never closed, and has no deadline.
		if hasRung {
			return true
		}
		hasRung = true
		_, err := unix.Write(int(fd), []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Each write is a new event, so nothing need be read.
		return err != nil
	})
}

func takeBell() (syscall.RawConn, error) {
	if bell, ok := bells.Get().(syscall.RawConn); ok {
		return bell, nil
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "bell").SyscallConn()
}
