package web

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/web/pages"
)

// Public is the Role of a route that needs no signing in.
const Public api.Role = "public"

// anyOtherPath is the pattern of the route that says that there is none.
const anyOtherPath = "GET /api/"

// Route is one thing that the server answers. A Role must be given: a route
// without one is refused to everybody.
type Route struct {
	Pattern string // As for http.ServeMux.
	Role    api.Role
	Handler http.Handler // CallerOf tells it who is asking.
}

// routes is the whole API. s.v1 and s.withQuery take a handler that returns a value to send as
// JSON, and s.stream one that writes its own answer. Work that grows with the fleet or its
// history waits for a turn on a processor: all of it with s.costly, or else inside the handler.
func (s *Server) routes() []Route {
	return []Route{
		{"GET /healthz", Public, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })},
		{"GET /readyz", Public, http.HandlerFunc(s.readyz)},
		{"GET /signin/{code}", Public, s.stream(s.followLink)},
		s.v1("POST /session", Public, s.signIn),
		s.v1("DELETE /session", api.Viewer, s.signOut),
		s.v1("POST /session/link", api.Viewer, s.makeLink),
		s.v1("POST /session/password", api.Viewer, s.atHQ(s.changePassword)),
		s.v1("GET /node", api.Viewer, s.node),

		s.withQuery("GET /catalog", api.Viewer, s.costly(s.showCatalog)),
		s.v1("PUT /catalog", api.Admin, s.atHQ(s.putCatalog)),
		s.v1("POST /catalog/import", api.Admin, s.atHQ(s.importCatalog)),
		{"GET " + api.Prefix + "/catalog/sensors.csv", api.Viewer, s.catalogSheet((*catalog.Catalog).SensorSheet)},
		{"GET " + api.Prefix + "/catalog/layout.csv", api.Viewer, s.catalogSheet((*catalog.Catalog).LayoutSheet)},

		s.v1("POST /rules/check", api.Viewer, s.checkRule),
		s.v1("POST /rules/try", api.Operator, s.tryRule),
		s.withQuery("GET /rules", api.Viewer, s.listRules),
		s.v1("POST /rules", api.Operator, s.atHQ(s.addRule)),
		s.withQuery("GET /rules/history", api.Viewer, s.atHQ(s.costly(s.ruleHistory))),
		s.v1("GET /rules/activity", api.Viewer, s.atHQ(s.ruleActivity)),
		s.v1("GET /rules/{rule}", api.Viewer, s.showRule),
		s.v1("PATCH /rules/{rule}", api.Operator, s.atHQ(s.changeRule)),
		s.withQuery("DELETE /rules/{rule}", api.Operator, s.atHQ(s.removeRule)),
		s.withQuery("POST /rules/{rule}/undo", api.Operator, s.atHQ(s.undoRule)),
		s.withQuery("GET /rules/{rule}/probe", api.Viewer, s.probe),

		{"GET " + api.Prefix + "/alerts", api.Viewer, s.stream(s.listAlerts)},
		s.v1("GET /alerts/{alert}", api.Viewer, s.showAlert),
		s.v1("POST /alerts/ack", api.Operator, s.acknowledge),
		s.v1("POST /alerts/clear", api.Operator, s.clear),
		{"GET " + api.Prefix + "/feed", api.Viewer, s.stream(s.feed)},
		s.v1("GET /shelves", api.Viewer, s.listShelves),
		s.v1("POST /shelves", api.Operator, s.shelve),
		s.v1("DELETE /shelves/{id}", api.Operator, s.unshelve),

		s.withQuery("GET /alerts/{alert}/snapshot", api.Viewer, s.costly(s.showPicture)),
		{"GET " + api.Prefix + "/alerts/{alert}/samples", api.Viewer, s.stream(s.alertSamples)},
		s.withQuery("GET /alerts/{alert}/plot", api.Viewer, s.costly(s.plot)),
		s.withQuery("GET /alerts/{alert}/extremes", api.Viewer, s.costly(s.extremes)),
		s.v1("POST /snapshots", api.Operator, s.takeSnapshot),
		s.v1("GET /snapshots/{snapshot}", api.Viewer, s.costly(s.showSnapshot)),
		{"GET " + api.Prefix + "/snapshots/{snapshot}/samples", api.Viewer, s.stream(s.snapshotSamples)},
		{"GET " + api.Prefix + "/alerts/{alert}/export", api.Viewer, s.stream(s.exportAlert)},
		{"GET " + api.Prefix + "/snapshots/{snapshot}/export", api.Viewer, s.stream(s.exportSnapshot)},
		{"GET " + api.Prefix + "/alerts.csv", api.Viewer, s.stream(s.exportAlerts)},
		s.v1("PATCH /snapshots/{snapshot}/review", api.Operator, s.atHQ(s.reviewSnapshot)),
		s.v1("PATCH /alerts/review", api.Operator, s.atHQ(s.reviewAlerts)),

		s.v1("GET /fleet", api.Viewer, s.fleet),
		s.withQuery("DELETE /machines/{name}", api.Admin, s.retire),
		s.withQuery("GET /turbines/{turbine}/sensors", api.Viewer, s.showReception),
		s.v1("GET /turbines/{turbine}/offsets", api.Viewer, s.listOffsets),
		s.v1("POST /turbines/{turbine}/offsets", api.Admin, s.setOffset),
		s.v1("GET /codes", api.Admin, s.atHQ(s.listCodes)),
		s.v1("POST /codes", api.Admin, s.atHQ(s.addCode)),
		s.v1("DELETE /codes/{id}", api.Admin, s.atHQ(s.revokeCode)),
		s.v1("GET /certificates", api.Admin, s.listCertificates),
		s.v1("POST /certificates", api.Admin, s.atHQ(s.addGatewayCertificate)),
		s.v1("DELETE /certificates/{farm}/{name}", api.Admin, s.atHQ(s.revokeCertificate)),
		{"GET /metrics", api.Viewer, s.metrics()},
		s.v1("POST /faults", api.Admin, s.inject),

		s.v1("GET /users", api.Admin, s.listUsers),
		s.v1("POST /users", api.Admin, s.atHQ(s.addUser)),
		s.v1("PATCH /users/{name}", api.Admin, s.atHQ(s.changeUser)),
		s.v1("DELETE /users/{name}", api.Admin, s.atHQ(s.removeUser)),
		s.v1("GET /tokens", api.Admin, s.listTokens),
		s.v1("POST /tokens", api.Admin, s.atHQ(s.addToken)),
		s.v1("DELETE /tokens/{name}", api.Admin, s.atHQ(s.revokeToken)),
		s.withQuery("GET /audit", api.Admin, s.costly(s.listAudit)),

		s.v1("GET /webhooks", api.Admin, s.atHQ(s.listWebhooks)),
		s.v1("POST /webhooks", api.Admin, s.atHQ(s.addWebhook)),
		s.v1("DELETE /webhooks/{id}", api.Admin, s.atHQ(s.removeWebhook)),
		s.v1("GET /retention", api.Viewer, s.atHQ(s.showRetention)),
		s.v1("PUT /retention", api.Admin, s.atHQ(s.setRetention)),

		{anyOtherPath, Public, s.stream(noRoute)},
	}
}

