package web_test

import (
	"encoding/base64"
	"time"

	"github.com/windsnap/windsnap/api"
)

// operation is what docs/openapi.json says of one route, and a call that shows it to be true.
type operation struct {
	id, route, summary string
	where              place
	query              string // The names of its parameters.
	// takes and gives are values of the JSON types. Without gives or media, the answer is 204.
	takes, gives any
	media        string // The types of an answer that is not JSON.
	// path and body make the call. An empty path is the route's own. $NAME is a value that the test knows.
	path, body string
}

// place is where a route is served.
type place string

const (
	anywhere place = ""
	atHQ     place = "Only at headquarters."
	atFarm   place = "Only at a farm."
)

const (
	filters  = "farm turbine rule snapshot severity "
	searches = filters + "since until standing state active acked shelved verdict code component words by_hand linked reason "
	narrows  = "format decimal stream farm turbine kind component only "
)

// operations are called in this order, so some use what earlier ones have made.
var operations = []operation{
	{id: "showNode", route: "GET /node", summary: "Which machine this is, and who you are", gives: api.Node{}},

	{id: "showCatalog", route: "GET /catalog", summary: "The catalogue in force, or the one that a rule ran with", query: "rule rule_version", gives: api.Catalog{}},
	{id: "putCatalog", route: "PUT /catalog", summary: "Replace the catalogue", where: atHQ, takes: api.Catalog{}, gives: api.CatalogChange{}, body: "$catalog"},
	{id: "importCatalog", route: "POST /catalog/import", summary: "Import a site's sheets", where: atHQ, takes: api.CatalogImport{}, gives: api.CatalogChange{}, body: `{"sensors":"$sheet","dry_run":true}`},
	{id: "sensorSheet", route: "GET /catalog/sensors.csv", summary: "The sensor sheet", media: "text/csv"},
	{id: "layoutSheet", route: "GET /catalog/layout.csv", summary: "The layout sheet", media: "text/csv"},

	{id: "checkRule", route: "POST /rules/check", summary: "Say what a rule's text means", takes: api.CheckRequest{}, gives: api.Check{}, body: `{"text":"read gearbox temps | alert if above 95"}`},
	{id: "tryOnVerdicts", route: "POST /rules/{rule}/try", where: atHQ, summary: "Say which of a rule's reviewed alerts another text would keep", takes: api.VerdictsRequest{}, gives: api.VerdictsTried{}, path: "/rules/1/try", body: `{"text":"` + hot + `"}`},
	{id: "rulesWithLimit", route: "POST /rules/limits", where: atHQ, summary: "The texts that some rules would have with another limit", takes: api.LimitRequest{}, gives: []api.NewLimit{}, body: `{"texts":["` + hot + `"],"from":"95","to":"92"}`},
	{id: "tryRule", route: "POST /rules/try", summary: "Say what a rule would have raised on a farm's past", takes: api.TryRequest{}, gives: api.Tried{}, body: `{"text":"` + hot + `"}`},
	{id: "addRule", route: "POST /rules", summary: "Add a rule", where: atHQ, takes: api.RuleRequest{}, gives: api.Rule{}, body: `{"text":"` + hot + `"}`},
	{id: "listRules", route: "GET /rules", summary: "The rules, and what each is watching", query: "removed", gives: []api.Rule{}},
	{id: "showRule", route: "GET /rules/{rule}", summary: "One rule", gives: api.Rule{}, path: "/rules/2"},
	{id: "changeRule", route: "PATCH /rules/{rule}", summary: "Change a rule", where: atHQ, takes: api.RuleRequest{}, gives: api.Rule{}, path: "/rules/2", body: `{"name":"Hot"}`},
	{id: "removeRule", route: "DELETE /rules/{rule}", summary: "Remove a rule", where: atHQ, query: "version", path: "/rules/2"},
	{id: "undoRule", route: "POST /rules/{rule}/undo", summary: "Take back a rule's last change", where: atHQ, query: "version remove name restore", gives: api.RuleChange{}, path: "/rules/2/undo"},
	{id: "applyRules", route: "POST /rules/apply", summary: "Put rules in force by name, with all changes or none", where: atHQ, takes: api.ApplyRequest{}, gives: api.Applied{}, body: `{"rules":[{"name":"Applied","text":"` + hot + `"}],"dry_run":true}`},
	{id: "ruleActivity", route: "GET /rules/activity", summary: "Each rule's alerts of the last week, and those still active", where: atHQ, gives: api.Activity{}},
	{id: "ruleHistory", route: "GET /rules/history", summary: "Who changed which rule", where: atHQ, query: "rule", gives: []api.RuleChange{}},
	{id: "probeRule", route: "GET /rules/{rule}/probe", summary: "The value at each step now", query: "farm turbine", gives: []api.Probe{}, path: "/rules/1/probe?farm=1&turbine=1"},

	{id: "listAlerts", route: "GET /alerts", summary: "Search alerts, newest first", query: searches + "limit page before", gives: api.AlertPage{}},
	{id: "gridReport", route: "GET /grid-report", where: atHQ, summary: "Each turbine's dip and trip in a grid event, as a page or with format=json", query: "at format", path: "/grid-report?format=json&at=2027-01-05T12:00:00Z", gives: api.GridReport{}},
	{id: "countAlerts", route: "GET /alerts/counts", summary: "Count a search's alerts by turbine and by code", query: searches + "limit", gives: api.AlertCounts{}},
	{id: "exportAlerts", route: "GET /alerts.csv", summary: "Every alert of a search, as CSV", query: searches + "format decimal", media: "text/csv"},
	{id: "acknowledge", route: "POST /alerts/ack", summary: "Acknowledge alerts", takes: api.Action{}, gives: api.Done{}, body: `{"alerts":["$alert"],"note":"seen"}`},
	{id: "clear", route: "POST /alerts/clear", summary: "Clear alerts by hand", takes: api.Action{}, gives: api.Done{}, body: `{"snapshot":"s1"}`},
	{id: "reviewAlerts", route: "PATCH /alerts/review", summary: "Give alerts a verdict, note or hold", where: atHQ, takes: api.AlertsReview{}, gives: api.Done{}, body: `{"alerts":["$alert"],"hold":true}`},
	{id: "showAlert", route: "GET /alerts/{alert}", summary: "One alert", gives: api.Alert{}, path: "/alerts/$alert"},
	{id: "alertCatalog", route: "GET /alerts/{alert}/catalog", summary: "The catalogue of an alert's record", gives: api.Catalog{}, path: "/alerts/$alert/catalog"},
	{id: "alertCourse", route: "GET /alerts/{alert}/course", summary: "A slow fault's tested value from its onset to its end, and its linked snapshots", gives: api.Course{}, path: "/alerts/$alert/course"},
	{id: "feed", route: "GET /feed", summary: "Changes to alerts as they happen. Each event's data is a Batch", query: filters + "cursor", media: "text/event-stream"},
	{id: "shelve", route: "POST /shelves", summary: "Shelve alerts", takes: api.Shelf{}, gives: api.Shelf{}, body: `{"farm":1,"turbine":1,"reason":"service","until":"$tomorrow"}`},
	{id: "listShelves", route: "GET /shelves", summary: "The shelves", gives: []api.Shelf{}},
	{id: "unshelve", route: "DELETE /shelves/{id}", summary: "End a shelf", path: "/shelves/$shelve"},

	{id: "showPicture", route: "GET /alerts/{alert}/snapshot", summary: "The status of what one alert needs", query: "revision quick", gives: api.Picture{}, path: "/alerts/$alert/snapshot"},
	{id: "spectra", route: "GET /alerts/{alert}/spectra", summary: "The frequencies in streams", query: "revision from to stream", gives: []api.Spectrum{}, path: "/alerts/$alert/spectra?stream=farm1.turbine1.kind0.sensor2"},
	{id: "median", route: "GET /alerts/{alert}/median", summary: "The median of streams", query: "revision buckets from to stream", gives: api.Series{}, path: "/alerts/$alert/median?stream=farm1.turbine1.kind0.sensor2"},
	{id: "plot", route: "GET /alerts/{alert}/plot", summary: "Streams thinned for drawing", query: "revision buckets from to stream", gives: []api.Series{}, path: "/alerts/$alert/plot?stream=farm1.turbine1.kind0.sensor2"},
	{id: "departures", route: "GET /alerts/{alert}/departures", summary: "The streams in the order in which they left their earlier ranges", query: "revision farm turbine clock_error", gives: api.Departures{}, path: "/alerts/$alert/departures"},
	{id: "extremes", route: "GET /alerts/{alert}/extremes", summary: "The range of each of a turbine's streams", query: "revision farm turbine", gives: []api.Series{}, path: "/alerts/$alert/extremes?farm=1&turbine=1"},
	{id: "alertSamples", route: "GET /alerts/{alert}/samples", summary: "An alert's raw and derived samples", query: narrows + "revision from to", media: downloads, path: "/alerts/$alert/samples?kind=0"},
	{id: "exportAlert", route: "GET /alerts/{alert}/export", summary: "An alert's export", query: narrows + "revision full", media: "application/zip", path: "/alerts/$alert/export?kind=0"},
	{id: "takeSnapshot", route: "POST /snapshots", summary: "Ask for a snapshot by hand, or for more of one", takes: api.SnapshotRequest{}, gives: api.SnapshotOrder{}, body: `{"turbines":[1],"sensors":"power","before_s":60}`},
	{id: "showSnapshot", route: "GET /snapshots/{snapshot}", summary: "The status of all the alerts that share a snapshot", gives: api.Snapshot{}, path: "/snapshots/s1"},
	{id: "snapshotSamples", route: "GET /snapshots/{snapshot}/samples", summary: "A snapshot's raw samples", query: narrows + "from to", media: downloads, path: "/snapshots/s1/samples?kind=0&format=binary"},
	{id: "exportSnapshot", route: "GET /snapshots/{snapshot}/export", summary: "A snapshot's export", query: narrows + "full", media: "application/zip", path: "/snapshots/s1/export?kind=0"},
	{id: "reviewSnapshot", route: "PATCH /snapshots/{snapshot}/review", summary: "Review all of a snapshot's alerts", where: atHQ, takes: api.ReviewRequest{}, gives: api.Review{}, path: "/snapshots/s1/review", body: `{"verdict":"test"}`},

	{id: "openCase", route: "POST /cases", summary: "Open a case", where: atHQ, takes: api.CaseRequest{}, gives: api.Case{}, body: `{"title":"Hot gearbox","add":["$alert"],"follow":true}`},
	{id: "attach", route: "POST /cases/{case}/files", summary: "Attach a file of up to 25 MB to a case", where: atHQ, takes: api.Attachment{}, gives: api.CaseFile{}, path: "/cases/$openCase/files", body: `{"name":"relay.cfg","data":"AA=="}`},
	{id: "listCases", route: "GET /cases", summary: "Search cases, with the last to be changed first", where: atHQ, query: "farm turbine closed words alert limit page", gives: api.CasePage{}},
	{id: "showCase", route: "GET /cases/{case}", summary: "A case, with its alerts and their linked snapshots", where: atHQ, gives: api.CaseDetail{}, path: "/cases/$openCase"},
	{id: "exportCase", route: "GET /cases/{case}/export", summary: "All of a case as one signed zip", where: atHQ, query: "format decimal full days since until", media: "application/zip", path: "/cases/$openCase/export?format=parquet"},
	{id: "fleetCertificate", route: "GET /certificates/fleet", summary: "The public certificate against which signed exports are verified", where: atHQ, gives: api.FleetCertificate{}},
	{id: "caseFile", route: "GET /cases/{case}/files/{name}", summary: "An attached file, as a download", where: atHQ, media: "application/octet-stream", path: "/cases/$openCase/files/relay.cfg"},
	{id: "detach", route: "DELETE /cases/{case}/files/{name}", summary: "Delete an attached file", where: atHQ, path: "/cases/$openCase/files/relay.cfg"},
	{id: "changeCase", route: "PATCH /cases/{case}", summary: "Change a case, or add or remove alerts", where: atHQ, takes: api.CaseRequest{}, gives: api.Case{}, path: "/cases/$openCase", body: `{"hold":false}`},
	{id: "deleteCase", route: "DELETE /cases/{case}", summary: "Delete a case that is not on hold, and its files", where: atHQ, path: "/cases/$openCase"},

	{id: "importTrends", route: "POST /trends", summary: "Add ten-minute values from before windsnap", where: atHQ, takes: api.TrendImport{}, gives: api.TrendsImported{}, body: `{"rows":[{"time":"` + yesterday + `T00:10:00Z","farm":1,"turbine":1,"sensor":"power","mean":1500}]}`},
	{id: "importTrendFile", route: "POST /trends/file", summary: "Add those of a SCADA system's CSV, or say what it has", where: atHQ, takes: api.TrendFileImport{}, gives: api.TrendFileImported{}, body: `{"name":"a.csv","farm":1,"data":"` + base64.StdEncoding.EncodeToString([]byte("time,turbine,power\n"+yesterday+" 00:20,1,900\n")) + `"}`},
	{id: "listTrends", route: "GET /trends", summary: "Sensors' mean, extremes, deviation and count in each step of some time", query: "sensor farm turbine since until step format decimal", gives: api.Trends{}, path: "/trends?sensor=power"},
	{id: "listEvents", route: "GET /events", summary: "Changes of turbines' codes, states and switches, newest first, and the times that may have had others", query: "farm turbine sensor except only code since until limit page format decimal", gives: api.EventLog{}},

	{id: "showHandover", route: "GET /handover", summary: "What is down, active, shelved and not watched", query: "since", gives: api.Handover{}},
	{id: "showFleet", route: "GET /fleet", summary: "Farms, links and machines", gives: api.Fleet{}},
	{id: "setFarmSettings", route: "PUT /farms/{farm}/settings", summary: "Replace the settings that are kept for a farm", where: atHQ, takes: api.SettingsRequest{}, gives: api.FarmSettings{}, path: "/farms/1/settings", body: `{"text":"link_mbps = 2"}`},
	{id: "showFarmSettings", route: "GET /farms/{farm}/settings", summary: "A farm's settings, their history, and what each edge runs", where: atHQ, gives: api.FarmSettings{}, path: "/farms/1/settings"},
	{id: "bundle", route: "GET /farms/{farm}/bundle", summary: "The logs, health, settings and profiles of a farm's edges", query: "edge", media: "application/zip", path: "/farms/1/bundle"},
	{id: "retire", route: "DELETE /machines/{name}", summary: "Retire a machine of the group that is asked", query: "lose_data", path: "/machines/hq2"},
	{id: "showReception", route: "GET /turbines/{turbine}/sensors", summary: "What a turbine's gateways are sending, and what was refused", query: "farm", gives: api.Reception{}, path: "/turbines/1/sensors"},
	{id: "setOffset", route: "POST /turbines/{turbine}/offsets", summary: "Correct a turbine's clock", where: atFarm, takes: api.OffsetRequest{}, gives: []api.Offset{}, path: "/turbines/1/offsets", body: `{"offset_ns":"5000000000"}`},
	{id: "listOffsets", route: "GET /turbines/{turbine}/offsets", summary: "A turbine's clock offsets", where: atFarm, gives: []api.Offset{}, path: "/turbines/1/offsets"},
	{id: "inject", route: "POST /faults", summary: "Inject a fault into an edge whose settings allow it", where: atFarm, takes: api.Fault{}, body: `{"type":"stall_rule","rule":1,"seconds":1}`},
	{id: "addCode", route: "POST /codes", summary: "Make a join code", where: atHQ, takes: api.JoinCode{}, gives: api.JoinCode{}, body: `{"farm":1,"machines":2}`},
	{id: "listCodes", route: "GET /codes", summary: "The join codes", where: atHQ, gives: []api.JoinCode{}},
	{id: "revokeCode", route: "DELETE /codes/{id}", summary: "Revoke a join code", where: atHQ, path: "/codes/$addCode"},
	{id: "addCertificate", route: "POST /certificates", summary: "Sign a gateway's certificate", where: atHQ, takes: api.GatewayRequest{}, gives: api.Certificate{}, body: `{"name":"scada","farm":1,"request":"$request"}`},
	{id: "listCertificates", route: "GET /certificates", summary: "Machines' and gateways' certificates", gives: []api.Certificate{}},
	{id: "browserAuthority", route: "GET /certificates/browser", summary: "The certificate for browsers to trust", where: atHQ, gives: api.BrowserAuthority{}},
	{id: "changeGateway", route: "PATCH /gateways/{farm}/{name}", summary: "Declare a gateway's quality or order, or what its retained values or its aliases are", where: atHQ, takes: api.GatewayRecord{}, gives: api.GatewayRecord{}, path: "/gateways/1/scada", body: `{"quality":"opc-ua"}`},
	{id: "listGateways", route: "GET /gateways", summary: "The gateways, with their settings and credentials", gives: []api.GatewayRecord{}},
	{id: "revokeCertificate", route: "DELETE /certificates/{farm}/{name}", summary: "Revoke a certificate. Farm 0 is headquarters", where: atHQ, path: "/certificates/1/scada"},
	{id: "removeGateway", route: "DELETE /gateways/{farm}/{name}", summary: "Forget a gateway that has no credentials left", where: atHQ, path: "/gateways/1/scada"},

	{id: "addUser", route: "POST /users", summary: "Add a person", where: atHQ, takes: api.User{}, gives: api.User{}, body: `{"name":"ann","role":"viewer","password":"` + password + `"}`},
	{id: "changeUser", route: "PATCH /users/{name}", summary: "Change a person's role or password", where: atHQ, takes: api.User{}, gives: api.User{}, path: "/users/ann", body: `{"role":"operator"}`},
	{id: "listUsers", route: "GET /users", summary: "The people", gives: []api.User{}},
	{id: "signIn", route: "POST /session", summary: "Sign in. The answer sets a cookie, which then stands for a token", takes: api.SignIn{}, gives: api.Caller{}, body: `{"name":"ann","password":"` + password + `"}`},
	{id: "changePassword", route: "POST /session/password", summary: "Change your own password", where: atHQ, takes: api.PasswordChange{}, gives: api.User{}, body: `{"old":"` + password + `","new":"another long password"}`},
	{id: "signOut", route: "DELETE /session", summary: "Sign out"},
	{id: "makeLink", route: "POST /session/link", summary: "Make a path that signs a browser in once. It needs a token", takes: api.SignInLink{}, gives: api.SignInLink{}, body: `{"next":"/fleet"}`},
	{id: "removeUser", route: "DELETE /users/{name}", summary: "Remove a person", where: atHQ, path: "/users/ann"},
	{id: "confirmAccounts", route: "POST /accounts/confirm", summary: "Accept the people and tokens that a restore has brought back", where: atHQ, gives: api.Done{}},
	{id: "setProvider", route: "PUT /provider", summary: "Set up company sign-in", where: atHQ, takes: api.Provider{}, gives: api.Provider{}, body: `{"issuer":"$issuer","client_id":"windsnap","client_secret":"s","grants":[{"group":"it","role":"admin"}]}`},
	{id: "showProvider", route: "GET /provider", summary: "The settings of company sign-in", where: atHQ, gives: api.Provider{}},
	{id: "signInWays", route: "GET /session", summary: "How people can sign in here", gives: api.SignInWays{}},
	{id: "removeProvider", route: "DELETE /provider", summary: "Turn company sign-in off", where: atHQ},
	{id: "addToken", route: "POST /tokens", summary: "Make a token", where: atHQ, takes: api.Token{}, gives: api.Token{}, body: `{"name":"script","role":"viewer"}`},
	{id: "listTokens", route: "GET /tokens", summary: "The tokens, without their secrets", gives: []api.Token{}},
	{id: "revokeToken", route: "DELETE /tokens/{name}", summary: "Revoke a token", where: atHQ, path: "/tokens/script"},
	{id: "listAudit", route: "GET /audit", summary: "Who changed what, newest first", query: "limit page", gives: api.AuditPage{}},

	{id: "addWebhook", route: "POST /webhooks", summary: "Add a webhook", where: atHQ, takes: api.Webhook{}, gives: api.Webhook{}, body: `{"url":"https://hooks.example.com/windsnap"}`},
	{id: "listWebhooks", route: "GET /webhooks", summary: "The webhooks", where: atHQ, gives: []api.Webhook{}},
	{id: "changeWebhook", route: "PATCH /webhooks/{id}", summary: "Change a webhook, and keep what waits for it", where: atHQ, takes: api.WebhookChange{}, gives: api.Webhook{}, path: "/webhooks/$addWebhook", body: `{"name":"work orders"}`},
	{id: "testWebhook", route: "POST /webhooks/{id}/test", summary: "Send a webhook a test message", where: atHQ, path: "/webhooks/$addWebhook/test"},
	{id: "removeWebhook", route: "DELETE /webhooks/{id}", summary: "Remove a webhook", where: atHQ, path: "/webhooks/$addWebhook"},
	{id: "setRetention", route: "PUT /retention", summary: "Set how long snapshots are kept", where: atHQ, takes: api.Retention{}, gives: api.Retention{}, body: `{"days":30}`},
	{id: "setBudget", route: "PUT /budget", summary: "Set how much each farm may send of linked snapshots in a day", where: atHQ, takes: api.Budget{}, gives: api.Budget{}, body: `{"daily_mb":500}`},
	{id: "showBudget", route: "GET /budget", summary: "How much each farm may send of linked snapshots in a day", where: atHQ, gives: api.Budget{}},
	{id: "showRetention", route: "GET /retention", summary: "How long snapshots are kept", where: atHQ, gives: api.Retention{}},

	{id: "addPackage", route: "POST /upgrades/packages", summary: "Add a signed upgrade package", where: atHQ, takes: api.PackageFile{}, gives: api.Package{}, body: `{"data":"AA=="}`},
	{id: "startUpgrade", route: "POST /upgrades", summary: "Send a release to farms, stage by stage", where: atHQ, takes: api.UpgradeRequest{}, gives: api.Upgrades{}, body: `{"release":"0.7.0","stages":[[1]]}`},
	{id: "showUpgrades", route: "GET /upgrades", summary: "The packages, the latest upgrade, and what each farm runs", where: atHQ, gives: api.Upgrades{}},
	{id: "stopUpgrade", route: "POST /upgrades/stop", summary: "Begin no more farms, and have those go back that are half way", where: atHQ, gives: api.Upgrades{}},
	{id: "undoUpgrade", route: "POST /upgrades/back", summary: "Have farms go back to the release that they have kept", where: atHQ, takes: api.UpgradeFarms{}, gives: api.Upgrades{}, body: `{"farms":[1]}`},
	{id: "finishUpgrade", route: "POST /upgrades/final", summary: "Let farms raise their formats, and give up the way back", where: atHQ, takes: api.UpgradeFarms{}, gives: api.Upgrades{}, body: `{"farms":[1]}`},
}

