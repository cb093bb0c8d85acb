package webtest

import (
	"context"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// upgrader shows one upgrade under way, and agrees to every change.
type upgrader struct{}

// Upgrader implements model.HasUpgrader.
func (*Backend) Upgrader() model.Upgrader { return upgrader{} }

func (u upgrader) Show() (api.Upgrades, error) {
	p, err := u.AddPackage(context.Background(), nil)
	edge := api.EdgeProgram{Name: "edge1", Release: p.Release, Kept: "0.6.0", OnTrial: true, Processor: p.Processor, Keys: []string{p.Key}}
	return api.Upgrades{
		Packages: []api.Package{p},
		Latest:   &api.Upgrade{Release: p.Release, State: api.UpgradeRunning, Stages: [][]int{{1}}, Stage: 1, Started: p.Added, By: "ann"},
		Farms:    []api.FarmUpgrade{{Farm: 1, State: api.FarmSwitching, Releases: []string{p.Release}, Kept: edge.Kept, Edges: []api.EdgeProgram{edge}}},
	}, err
}

func (upgrader) AddPackage(_ context.Context, file []byte) (api.Package, error) {
	return api.Package{Release: "0.7.0", Processor: "linux/amd64", Bytes: int64(len(file)), Key: "ed25519:key", Added: api.Time(sample.Now())}, nil
}

func (upgrader) Start(context.Context, api.UpgradeRequest, string) error        { return nil }
func (upgrader) Stop(context.Context, string) (string, error)                   { return "0.7.0", nil }
func (upgrader) GoBack(_ context.Context, farms []int, _ string) ([]int, error) { return farms, nil }
func (upgrader) MakeFinal(_ context.Context, farms []int) ([]int, error)        { return farms, nil }
