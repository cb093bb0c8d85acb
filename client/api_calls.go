package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/windsnap/windsnap/api"
)

func apiGet[T any](ctx context.Context, a *API, path string, query url.Values) (T, error) {
	return apiCall[T](ctx, a, apiRequest{method: http.MethodGet, path: path, query: query})
}

// apiOnce makes a request that must not be made twice, and apiSafe one that may. A request that sets something is
// safe only if it names what it replaces: the copy that a frozen machine has may be carried out after a later change.
func apiOnce[T any](ctx context.Context, a *API, method, path string, body any) (T, error) {
	return apiCall[T](ctx, a, apiRequest{method: method, path: path, body: body})
}

func apiSafe[T any](ctx context.Context, a *API, method, path string, body any) (T, error) {
	return apiCall[T](ctx, a, apiRequest{method: method, path: path, body: body, repeatable: true})
}

// apiSet is apiEdit of a request that changes nothing the second time, and so may move on to another machine.
func apiSet[T any](ctx context.Context, a *API, method, path string, body any) (T, error) {
	return apiEdit[T](ctx, a, apiRequest{method: method, path: path, body: body, repeatable: true})
}

// apiReview is safe to repeat only if it names the review that it replaces.
func apiReview[T any](ctx context.Context, a *API, path string, body any, checked bool) (T, error) {
	return apiCall[T](ctx, a, apiRequest{method: http.MethodPatch, path: path, body: body, repeatable: checked})
}

// removeAtHQ is remove of something that apiEdit guards.
func (a *API) removeAtHQ(ctx context.Context, path, name string) error {
	_, err := apiEdit[struct{}](ctx, a, apiRequest{method: http.MethodDelete, path: path + url.PathEscape(name)})
	return err
}

func (a *API) remove(ctx context.Context, path, name string) error {
	_, err := apiOnce[struct{}](ctx, a, http.MethodDelete, path+url.PathEscape(name), nil)
	return err
}

// apiQuery takes names and values in turn, and leaves out the values that are zero.
func apiQuery(pairs ...any) url.Values {
	query := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		name := pairs[i].(string)
		switch v := pairs[i+1].(type) {
		case *bool:
			if v != nil {
				query.Set(name, fmt.Sprint(*v))
			}
		case []string:
			query[name] = v
		case []int:
			for _, n := range v {
				query.Add(name, fmt.Sprint(n))
			}
		default:
			if v != 0 && v != "" && v != api.Time(0) {
				query.Set(name, fmt.Sprint(v))
			}
		}
	}
	return query
}

// Node says which machine answers, and who the caller is.
func (a *API) Node(ctx context.Context) (api.Node, error) {
	return apiGet[api.Node](ctx, a, "/node", nil)
}

// SignInLink returns an address that signs a browser in once, as the caller, and
// then opens the page at the path next.
func (a *API) SignInLink(ctx context.Context, next string) (string, error) {
	link, err := apiSafe[api.SignInLink](ctx, a, http.MethodPost, "/session/link", api.SignInLink{Next: next})
	return a.Address() + link.Path, err
}

// Catalog returns the catalogue in force.
func (a *API) Catalog(ctx context.Context) (*api.Catalog, error) {
	return apiGet[*api.Catalog](ctx, a, "/catalog", nil)
}

// SetCatalog replaces the catalogue, and checks every rule against the new one.
func (a *API) SetCatalog(ctx context.Context, c *api.Catalog) (api.CatalogChange, error) {
	return apiSet[api.CatalogChange](ctx, a, http.MethodPut, "/catalog", c)
}

// ImportCatalog makes the next catalogue from a site's spreadsheets.
func (a *API) ImportCatalog(ctx context.Context, files api.CatalogImport) (api.CatalogChange, error) {
	return apiSet[api.CatalogChange](ctx, a, http.MethodPost, "/catalog/import", files)
}

// CheckRule says what a rule's text means. A wrong rule is not an error.
func (a *API) CheckRule(ctx context.Context, req api.CheckRequest) (api.Check, error) {
	return apiSafe[api.Check](ctx, a, http.MethodPost, "/rules/check", req)
}

