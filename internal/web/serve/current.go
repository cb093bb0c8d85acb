package serve

import (
	"context"
)

// Problem says why this machine's answers may be incomplete, or is "".
func (s *Core) Problem() string {
	if err := s.Backend.Ready(); err != nil {
		return err.Error()
	}
	return ""
}

// Current refuses at a headquarters machine that may be behind. Its alerts may be out of date,
// and so may its list of who is allowed in. An edge goes on, since the farm depends on it.
func (s *Core) Current(ctx context.Context) error {
	if s.HQ == nil {
		return nil
	}
	if err := s.HQ.Current(ctx); err != nil {
		return Unavailable("%s; try another machine", err)
	}
	return nil
}
