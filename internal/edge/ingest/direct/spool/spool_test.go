package spool

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
)

var quiet = slog.New(slog.DiscardHandler)

func start(t *testing.T, disk vfs.FS) (*Spool, []*Left) {
	s, left := Open(disk, "/spool", quiet)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
	return s, left
}

// afterACrash describes what the next process would be left.
func afterACrash(disk *vfs.MemFS) string {
	var words []string
	_, left := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "/spool", quiet)
	for _, l := range left {
		for _, m := range l.Messages {
			words = append(words, fmt.Sprintf("%s%d=%s", l.Head, m.Number, m.Body))
		}
	}
	return strings.Join(words, " ")
}

func TestAMessageOutlastsAnyNumberOfCrashesUntilItIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, a, b := vfs.NewCrashableMem(), NewStream([]byte("a")), NewStream([]byte("b"))
		s, _ := start(t, disk)
		s.Add(a, []byte("kept"), nil)
		s.Add(b, []byte("first"), nil)
		time.Sleep(fileLasts + time.Second)
		a.Release(1)
		var synced atomic.Bool
		s.Add(a, []byte("second"), nil)
		s.Add(b, []byte("third"), &synced)
		const want = "a2=second b1=first b2=third"
		if time.Sleep(beat + time.Millisecond); afterACrash(disk) != want || !synced.Load() {
			t.Fatalf("got %q, and synced is %v", afterACrash(disk), synced.Load())
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		_, left := start(t, disk)
		if time.Sleep(time.Minute); afterACrash(disk) != want {
			t.Fatalf("the second time, got %q", afterACrash(disk))
		}
		for _, l := range left {
			l.Release(2)
		}
		if time.Sleep(time.Second); len(must.Get(disk.List("/spool"))) > 0 {
			t.Error("files are left")
		}
	})
}

func TestWhatTheDiskRefusesIsNotCalledSyncedAndCostsNoLaterMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, a := vfs.NewCrashableMem(), NewStream([]byte("a"))
		failing := errorfs.Toggle{Injector: errorfs.ErrInjected}
		s, _ := start(t, errorfs.Wrap(disk, &failing))
		var synced [4]atomic.Bool
		for i, toggle := range []func(){failing.Off, failing.On, failing.On, failing.Off} {
			toggle()
			s.Add(a, []byte("x"), &synced[i])
			time.Sleep(time.Second)
		}
		if got := fmt.Sprint(afterACrash(disk), " ", synced[1].Load(), synced[2].Load(), synced[3].Load()); got != "a1=x a4=x false false true" {
			t.Errorf("got %s", got)
		}
	})
}

func TestATornOrDamagedFileGivesWhatComesBefore(t *testing.T) {
	whole := appendFrame(appendFrame([]byte{version}, frame{stream: 7, body: []byte("a")}), frame{7, 1, 0, []byte("x")})
	sound := len(whole)
	whole = appendFrame(whole, frame{7, 2, 0, []byte("y")})
	for at := range whole {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		for _, data := range [][]byte{slices.Clone(whole[:at]), damaged} {
			disk := vfs.NewCrashableMem()
			must.Do(durable.MakeDir(disk, "/spool"))
			must.Do(must.Get(durable.Replace(disk, "/spool/"+fmt.Sprintf(nameFormat, 1), data)).Close())
			if got := afterACrash(disk); got != map[bool]string{true: "a1=x"}[at >= sound] {
				t.Errorf("at byte %d: got %q", at, got)
			}
		}
	}
}
