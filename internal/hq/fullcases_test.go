package hq_test

import (
	"errors"
	"testing"

	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAFullHeadquartersRefusesFilesAndLetsACaseGo(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		files := []model.CaseFile{r.upload([]byte("photo"))}
		r.check(r.putCase(&model.Case{ID: "c1", Farm: 1, Hold: true, Files: files}))
		r.any().disk.SetFree(400 << 20) // That is enough only for records.
		if _, err := r.any().StoreFile(r.Context(), []byte("another")); !errors.Is(err, model.ErrRefused) {
			r.Errorf("a file, while samples are refused: %v", err)
		}
		r.any().disk.SetFree(100 << 20)
		r.check(r.putCase(&model.Case{ID: "c1", Farm: 1, Files: files}))
		r.check(r.any().ChangeCase(r.Context(), "c1", func(*model.Case) (*model.Case, error) { return nil, nil }))
	})
}
