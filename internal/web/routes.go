package web

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web/grid"
	"github.com/windsnap/windsnap/internal/web/pages"
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/signin"
	"github.com/windsnap/windsnap/internal/web/trends"
)

// Route is one thing that the server answers. A Role must be given: a route
// without one is refused to everybody.
type Route struct {
	Pattern string // As for http.ServeMux.
	Role    api.Role
	Handler http.Handler // CallerOf tells it who is asking.
}

// routes is the whole API. s.v1 and s.withQuery take a handler that returns a value to send as
// JSON, and s.Stream one that writes its own answer. Work that grows with the fleet or its
// history waits for a turn on a processor: all of it with s.Costly, or else inside the handler.
func (s *Server) routes() []Route {
	return []Route{
		{"GET /healthz", signin.Public, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })},
		{"GET /readyz", signin.Public, http.HandlerFunc(s.readyz)},
		{"GET /signin/{code}", signin.Public, s.Stream(s.signin.FollowLink)},
		{"GET " + signin.CompanyPath, signin.Public, s.Stream(signin.Onward(s.signin.ToProvider))},
		{"GET " + signin.ReturnPath, signin.Public, s.Stream(signin.Onward(s.signin.FromProvider))},
		s.v1("GET /session", signin.Public, s.signin.SignInWays),
		s.v1("POST /session", signin.Public, s.signin.SignIn),
		s.v1("DELETE /session", api.Viewer, s.signin.SignOut),
		s.v1("POST /session/link", api.Viewer, s.signin.MakeLink),
		s.v1("POST /session/password", api.Viewer, s.atHQ(s.signin.ChangePassword)),
		s.v1("GET /node", api.Viewer, s.node),

		s.withQuery("GET /catalog", api.Viewer, s.Costly(s.rules.ShowCatalog)),
		s.v1("PUT /catalog", api.Admin, s.atHQ(s.rules.PutCatalog)),
		s.v1("POST /catalog/import", api.Admin, s.atHQ(s.rules.ImportCatalog)),
		{"GET " + api.Prefix + "/catalog/sensors.csv", api.Viewer, s.rules.CatalogSheet((*catalog.Catalog).SensorSheet)},
		{"GET " + api.Prefix + "/catalog/layout.csv", api.Viewer, s.rules.CatalogSheet((*catalog.Catalog).LayoutSheet)},

		s.v1("POST /rules/check", api.Viewer, s.rules.CheckRule),
		s.v1("POST /rules/limits", api.Operator, s.atHQ(s.rules.WithLimit)),
		s.v1("POST /rules/try", api.Operator, s.rules.TryRule),
		s.withQuery("GET /rules", api.Viewer, s.rules.ListRules),
		s.v1("POST /rules", api.Operator, s.atHQ(s.rules.AddRule)),
		s.v1("POST /rules/apply", api.Operator, s.atHQ(s.rules.ApplyRules)),
		s.withQuery("GET /rules/history", api.Viewer, s.atHQ(s.Costly(s.rules.RuleHistory))),
		s.v1("GET /rules/activity", api.Viewer, s.atHQ(s.alerts.RuleActivity)),
		s.v1("GET /rules/{rule}", api.Viewer, s.rules.ShowRule),
		s.v1("PATCH /rules/{rule}", api.Operator, s.atHQ(s.rules.ChangeRule)),
		s.withQuery("DELETE /rules/{rule}", api.Operator, s.atHQ(s.rules.RemoveRule)),
		s.withQuery("POST /rules/{rule}/undo", api.Operator, s.atHQ(s.rules.UndoRule)),
		s.v1("POST /rules/{rule}/try", api.Operator, s.atHQ(s.rules.TryOnVerdicts)),
		s.withQuery("GET /rules/{rule}/probe", api.Viewer, s.rules.Probe),

		{"GET " + api.Prefix + "/alerts", api.Viewer, s.Stream(s.alerts.ListAlerts)},
		s.withQuery("GET /alerts/counts", api.Viewer, s.alerts.CountAlerts),
		s.v1("GET /alerts/{alert}", api.Viewer, s.alerts.ShowAlert),
		s.v1("GET /alerts/{alert}/catalog", api.Viewer, s.Costly(s.alerts.ShowCatalog)),
		s.v1("GET /alerts/{alert}/course", api.Viewer, s.alerts.ShowCourse),
		s.v1("POST /alerts/ack", api.Responder, s.alerts.Acknowledge),
		s.v1("POST /alerts/clear", api.Responder, s.alerts.Clear),
		{"GET " + api.Prefix + "/feed", api.Viewer, s.Stream(s.alerts.Feed)},
		s.v1("GET /shelves", api.Viewer, s.alerts.ListShelves),
		s.v1("POST /shelves", api.Responder, s.alerts.Shelve),
		s.v1("DELETE /shelves/{id}", api.Responder, s.alerts.Unshelve),

		s.withQuery("GET /alerts/{alert}/snapshot", api.Viewer, s.Costly(s.samples.ShowPicture)),
		{"GET " + api.Prefix + "/alerts/{alert}/samples", api.Viewer, s.Stream(s.samples.AlertSamples)},
		s.withQuery("GET /alerts/{alert}/plot", api.Viewer, s.Costly(s.samples.Plot)),
		s.withQuery("GET /alerts/{alert}/spectra", api.Viewer, s.Costly(s.samples.Spectra)),
		s.withQuery("GET /alerts/{alert}/median", api.Viewer, s.Costly(s.samples.Median)),
		s.withQuery("GET /alerts/{alert}/extremes", api.Viewer, s.Costly(s.samples.Extremes)),
		s.withQuery("GET /alerts/{alert}/departures", api.Viewer, s.Costly(s.samples.Departures)),
		s.v1("POST /snapshots", api.Responder, s.alerts.TakeSnapshot),
		s.v1("GET /snapshots/{snapshot}", api.Viewer, s.Costly(s.samples.ShowSnapshot)),
		{"GET " + api.Prefix + "/snapshots/{snapshot}/samples", api.Viewer, s.Stream(s.samples.SnapshotSamples)},
		{"GET " + api.Prefix + "/alerts/{alert}/export", api.Viewer, s.Stream(s.samples.ExportAlert)},
		{"GET " + api.Prefix + "/snapshots/{snapshot}/export", api.Viewer, s.Stream(s.samples.ExportSnapshot)},
		{"GET " + api.Prefix + "/alerts.csv", api.Viewer, s.Stream(s.samples.ExportAlerts)},
		{"GET " + api.Prefix + "/grid-report", api.Viewer, s.Stream(grid.Server{Core: s.Core}.Report)},
		s.v1("PATCH /snapshots/{snapshot}/review", api.Responder, s.atHQ(s.alerts.ReviewSnapshot)),
		s.v1("PATCH /alerts/review", api.Responder, s.atHQ(s.alerts.ReviewAlerts)),

		s.withQuery("GET /cases", api.Viewer, s.atHQ(s.Costly(s.cases.List))),
		s.v1("POST /cases", api.Responder, s.atHQ(s.cases.Open)),
		s.v1("GET /cases/{case}", api.Viewer, s.Costly(s.cases.Show)),
		s.v1("PATCH /cases/{case}", api.Responder, s.cases.Change),
		s.v1("DELETE /cases/{case}", api.Operator, s.atHQ(s.cases.Delete)),
		{"POST " + api.Prefix + "/cases/{case}/files", api.Responder, s.Stream(s.cases.Attach)},
		{"GET " + api.Prefix + "/cases/{case}/files/{name}", api.Viewer, s.Stream(s.cases.Download)},
		s.v1("DELETE /cases/{case}/files/{name}", api.Responder, s.atHQ(s.cases.Detach)),
		{"GET " + api.Prefix + "/cases/{case}/export", api.Viewer, s.Stream(s.cases.Export)},
		s.v1("GET /certificates/fleet", api.Viewer, s.atHQ(s.FleetCertificate)),

		{"GET " + api.Prefix + "/trends", api.Viewer, s.Stream(trends.Server{Core: s.Core}.List)},
		s.v1("POST /trends", api.Admin, s.atHQ(trends.Server{Core: s.Core}.Import)),
		{"POST " + api.Prefix + "/trends/file", api.Admin, s.Stream(trends.Server{Core: s.Core}.ImportFile)},
		{"GET " + api.Prefix + "/events", api.Viewer, s.Stream(trends.Server{Core: s.Core}.Events)},

		s.v1("GET /fleet", api.Viewer, s.fleet),
		s.withQuery("GET /handover", api.Viewer, s.handover),
		s.withQuery("DELETE /machines/{name}", api.Admin, s.retire),
		s.withQuery("GET /turbines/{turbine}/sensors", api.Viewer, s.showReception),
		s.v1("GET /turbines/{turbine}/offsets", api.Viewer, s.listOffsets),
		s.v1("POST /turbines/{turbine}/offsets", api.Admin, s.setOffset),
		s.v1("GET /farms/{farm}/settings", api.Admin, s.atHQ(s.showSettings)),
		s.v1("PUT /farms/{farm}/settings", api.Admin, s.atHQ(s.setSettings)),
		{"GET " + api.Prefix + "/farms/{farm}/bundle", api.Admin, s.Stream(s.bundle)},
		s.v1("GET /codes", api.Admin, s.atHQ(s.enrolment.ListCodes)),
		s.v1("POST /codes", api.Admin, s.atHQ(s.enrolment.AddCode)),
		s.v1("DELETE /codes/{id}", api.Admin, s.atHQ(s.enrolment.RevokeCode)),
		s.v1("GET /certificates", api.Admin, s.enrolment.ListCertificates),
		s.v1("GET /certificates/browser", api.Admin, s.atHQ(s.enrolment.BrowserAuthority)),
		s.v1("POST /certificates", api.Admin, s.atHQ(s.enrolment.AddGatewayCertificate)),
		s.v1("DELETE /certificates/{farm}/{name}", api.Admin, s.atHQ(s.enrolment.RevokeCertificate)),
		{"GET /metrics", api.Viewer, s.metrics()},
		{"GET /debug/pprof/{name}", api.Admin, http.HandlerFunc(pprof.Index)},
		{"GET /debug/pprof/profile", api.Admin, http.HandlerFunc(pprof.Profile)},
		{"GET /debug/pprof/trace", api.Admin, http.HandlerFunc(pprof.Trace)},
		s.v1("POST /faults", api.Admin, s.inject),

		s.v1("GET /users", api.Admin, s.signin.ListUsers),
		s.v1("POST /users", api.Admin, s.atHQ(s.signin.AddUser)),
		s.v1("PATCH /users/{name}", api.Admin, s.atHQ(s.signin.ChangeUser)),
		s.v1("DELETE /users/{name}", api.Admin, s.atHQ(s.signin.RemoveUser)),
		s.v1("POST /accounts/confirm", api.Admin, s.atHQ(s.signin.ConfirmAccounts)),
		s.v1("GET /tokens", api.Admin, s.signin.ListTokens),
		s.v1("POST /tokens", api.Admin, s.atHQ(s.signin.AddToken)),
		s.v1("DELETE /tokens/{name}", api.Admin, s.atHQ(s.signin.RevokeToken)),
		s.v1("GET /gateways", api.Admin, s.signin.ListGateways),
		s.v1("PATCH /gateways/{farm}/{name}", api.Admin, s.atHQ(s.signin.ChangeGateway)),
		s.v1("DELETE /gateways/{farm}/{name}", api.Admin, s.atHQ(s.signin.RemoveGateway)),
		s.v1("GET /provider", api.Admin, s.atHQ(s.signin.ShowProvider)),
		s.v1("PUT /provider", api.Admin, s.atHQ(s.signin.SetProvider)),
		s.v1("DELETE /provider", api.Admin, s.atHQ(s.signin.RemoveProvider)),
		s.withQuery("GET /audit", api.Admin, s.Costly(s.ListAudit)),

		s.v1("GET /webhooks", api.Admin, s.atHQ(s.listWebhooks)),
		s.v1("POST /webhooks", api.Admin, s.atHQ(s.addWebhook)),
		s.v1("PATCH /webhooks/{id}", api.Admin, s.atHQ(s.changeWebhook)),
		s.v1("POST /webhooks/{id}/test", api.Admin, s.atHQ(s.testWebhook)),
		s.v1("DELETE /webhooks/{id}", api.Admin, s.atHQ(s.removeWebhook)),
		s.v1("GET /retention", api.Viewer, s.atHQ(s.showRetention)),
		s.v1("PUT /retention", api.Admin, s.atHQ(s.setRetention)),
		s.v1("GET /budget", api.Viewer, s.atHQ(s.showBudget)),
		s.v1("PUT /budget", api.Admin, s.atHQ(s.setBudget)),

		s.v1("GET /upgrades", api.Admin, s.upgrading(nil)),
		s.v1("POST /upgrades", api.Admin, s.upgrading(s.startUpgrade)),
		{"POST " + api.Prefix + "/upgrades/packages", api.Admin, s.Stream(s.addPackage)},
		s.v1("POST /upgrades/stop", api.Admin, s.upgrading(s.stopUpgrade)),
		s.v1("POST /upgrades/back", api.Admin, s.upgrading(s.goBack)),
		s.v1("POST /upgrades/final", api.Admin, s.upgrading(s.makeFinal)),

		{serve.AnyOtherPath, signin.Public, s.Stream(noRoute)},
	}
}

