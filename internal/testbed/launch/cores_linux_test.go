package launch

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestEdgesShareCoresOnlyOnceAllAreDealt(t *testing.T) {
	var dealt []unix.CPUSet
	for _, first := range []int{0, runtime.NumCPU(), 1} {
		cmd := exec.Command("cat")
		stdin := must.Get(cmd.StdinPipe())
		if err := startOnCores(cmd, first, 1); err != nil {
			t.Fatal(err)
		}
		var its unix.CPUSet
		if err := unix.SchedGetaffinity(cmd.Process.Pid, &its); err != nil || its.Count() != 1 {
			t.Errorf("it may run on %d cores (%v)", its.Count(), err)
		}
		dealt = append(dealt, its)
		stdin.Close()
		_ = cmd.Wait()
	}
	if dealt[0] != dealt[1] || runtime.NumCPU() > 1 && dealt[0] == dealt[2] {
		t.Errorf("the first, the one after the last and the second got the cores %v", dealt)
	}
}

func TestAFrozenProcessHasStoppedOnceItIsAwaited(t *testing.T) {
	cmd := exec.Command("yes")
	must.Do(cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	for range 20 {
		must.Do(freeze(cmd.Process, true))
		must.Do(awaitFrozen(cmd.Process.Pid))
		if stat := must.Get(must.Get(procfs.NewProc(cmd.Process.Pid)).Stat()); stat.State != "T" {
			t.Fatalf("its state is %s", stat.State)
		}
		must.Do(freeze(cmd.Process, false))
	}
}