var yesterday = time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)

const downloads = "application/jsonl application/octet-stream text/csv"

// parameter is a query parameter's JSON type and meaning.
type parameter struct{ kind, meaning string }

var parameters = map[string]parameter{
	"acked":        {"boolean", "Someone has acknowledged it."},
	"active":       {"boolean", "It has not cleared."},
	"alert":        {"string", "An alert's id. It may be repeated."},
	"closed":       {"boolean", "The case is closed."},
	"days":         {"integer", "How far trends and other alerts reach around a case's alerts: 30, and at most 366."},
	"buckets":      {"integer", "How many equal parts the span is thinned to: 1,000, and at most 4,096."},
	"before":       {"string", "An alert's id: only those that come after it in the list."},
	"code":         {"string", "For alerts, the number that raised them. For events, a number or the catalogue's word for it, which they are to or from, and which may be repeated."},
	"edge":         {"string", "The name of one edge machine."},
	"except":       {"string", "Sensors to leave out, named as for sensor. It may be repeated."},
	"component":    {"string", "A component's name."},
	"cursor":       {"string", "Resumes after the batch that had it, as the header Last-Event-ID does."},
	"at":           {"string", "An instant."},
	"decimal":      {"string", "point, or comma."},
	"farm":         {"integer", "A farm's number."},
	"format":       {"string", "For samples, jsonl, binary, csv or excel. For an export, csv, excel, parquet or comtrade. For alerts, excel or csv. For trends, json, csv, excel or parquet. For events, json, csv or excel. The first is the default."},
	"full":         {"boolean", "An export also has reviews, notes, and every farm's layout."},
	"clock_error":  {"number", "How far apart the clocks of two kinds or turbines may be, in seconds."},
	"from":         {"number", "The span's start, in seconds from the alert."},
	"kind":         {"string", "A kind's name or id."},
	"limit":        {"integer", "How many to give: 100 by default."},
	"lose_data":    {"boolean", "Go ahead although the machine may have the only copy of some samples."},
	"name":         {"string", "A name for the rule, in place of the one that it had."},
	"only":         {"string", "raw, or derived. For events, codes or switches."},
	"page":         {"string", "The next of an earlier answer."},
	"quick":        {"boolean", "A farm checks only the causes, if there are over 200 other streams."},
	"remove":       {"boolean", "With version, go ahead although that removes the rule."},
	"restore":      {"integer", "Bring back this version, and not the one before the last change."},
	"removed":      {"boolean", "At headquarters, add the removed rules."},
	"revision":     {"integer", "A saved revision. The default is the latest."},
	"rule":         {"integer", "A rule's id."},
	"rule_version": {"integer", "A version of that rule."},
	"severity":     {"string", "The lowest: warn, alert or critical."},
	"reason":       {"string", "Linked snapshots for one reason, in place of alerts: onset, end, oddest or recorded."},
	"linked":       {"boolean", "Linked snapshots, in place of alerts."},
	"by_hand":      {"boolean", "Snapshots by hand, in place of alerts."},
	"shelved":      {"boolean", "A shelf covers it."},
	"since":        {"string", "An instant, a day in UTC, or seconds or milliseconds since 1970."},
	"snapshot":     {"string", "A snapshot's id."},
	"words":        {"string", "Words that must all be in its texts."},
	"verdict":      {"string", "real fault, bad sensor, bad rule, test, or none for those that have no verdict."},
	"standing":     {"string", "provisional, confirmed, withdrawn or unjudged."},
	"state":        {"string", "pending, collecting, partial or complete."},
	"sensor":       {"string", "A sensor's name or tag, or words for several, such as gearbox temps. It may be repeated."},
	"step":         {"string", "The length of a row: 10m by default, or such as 1h, 1d or 1w. One that trends can't have is rounded up."},
	"stream":       {"string", "A stream's name. It may be repeated."},
	"to":           {"number", "The span's end, in seconds from the alert."},
	"turbine":      {"integer", "A turbine's number."},
	"until":        {"string", "An instant, a day in UTC, or seconds or milliseconds since 1970."},
	"version":      {"integer", "Refuse if the rule is no longer at this version."},
}

