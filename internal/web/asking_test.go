package web_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

type slowToStore struct{ *webtest.Backend }

func (b slowToStore) TakeSnapshot(ctx context.Context, asked records.Alert) error {
	time.Sleep(20 * time.Millisecond)
	return b.Backend.TakeSnapshot(ctx, asked)
}

func TestRequestsThatComeTogetherKeepToTheLimit(t *testing.T) {
	b := webtest.NewBackend(catalog.Reference(1, 2))
	site := webtest.Serve(t, b, web.Options{Backend: slowToStore{b}})
	var asking sync.WaitGroup
	for range 60 {
		asking.Go(func() { asAdmin(t, site, "POST", "/snapshots", `{"farm":1}`) })
	}
	asking.Wait()
	equal(t, "snapshots by hand", len(must.Get(site.Alerts(t.Context(), client.AlertSearch{ByHand: true}))), 20)
}

func TestWindsnapsOwnRequestsLeavePeopleTheirs(t *testing.T) {
	b, site := headquarters(t)
	for number := range uint64(24) {
		asked := records.ByHand{Number: number + 1, By: "windsnap"}
		b.Put(model.Alert{Alert: asked.Alert(1, 1, sample.Now(), sample.Now())})
	}
	equal(t, "the status", asAdmin(t, site, "POST", "/snapshots", `{"farm":1,"sensors":"power"}`).status, 200)
}

func TestMoreOfASnapshotAfterAnImportThatAddsAndDrops(t *testing.T) {
	before, after := catalog.Reference(1, 1), catalog.Reference(2, 2)
	b := webtest.NewBackend(before)
	site, ctx := webtest.Serve(t, b, web.Options{}), t.Context()
	first := must.Get(site.TakeSnapshot(ctx, api.SnapshotRequest{Farm: 1, Turbines: []int{1}})).Alert.Snapshot
	after.Version = before.Version + 1
	for i := range after.Models {
		after.Models[i].Kinds = slices.Clone(after.Models[i].Kinds[1:])
	}
	must.Do(b.Edit(ctx, model.Edit{Base: b.Config().Version, Catalog: after}))

	equal(t, "the farm", must.Get(site.TakeSnapshot(ctx, api.SnapshotRequest{MoreOf: first, Farm: 2})).Alert.Farm, 2)
	refused(t, errOf(site.TakeSnapshot(ctx, api.SnapshotRequest{MoreOf: first, Turbines: []int{2}})), api.CodeConflict, "newer than the earlier snapshot")
	refused(t, errOf(site.TakeSnapshot(ctx, api.SnapshotRequest{MoreOf: first, Turbines: []int{3}})), api.CodeNotFound, "no turbine 3")
}
