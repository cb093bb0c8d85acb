package serve

import (
	"context"

	"github.com/windsnap/windsnap/internal/web/model"
)

// Problem says why this machine's answers may be incomplete, or is "".
func (s *Core) Problem() string {
	if err := s.Backend.Ready(); err != nil {
		return err.Error()
	}
	return ""
}

// Current refuses at a machine whose list of who is allowed in may be out of date. At headquarters, so may its alerts be.
func (s *Core) Current(ctx context.Context) error {
	follower, ok := s.Backend.(model.Follower)
	if !ok {
		return nil
	}
	if err := follower.Current(ctx); err != nil {
		return Unavailable("%s; try another machine", err)
	}
	return nil
}
