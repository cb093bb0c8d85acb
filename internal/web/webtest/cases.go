package webtest

import (
	"context"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// cases is the Backend's model.CaseKeeper.
type cases struct {
	byID  map[string][]byte
	files [][]byte
}

func (b *Backend) Cases() (all []*model.Case, err error) {
	b.With(func(*State) {
		for id := range b.cases.byID {
			all = append(all, b.cases.get(id))
		}
	})
	return all, nil
}

func (k *cases) get(id string) (c *model.Case) {
	if records.Unmarshal(k.byID[id], &c) != nil {
		return nil
	}
	return c
}

func (b *Backend) Case(id string) (*model.Case, error) {
	if c := read(b, func(*State) *model.Case { return b.cases.get(id) }); c != nil {
		return c, nil
	}
	return nil, model.ErrNotFound
}

func (b *Backend) ChangeCase(_ context.Context, id string, change func(*model.Case) (*model.Case, error)) error {
	return read(b, func(*State) error {
		c, err := change(b.cases.get(id))
		switch {
		case err != nil:
		case c == nil:
			delete(b.cases.byID, id)
		case b.cases.byID == nil:
			b.cases.byID = map[string][]byte{id: records.Marshal(c)}
		default:
			b.cases.byID[id] = records.Marshal(c)
		}
		return err
	})
}

func (b *Backend) StoreFile(_ context.Context, data []byte) (uint64, error) {
	return read(b, func(*State) uint64 {
		b.cases.files = append(b.cases.files, data)
		return uint64(len(b.cases.files))
	}), nil
}

func (b *Backend) ReadFile(_ string, file model.CaseFile) ([]byte, error) {
	return read(b, func(*State) []byte { return b.cases.files[file.Number-1] }), nil
}
