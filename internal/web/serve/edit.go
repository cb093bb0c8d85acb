package serve

import (
	"errors"
	"time"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Edit has fill make an Edit from the current configuration, and commits it. If
// fill leaves it empty, there is nothing to commit.
func (s *Core) Edit(c *Call, fill func(*records.Config, *model.Edit) error) error {
	return s.retry(c, func() error {
		config, err := s.Config()
		if err != nil {
			return err
		}
		if err := c.saw(func(seen versions) bool { return seen.config == config.Version }); err != nil {
			return err
		}
		e := model.Edit{Base: config.Version}
		if err := fill(config, &e); err != nil || e.Catalog == nil && e.Rules == nil && e.Access == nil {
			return err
		}
		return s.HQ.Edit(c.Context(), e)
	})
}

// retry makes one change at a time, and starts it again if another machine's came first.
func (s *Core) retry(c *Call, change func() error) error {
	leave, err := s.Editing.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	for {
		if err := change(); !errors.Is(err, model.ErrConflict) {
			return err
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-c.Context().Done():
			return Conflict("others kept making changes at the same time: try again")
		}
	}
}
