package launch

import (
	"errors"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// startOnCores starts a process that may run on only some of this one's cores, which are counted round and round.
func startOnCores(cmd *exec.Cmd, first, count int) error {
	// A process inherits the cores of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var ours, its unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return err
	}
	var cores []int
	for core := 0; len(cores) < ours.Count(); core++ {
		if ours.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for i := range count {
		its.Set(cores[(first+i)%len(cores)])
	}
	if err := unix.SchedSetaffinity(0, &its); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &ours))
}

// processorTime reads all that a process has used, to the nanosecond, from the clock that clock_getcpuclockid(3) names.
func processorTime(pid int) (time.Duration, error) {
	const bySchedulersCount = 2
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|bySchedulersCount), &used)
	return time.Duration(used.Nano()), err
}

// awaitFrozen returns when a child has stopped or ended.
func awaitFrozen(pid int) error {
	for {
		if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
