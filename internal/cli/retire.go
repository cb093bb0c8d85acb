package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
)

// retireWhenReady waits for an edge to hand its samples over.
func (s *Session) retireWhenReady(machine string) error {
	for isFirst := true; ; isFirst = false {
		err := s.Retire(s.Ctx, machine)
		if err == nil || !strings.Contains(err.Error(), api.HandingOver) || !chans.Sleep(s.Ctx, 5*time.Second) {
			return err
		}
		if isFirst {
			fmt.Fprintf(s.cmd.ErrOrStderr(), "%s %s. That takes a minute or two for each GB. Waiting.\n", machine, api.HandingOver)
		}
	}
}