// TryRule says what a rule would have raised on a farm's past. It asks until it has every turbine.
func (a *API) TryRule(ctx context.Context, req api.TryRequest) (all api.Tried, err error) {
	all.Places = []api.TriedPlace{}
	for next := &req; next != nil; {
		some, err := apiSafe[api.Tried](ctx, a, http.MethodPost, "/rules/try", next)
		if err != nil {
			return all, err
		}
		all.Farm, all.Records, all.Places, next = some.Farm, some.Records, append(all.Places, some.Places...), some.Next
		if all.Trends, all.Caveats = some.Trends, some.Caveats; some.Trends {
			all.Farm = req.Farm
		}
	}
	return all, nil
}

// ApplyRules puts rules in force by name, with all of the changes or none.
func (a *API) ApplyRules(ctx context.Context, req api.ApplyRequest) (api.Applied, error) {
	return apiSet[api.Applied](ctx, a, http.MethodPost, "/rules/apply", req)
}

// AddRule adds a rule. If the same one is in force, it returns that.
func (a *API) AddRule(ctx context.Context, req api.RuleRequest) (api.Rule, error) {
	return apiSet[api.Rule](ctx, a, http.MethodPost, "/rules", req)
}

// Rules lists the rules in force, with their coverage.
func (a *API) Rules(ctx context.Context) ([]api.Rule, error) {
	return apiGet[[]api.Rule](ctx, a, "/rules", nil)
}

// AllRules is Rules, followed at headquarters by those that have been removed.
func (a *API) AllRules(ctx context.Context) ([]api.Rule, error) {
	return apiGet[[]api.Rule](ctx, a, "/rules", apiQuery("removed", new(true)))
}

// Rule returns one rule, with its read-back and coverage.
func (a *API) Rule(ctx context.Context, id int) (api.Rule, error) {
	return apiGet[api.Rule](ctx, a, fmt.Sprint("/rules/", id), nil)
}

// ChangeRule changes the fields that are set.
func (a *API) ChangeRule(ctx context.Context, id int, req api.RuleRequest) (api.Rule, error) {
	return apiSet[api.Rule](ctx, a, http.MethodPatch, fmt.Sprint("/rules/", id), req)
}

// RemoveRule takes a rule out of force. UndoRule brings it back.
func (a *API) RemoveRule(ctx context.Context, id int) error {
	return a.removeAtHQ(ctx, "/rules/", fmt.Sprint(id))
}

// RuleHistory lists the changes of one rule, or with zero of all, oldest first.
func (a *API) RuleHistory(ctx context.Context, id int) ([]api.RuleChange, error) {
	return apiGet[[]api.RuleChange](ctx, a, "/rules/history", apiQuery("rule", id))
}

// UndoRule takes back a rule's last change, and returns the change that does so.
func (a *API) UndoRule(ctx context.Context, id int) (api.RuleChange, error) {
	return apiEdit[api.RuleChange](ctx, a, apiRequest{method: http.MethodPost, path: fmt.Sprint("/rules/", id, "/undo")})
}

// UndoRuleAt is UndoRule, but is refused unless the rule is still at a version. It takes
// the rule out of force only if mayRemove is set.
func (a *API) UndoRuleAt(ctx context.Context, id, version int, mayRemove bool) (api.RuleChange, error) {
	query := apiQuery("version", version, "remove", &mayRemove)
	return apiCall[api.RuleChange](ctx, a, apiRequest{method: http.MethodPost, path: fmt.Sprint("/rules/", id, "/undo"), query: query})
}

// Probe returns the current value at each step of a rule on one turbine.
func (a *API) Probe(ctx context.Context, rule, farm, turbine int) ([]api.Probe, error) {
	return apiGet[[]api.Probe](ctx, a, fmt.Sprint("/rules/", rule, "/probe"), apiQuery("farm", farm, "turbine", turbine))
}

// AlertFilter selects alerts. A field that is zero selects all.
type AlertFilter struct {
	Farm, Turbine, Rule int
	Snapshot            string
	Severity            string // The lowest.
}

func (f AlertFilter) query(more ...any) url.Values {
	return apiQuery(append(more, "farm", f.Farm, "turbine", f.Turbine, "rule", f.Rule, "snapshot", f.Snapshot, "severity", f.Severity)...)
}