func (s *Server) mux() http.Handler {
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		mux.Handle(route.Pattern, s.signin.Require(route.Role, s.AwaitBody(s.forCaller(route))))
	}
	for pattern, handler := range pages.Routes() {
		mux.Handle(pattern, handler)
	}
	return mux
}

// v1 is a route that takes no parameters, and refuses any before it does anything.
func (s *Server) v1(pattern string, role api.Role, h serve.Handler) Route {
	return s.withQuery(pattern, role, func(c *serve.Call) (any, error) {
		if err := c.Params().Done(); err != nil {
			return nil, err
		}
		return h(c)
	})
}

// withQuery is a route whose handler reads parameters, and refuses those that it doesn't know.
func (s *Server) withQuery(pattern string, role api.Role, h serve.Handler) Route {
	return Route{strings.Replace(pattern, " ", " "+api.Prefix, 1), role, s.JSON(h)}
}

// atHQ refuses a route at a farm.
func (s *Server) atHQ(h serve.Handler) serve.Handler {
	return func(c *serve.Call) (any, error) {
		if s.HQ == nil {
			return nil, s.NotHQ()
		}
		return h(c)
	}
}

func noRoute(c *serve.Call) error { return serve.NotFound("the API has nothing at %s", c.URL.Path) }

// readyz gives no reason, since anyone may ask. The fleet's health has it.
func (s *Server) readyz(w http.ResponseWriter, _ *http.Request) {
	if s.Backend.Ready() != nil {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
