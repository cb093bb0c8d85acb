//go:build !linux

package launch

import "os/exec"

// startOnCores can't choose cores here, so only its number of threads holds the process back.
func startOnCores(cmd *exec.Cmd, _, _ int) error { return cmd.Start() }