// AlertSearch selects alerts by more than a live feed can.
type AlertSearch struct {
	AlertFilter
	Since, Until           api.Time
	State, Standing        string
	Active, Acked, Shelved *bool
	NoVerdict              bool
	Verdict                string
	Code                   *int // The state or alarm code that raised the alert.
	Component              string
	Words                  string // Each is part of the rule's name or message, the sensor's name, the code's word or a note.
	ByHand                 bool   // Snapshots by hand, in place of alerts.
	Linked                 bool   // Linked snapshots, likewise.
	Reason                 string // Those with one reason, likewise.
	Limit                  int    // Zero for all.
}

func (s AlertSearch) search(more ...any) url.Values {
	if s.NoVerdict {
		s.Verdict = "none"
	}
	if s.Code != nil {
		more = append(more, "code", fmt.Sprint(*s.Code))
	}
	more = append(more, "verdict", s.Verdict, "component", s.Component, "words", s.Words)
	if s.ByHand {
		more = append(more, "by_hand", true)
	}
	if s.Linked {
		more = append(more, "linked", true)
	}
	return s.query(append(more, "since", s.Since, "until", s.Until, "reason", s.Reason, "state", s.State, "standing", s.Standing,
		"active", s.Active, "acked", s.Acked, "shelved", s.Shelved)...)
}

// Alerts searches, and returns the newest first.
func (a *API) Alerts(ctx context.Context, s AlertSearch) ([]api.Alert, error) {
	alerts := []api.Alert{}
	for next := ""; ; {
		size := 10_000
		if s.Limit > 0 {
			size = min(size, s.Limit-len(alerts))
		}
		page, err := apiGet[api.AlertPage](ctx, a, "/alerts", s.search("limit", size, "page", next))
		if err != nil {
			return nil, err
		}
		if alerts, next = append(alerts, page.Alerts...), page.Next; next == "" || len(alerts) == s.Limit {
			return alerts, nil
		}
	}
}

// CountAlerts counts a search's alerts by turbine and by code: the newest Limit of them, or 20,000.
func (a *API) CountAlerts(ctx context.Context, s AlertSearch) (api.AlertCounts, error) {
	return apiGet[api.AlertCounts](ctx, a, "/alerts/counts", s.search("limit", s.Limit))
}

// TakeSnapshot asks for a snapshot by hand. It gives a request with no Key one of its own, so that
// moving on to another machine makes no second snapshot. Set Key to be able to repeat the call itself.
func (a *API) TakeSnapshot(ctx context.Context, req api.SnapshotRequest) (api.SnapshotOrder, error) {
	req.Key = cmp.Or(req.Key, rand.Text())
	return apiSafe[api.SnapshotOrder](ctx, a, http.MethodPost, "/snapshots", req)
}

// Alert returns one alert.
func (a *API) Alert(ctx context.Context, id string) (api.Alert, error) {
	return apiGet[api.Alert](ctx, a, "/alerts/"+url.PathEscape(id), nil)
}

// Acknowledge acknowledges alerts, and says how many weren't so already.
func (a *API) Acknowledge(ctx context.Context, action api.Action) (api.Done, error) {
	return a.act(ctx, "/alerts/ack", action, true)
}

// Clear clears alerts by hand, and says how many were still active.
func (a *API) Clear(ctx context.Context, action api.Action) (api.Done, error) {
	return a.act(ctx, "/alerts/clear", action, false)
}

func (a *API) act(ctx context.Context, path string, action api.Action, repeatable bool) (api.Done, error) {
	key := cmp.Or(action.Key, rand.Text())
	action.Key = ""
	return apiCall[api.Done](ctx, a, apiRequest{method: http.MethodPost, path: path, body: action, key: key, repeatable: repeatable})
}

// Shelves lists the shelves that have not expired, or whose end has not reached every farm.
func (a *API) Shelves(ctx context.Context) ([]api.Shelf, error) {
	return apiGet[[]api.Shelf](ctx, a, "/shelves", nil)
}

// Shelve adds a shelf.
func (a *API) Shelve(ctx context.Context, shelf api.Shelf) (api.Shelf, error) {
	return apiOnce[api.Shelf](ctx, a, http.MethodPost, "/shelves", shelf)
}

