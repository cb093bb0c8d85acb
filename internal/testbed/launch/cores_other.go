//go:build !linux

package launch

import (
	"errors"
	"os/exec"
	"time"
)

// startOnCores can't choose cores here, so only its number of threads holds the process back.
func startOnCores(cmd *exec.Cmd, _, _ int) error { return cmd.Start() }

func processorTime(int) (time.Duration, error) {
	return 0, errors.New("rationing processor time needs Linux")
}

// awaitFrozen can't wait here without taking the child's status.
func awaitFrozen(int) error { return nil }
