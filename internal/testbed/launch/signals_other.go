//go:build !unix

package launch

import (
	"errors"
	"os"
	"os/exec"
)

func ownGroup(cmd *exec.Cmd) { cmd.Err = errors.New("a local cluster needs Linux or macOS") }

func freeze(*os.Process, bool) error { return errors.ErrUnsupported }
