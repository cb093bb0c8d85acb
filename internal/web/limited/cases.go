package limited

import (
	"context"

	"github.com/windsnap/windsnap/internal/web/model"
)

func (h headquarters) Cases() ([]*model.Case, error) {
	all, err := h.hq.Cases()
	return only(all, func(c *model.Case) bool { return h.farms.Has(c.Farm) }), err
}

func (h headquarters) Case(id string) (*model.Case, error) {
	c, err := h.hq.Case(id)
	if err == nil && !h.farms.Has(c.Farm) {
		return nil, model.ErrNotFound
	}
	return c, err
}

func (h headquarters) ChangeCase(ctx context.Context, id string, change func(*model.Case) (*model.Case, error)) error {
	return h.hq.ChangeCase(ctx, id, func(c *model.Case) (*model.Case, error) {
		if c != nil && !h.farms.Has(c.Farm) {
			return nil, model.ErrNotFound
		}
		c, err := change(c)
		if err == nil && c != nil {
			err = h.find(c.Farm)
		}
		return c, err
	})
}

func (h headquarters) StoreFile(ctx context.Context, data []byte) (uint64, error) {
	return h.hq.StoreFile(ctx, data)
}

func (h headquarters) ReadFile(id string, file model.CaseFile) ([]byte, error) {
	if _, err := h.Case(id); err != nil {
		return nil, err
	}
	return h.hq.ReadFile(id, file)
}