// Unshelve ends a shelf now.
func (a *API) Unshelve(ctx context.Context, id string) error { return a.remove(ctx, "/shelves/", id) }

// Picture returns the status of one alert's snapshot. Revision zero is the latest.
func (a *API) Picture(ctx context.Context, alert string, revision int) (api.Picture, error) {
	return apiGet[api.Picture](ctx, a, "/alerts/"+url.PathEscape(alert)+"/snapshot", apiQuery("revision", revision))
}

// Snapshot returns the status of a snapshot and all its alerts.
func (a *API) Snapshot(ctx context.Context, id string) (api.Snapshot, error) {
	return apiGet[api.Snapshot](ctx, a, "/snapshots/"+url.PathEscape(id), nil)
}

// ReviewAlerts sets the verdict, note or hold of some alerts.
func (a *API) ReviewAlerts(ctx context.Context, req api.AlertsReview) (api.Done, error) {
	return apiReview[api.Done](ctx, a, "/alerts/review", req, req.Check)
}

// Review sets the verdict, note or hold of all of a snapshot's alerts.
func (a *API) Review(ctx context.Context, snapshot string, req api.ReviewRequest) (api.Review, error) {
	return apiReview[api.Review](ctx, a, "/snapshots/"+url.PathEscape(snapshot)+"/review", req, req.Check)
}

// Fleet returns the health of machines and links.
func (a *API) Fleet(ctx context.Context) (api.Fleet, error) {
	return apiGet[api.Fleet](ctx, a, "/fleet", nil)
}

// Retire removes a machine from this API's group for good.
func (a *API) Retire(ctx context.Context, name string) error {
	return a.remove(ctx, "/machines/", name)
}

// RetireLosingData is Retire, also if the machine may have the only copy of some samples.
func (a *API) RetireLosingData(ctx context.Context, name string) error {
	_, err := apiCall[struct{}](ctx, a, apiRequest{method: http.MethodDelete, path: "/machines/" + url.PathEscape(name), query: url.Values{"lose_data": {"true"}}})
	return err
}

// Reception returns what a turbine's gateways are sending. A farm of zero means the only one.
func (a *API) Reception(ctx context.Context, farm int, turbine string) (api.Reception, error) {
	return apiGet[api.Reception](ctx, a, "/turbines/"+url.PathEscape(turbine)+"/sensors", apiQuery("farm", farm))
}

// Offsets returns the corrections of a turbine's clocks, oldest first. Use the API of the turbine's farm.
func (a *API) Offsets(ctx context.Context, turbine string) ([]api.Offset, error) {
	return apiGet[[]api.Offset](ctx, a, "/turbines/"+url.PathEscape(turbine)+"/offsets", nil)
}

// SetOffset has a farm add an offset to the times that a turbine sends by MQTT or line protocol.
// If its source stays as late as it was, the samples that are kept get it too, back to their clock's last step.
// It is refused if another admin's offset comes between its look at those in force and its own.
func (a *API) SetOffset(ctx context.Context, turbine string, offset time.Duration) ([]api.Offset, error) {
	return a.setOffset(ctx, turbine, api.OffsetRequest{Offset: new(int64(offset))})
}

// SetOffsetFromNow is SetOffset, but moves no sample that is kept.
func (a *API) SetOffsetFromNow(ctx context.Context, turbine string, offset time.Duration) ([]api.Offset, error) {
	return a.setOffset(ctx, turbine, api.OffsetRequest{Offset: new(int64(offset)), FromNow: true})
}

func (a *API) setOffset(ctx context.Context, turbine string, request api.OffsetRequest) ([]api.Offset, error) {
	offsets, err := a.Offsets(ctx, turbine)
	if err != nil {
		return nil, err
	}
	r := apiRequest{
		method: http.MethodPost, path: "/turbines/" + url.PathEscape(turbine) + "/offsets",
		body: request, seen: api.NoOffset, repeatable: true,
	}
	for _, o := range offsets {
		if o.By != "" {
			r.seen = o.Set.String()
		}
	}
	return apiCall[[]api.Offset](ctx, a, r)
}

