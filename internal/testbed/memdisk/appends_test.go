package memdisk

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// story does the same to a file on any disk, and returns all that it reads, before and after power cuts.
func story(seed uint64, disk vfs.FS, crash func(vfs.CrashCloneCfg) *vfs.MemFS) (seen [][]byte) {
	const name = "log"
	read := func(from vfs.FS) {
		f := must(from.Open(name))
		defer f.Close()
		seen = append(seen, must(io.ReadAll(f)))
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	file, other := must(disk.Create(name, "")), must(disk.OpenReadWrite(name, ""))
	_ = must(disk.OpenDir("")).Sync()
	steps := []func(){
		func() { must(fmt.Fprint(file, rng.Uint64())) },
		func() { must(fmt.Fprint(file, rng.Uint64())) },
		func() { _ = file.Sync() },
		func() { _ = file.SyncData() },
		func() { _ = other.Sync() },
		func() { must(file.WriteAt([]byte("own"), rng.Int64N(100))) },
		func() { must(other.WriteAt([]byte("other"), rng.Int64N(100))) },
		func() { seen = append(seen, fmt.Append(nil, must(file.Stat()).Size())) },
		func() { read(disk) },
		func() { read(crash(vfs.CrashCloneCfg{})) },
		func() { read(crash(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})) },
	}
	for range 50 {
		steps[rng.IntN(len(steps))]()
	}
	_ = file.Close()
	read(disk)
	read(crash(vfs.CrashCloneCfg{}))
	return seen
}

func TestPuttingOffSyncsChangesNothing(t *testing.T) {
	for seed := range uint64(300) {
		plain, quick := vfs.NewCrashableMem(), newAppends(vfs.NewCrashableMem())
		want, got := story(seed, plain, plain.CrashClone), story(seed, quick, quick.crash)
		for i := range want {
			if !bytes.Equal(got[i], want[i]) {
				t.Fatalf("seed %d, reading %d: got %q, want %q", seed, i, got[i], want[i])
			}
		}
	}
}
