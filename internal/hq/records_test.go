package hq_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/web/model"
)

func TestOnlyTheFirstWriteOfANewRecordCounts(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		for _, value := range []string{"first", "second"} {
			r.check(r.any().Write(r.Context(), model.Record{Key: "mark", Value: []byte(value), New: true}, model.Record{Key: "mark's fellow", Value: []byte(value)}))
		}
		stored, err := r.any().Scan("mark", "mark~", 3)
		r.check(err)
		if len(stored) != 2 || string(stored[0].Value) != "first" || string(stored[1].Value) != "first" {
			r.Errorf("got %+v", stored)
		}
	})
}