func (s *Server) mux() http.Handler {
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		mux.Handle(route.Pattern, s.require(route.Role, s.awaitBody(route.Handler)))
	}
	for pattern, handler := range pages.Routes() {
		mux.Handle(pattern, handler)
	}
	return mux
}

// v1 is a route that takes no parameters, and refuses any before it does anything.
func (s *Server) v1(pattern string, role api.Role, h handler) Route {
	return s.withQuery(pattern, role, func(c *call) (any, error) {
		if err := c.params().done(); err != nil {
			return nil, err
		}
		return h(c)
	})
}

// withQuery is a route whose handler reads parameters, and refuses those that it doesn't know.
func (s *Server) withQuery(pattern string, role api.Role, h handler) Route {
	return Route{strings.Replace(pattern, " ", " "+api.Prefix, 1), role, s.json(h)}
}

// atHQ refuses a route at a farm.
func (s *Server) atHQ(h handler) handler {
	return func(c *call) (any, error) {
		if s.hq == nil {
			return nil, s.notHQ()
		}
		return h(c)
	}
}

func (s *Server) notHQ() error {
	return refusal(http.StatusConflict, api.CodeHQOnly, "this is farm %d, and only headquarters does that: use headquarters' address", s.Farm)
}

func noRoute(c *call) error { return notFound("the API has nothing at %s", c.URL.Path) }

// readyz gives no reason, since anyone may ask. The fleet's health has it.
func (s *Server) readyz(w http.ResponseWriter, _ *http.Request) {
	if s.Backend.Ready() != nil {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