// Inject starts a fault on the edge that answers, so use an API with one address.
func (a *API) Inject(ctx context.Context, fault api.Fault) error {
	_, err := apiOnce[struct{}](ctx, a, http.MethodPost, "/faults", fault)
	return err
}

// Users lists the people who can sign in.
func (a *API) Users(ctx context.Context) ([]api.User, error) {
	return apiGet[[]api.User](ctx, a, "/users", nil)
}

// AddUser adds a person.
func (a *API) AddUser(ctx context.Context, user api.User) (api.User, error) {
	return apiOnce[api.User](ctx, a, http.MethodPost, "/users", user)
}

// ChangeUser sets the role, the password or both of the person with user.Name.
func (a *API) ChangeUser(ctx context.Context, user api.User) (api.User, error) {
	return apiSet[api.User](ctx, a, http.MethodPatch, "/users/"+url.PathEscape(user.Name), user)
}

// RemoveUser removes a person, and ends their sessions.
func (a *API) RemoveUser(ctx context.Context, name string) error {
	return a.removeAtHQ(ctx, "/users/", name)
}

// Provider returns the settings of company sign-in, without its secret.
func (a *API) Provider(ctx context.Context) (api.Provider, error) {
	return apiGet[api.Provider](ctx, a, "/provider", nil)
}

// ConfirmAccounts makes the people and tokens that a restore has brought back work again.
func (a *API) ConfirmAccounts(ctx context.Context) (api.Done, error) {
	return apiSet[api.Done](ctx, a, http.MethodPost, "/accounts/confirm", nil)
}

// Tokens lists the tokens, without their secrets.
func (a *API) Tokens(ctx context.Context) ([]api.Token, error) {
	return apiGet[[]api.Token](ctx, a, "/tokens", nil)
}

// AddToken makes a token. Only this answer has its Secret.
func (a *API) AddToken(ctx context.Context, token api.Token) (api.Token, error) {
	return apiOnce[api.Token](ctx, a, http.MethodPost, "/tokens", token)
}

// RevokeToken ends a token.
func (a *API) RevokeToken(ctx context.Context, name string) error {
	return a.removeAtHQ(ctx, "/tokens/", name)
}

// Audit returns part of this group's audit log. The first page is "".
func (a *API) Audit(ctx context.Context, limit int, page string) (api.AuditPage, error) {
	return apiGet[api.AuditPage](ctx, a, "/audit", apiQuery("limit", limit, "page", page))
}

// Webhooks lists the webhooks.
func (a *API) Webhooks(ctx context.Context) ([]api.Webhook, error) {
	return apiGet[[]api.Webhook](ctx, a, "/webhooks", nil)
}

// AddWebhook adds a webhook. Only this answer has its Secret.
func (a *API) AddWebhook(ctx context.Context, hook api.Webhook) (api.Webhook, error) {
	return apiOnce[api.Webhook](ctx, a, http.MethodPost, "/webhooks", hook)
}

// ChangeWebhook edits a webhook, by its id or name. The answer has its Secret only if that is new.
func (a *API) ChangeWebhook(ctx context.Context, id string, change api.WebhookChange) (api.Webhook, error) {
	return apiOnce[api.Webhook](ctx, a, http.MethodPatch, "/webhooks/"+url.PathEscape(id), change)
}

// TestWebhook sends a webhook a test message, and returns why it was not accepted.
func (a *API) TestWebhook(ctx context.Context, id string) error {
	_, err := apiOnce[struct{}](ctx, a, http.MethodPost, "/webhooks/"+url.PathEscape(id)+"/test", nil)
	return err
}

// RemoveWebhook removes a webhook.
func (a *API) RemoveWebhook(ctx context.Context, id string) error {
	return a.remove(ctx, "/webhooks/", id)
}

// Retention says how long snapshots are kept.
func (a *API) Retention(ctx context.Context) (api.Retention, error) {
	return apiGet[api.Retention](ctx, a, "/retention", nil)
}

// SetRetention sets how long snapshots are kept.
func (a *API) SetRetention(ctx context.Context, r api.Retention) (api.Retention, error) {
	return apiSet[api.Retention](ctx, a, http.MethodPut, "/retention", r)
}
