package program

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAProgramOutlivesAnOutputThatFails(t *testing.T) {
	data := t.TempDir()
	try(t, vfs.Default, data, "0.7.0", "#!/bin/sh\nseq 100000 >&2 && echo 'all written' >&2; exit 3") // That is more than a pipe holds.
	var failure string
	_ = Launcher{Data: data, Self: self, Stderr: fullDisk{}, rest: time.Millisecond, Work: func(_ context.Context, s *Store) error {
		_, failure = s.Failure()
		return errInstalled
	}}.Run(t.Context())
	if !strings.HasSuffix(failure, "(exit status 3): all written") {
		t.Errorf("it ended with %q", failure)
	}
}