var (
	severities = []any{"warn", "alert", "critical"}
	states     = []any{api.Pending, api.Collecting, api.Partial, api.Complete}
)

// choices has the fields that are one of a few words.
var choices = map[string][]any{
	"Alert.severity":  append([]any{"none"}, severities...),
	"Alert.timing":    {api.Estimated, api.Unverified, api.Arrival},
	"Timing.timing":   {api.Measured, api.Estimated, api.Unverified, api.Arrival, api.Stepped, api.NotRecorded},
	"Alert.standing":  {api.Provisional, api.Confirmed, api.Withdrawn, api.Unjudged},
	"Alert.state":     states,
	"Check.outcome":   {api.OK, api.Ask, api.Stop},
	"Event.type":      {api.EventRaised, api.EventAssigned, api.EventCleared, api.EventSnapshot, api.EventUpdated, api.EventCurrent},
	"EventGap.reason": {api.GapLeftOut, api.GapUnseen, api.GapBadQuality, api.GapUnsure, api.GapNoRecord},
	"Farm.alerting":   {api.AlertingYes, api.AlertingNo, api.AlertingUnknown},
	"Limit.name":      append([]any{"clear"}, severities...),
	"Machine.state":   {"live", "joining", "down"},
	"Node.role":       {"hq", "edge"},
	"Outage.level":    {api.OutageStopped, api.OutageDoubt, api.OutageWarning},
	"Note.action":     {api.NoteAck, api.NoteClear},
	"Revision.state":  states,
	"Snapshot.state":  states,
}
