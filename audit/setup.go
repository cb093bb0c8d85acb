package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/cluster"
	"github.com/windsnap/windsnap/audit/gateway"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/client"
)

// setUp gives the cluster the story's catalogue and rules, and returns what gateways need.
func (r *run) setUp(ctx context.Context, ballast int) (gateway.Farm, error) {
	farm := gateway.Farm{Edges: r.cluster.Edges, Controllers: r.story.Controllers(r.cluster.FreeAddress)}
	data := filepath.Join(r.cluster.Dir, cluster.Generator, "data")
	authority, err := os.ReadFile(filepath.Join(data, "credentials", "ca.pem"))
	if err != nil {
		return farm, err
	}
	farm.Anonymous = &tls.Config{RootCAs: x509.NewCertPool()}
	farm.Anonymous.RootCAs.AppendCertsFromPEM(authority)
	farm.Certified, err = client.GatewayTLS(data)
	if err != nil {
		return farm, err
	}
	if err := r.addTokens(ctx, &farm); err != nil {
		return farm, fmt.Errorf("add the gateways' tokens: %w", err)
	}
	if err := r.importCatalogue(ctx, ballast, farm.Controllers); err != nil {
		return farm, fmt.Errorf("import the catalogue: %w", err)
	}
	for _, rule := range r.story.Rules() {
		rule.Added = record.Now()
		added, err := r.hq.AddRule(ctx, api.RuleRequest{Name: rule.Name, Text: rule.Text, Confirm: true})
		if err != nil {
			return farm, fmt.Errorf("add the rule %q: %w", rule.Text, err)
		}
		rule.ID = added.ID
		r.record.Rules = append(r.record.Rules, rule)
	}
	return farm, cluster.Persist(ctx, func() error { return r.edgesAreConfigured(ctx) })
}

func (r *run) addTokens(ctx context.Context, farm *gateway.Farm) error {
	token, err := r.hq.AddToken(ctx, api.Token{Name: "audit", Role: "gateway", Farm: 1})
	farm.Token = token.Secret
	if err != nil || !r.story.Twins {
		return err
	}
	token, err = r.hq.AddToken(ctx, api.Token{Name: "twins", Role: "gateway", Farm: 1})
	if err != nil {
		return err
	}
	farm.TwinToken = token.Secret
	_, err = r.hq.ChangeGateway(ctx, api.GatewayRecord{Farm: 1, Name: token.Name, Twin: api.TwinYes})
	return err
}

func (r *run) importCatalogue(ctx context.Context, ballast int, controllers map[int]string) error {
	_, err := r.hq.ImportCatalog(ctx, api.CatalogImport{Sensors: r.story.SensorSheet(ballast), Layout: r.story.LayoutSheet(controllers)})
	if err != nil {
		return err
	}
	catalogue, err := r.hq.Catalog(ctx)
	if err != nil {
		return err
	}
	for _, id := range catalogue.InUse() {
		k := catalogue.Kinds[id]
		r.record.Kinds = append(r.record.Kinds, record.Kind{ID: int(id), Name: k.Name, Component: k.Component, Count: k.Count, OnChange: k.OnChange})
	}
	return nil
}

func (r *run) edgesAreConfigured(ctx context.Context) error {
	hq, err := r.hq.Node(ctx)
	if err != nil {
		return err
	}
	for _, edge := range r.cluster.Edges {
		node, err := edge.API.Node(ctx)
		if err != nil {
			return err
		}
		if node.Config < hq.Config {
			return fmt.Errorf("%s has not got the rules", edge.Name)
		}
	}
	return nil
}
