package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/mail"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	maxWebhooks      = 32
	alertmanagerPath = "/api/v2/alerts"
	testLimit        = 15 * time.Second
	// standardPrefix marks a secret of Standard Webhooks, whose key is the Base64 after it.
	standardPrefix = "whsec_"
)

// webhookOf leaves out all of the address that could be a secret.
func webhookOf(w model.Webhook) api.Webhook {
	out := api.Webhook{ID: w.ID, Format: cmp.Or(w.Format, api.FormatJSON), Events: w.Hears(), From: w.From, To: w.To, Paging: pagingOf(&w)}
	out.Farms, out.Rules = w.Farms, w.Rules
	if w.Severity != 0 {
		out.Severity = w.Severity.String()
	}
	if u, err := url.Parse(w.URL); err == nil {
		out.URL = u.Scheme + "://" + u.Host + "/…"
	}
	return out
}

func (s *Server) listWebhooks(c *serve.Call) (any, error) {
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	hooks := []api.Webhook{}
	for _, w := range s.HQ.Policy().Webhooks {
		hook := webhookOf(w)
		for _, u := range fleet.Undelivered {
			if u.Webhook == w.ID {
				hook.Failing = append(hook.Failing, api.HookFailure{To: u.To, Since: api.Time(u.Since), Reason: u.Reason})
			}
		}
		hooks = append(hooks, hook)
	}
	return hooks, nil
}

func measureWebhooks(m model.Meter, hooks []model.Webhook, undelivered []model.Undelivered) {
	for _, w := range hooks {
		var longest sample.Time
		for _, u := range undelivered {
			if u.Webhook == w.ID {
				longest = max(longest, sample.Now()-u.Since)
			}
		}
		m.Gauge("webhook_failing_seconds", "How long a webhook's messages have not been delivered.", longest.Seconds(), "webhook", w.ID)
	}
}

func (s *Server) addWebhook(c *serve.Call) (any, error) {
	var req api.Webhook
	if err := c.ReadUpTo(16<<10, &req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	hook := model.Webhook{ID: serve.NewID("w")}
	if err := setAddress(&hook, &req); err != nil {
		return nil, err
	}
	if err := cmp.Or(setPaging(&hook, req.Paging), setEvents(&hook, req.Events), setFilter(&hook, req.HookFilter, config), setSecret(&hook, req.Secret)); err != nil {
		return nil, err
	}
	err = s.EditPolicy(c, func(p *model.Policy) error {
		if len(p.Webhooks) >= maxWebhooks {
			return serve.Conflict("there are already %d webhooks: remove one first", maxWebhooks)
		}
		p.Webhooks = append(p.Webhooks, hook)
		return nil
	})
	if err != nil {
		return nil, err
	}
	out := webhookOf(hook)
	s.Audit(c, "added webhook %s to %s", out.ID, out.URL)
	if hook.Format == api.FormatJSON {
		out.Secret = hook.Secret
	}
	return out, nil
}

func setAddress(w *model.Webhook, req *api.Webhook) error {
	w.URL, w.Format = strings.TrimSpace(req.URL), strings.ToLower(req.Format)
	u, err := parseAddress(w.URL)
	if err != nil {
		return err
	}
	if strings.HasPrefix(u.Scheme, "smtp") {
		if typed, err := url.Parse(w.URL); err != nil || typed.String() != u.String() { // A farm's receiver is known by its address.
			w.URL = u.String()
		}
		return setMail(w, req)
	}
	w.Format = cmp.Or(w.Format, api.FormatJSON)
	switch {
	case w.Format == api.FormatMail || req.From != "" || len(req.To) > 0:
		return serve.BadRequest("mail needs a mail server's address, which starts with smtp:// or smtps://")
	case !slices.Contains([]string{api.FormatJSON, api.FormatSlack, api.FormatTeams, api.FormatPagerDuty, api.FormatAlertmanager}, w.Format):
		return serve.BadRequest("%q is not a format: choose from json, slack, teams, mail, pagerduty and alertmanager", req.Format)
	case w.Format == api.FormatAlertmanager && !strings.HasSuffix(u.Path, alertmanagerPath):
		w.URL = u.JoinPath(alertmanagerPath).String()
	}
	return nil
}

func setMail(w *model.Webhook, req *api.Webhook) error {
	w.Format, w.From, w.To = cmp.Or(w.Format, api.FormatMail), req.From, req.To
	switch {
	case w.Format != api.FormatMail:
		return serve.BadRequest("a mail server takes only the format mail")
	case w.From == "" || len(w.To) == 0:
		return serve.BadRequest("mail needs a sender (from) and at least one recipient (to)")
	}
	for _, address := range append([]string{w.From}, w.To...) {
		if _, err := mail.ParseAddress(address); err != nil {
			return serve.BadRequest("%q is not one mail address", address)
		}
	}
	return nil
}

// setEvents gives a program the events that make a work order, and people those that need them.
func setEvents(w *model.Webhook, events []string) error {
	for _, event := range events {
		if !slices.Contains(api.HookEvents(), event) {
			return serve.BadRequest("%q is not an event: choose from %s", event, strings.Join(api.HookEvents(), ", "))
		}
	}
	switch {
	case w.Pages():
		return setPagedEvents(w, events)
	case len(events) > 0:
		w.Events = events
	case w.Format == api.FormatJSON:
		w.Events = []string{api.HookAlertRaised, api.HookSnapshotSaved}
	default:
		w.Events = []string{api.HookAlertRaised, api.HookAlertWithdrawn, api.HookLinkLost, api.HookLinkRestored}
	}
	return nil
}

// setFilter refuses a filter that could never match.
func setFilter(w *model.Webhook, filter api.HookFilter, config *records.Config) error {
	w.Farms, w.Rules, w.Severity = filter.Farms, filter.Rules, alerts.SeverityNamed(strings.ToLower(filter.Severity))
	if filter.Severity != "" && w.Severity == 0 {
		return serve.BadRequest("severity must be one of %s, not %q", strings.Join(alerts.SeverityNames(), ", "), filter.Severity)
	}
	for _, farm := range w.Farms {
		if config.Catalog.Farm(farm) == nil {
			return serve.NotFound("there is no farm %d", farm)
		}
	}
	for _, rule := range w.Rules {
		if serve.RuleIn(config, rule) == nil {
			return serve.NotFound("there is no rule %d", rule)
		}
	}
	return nil
}

func setSecret(w *model.Webhook, secret string) error {
	switch {
	case w.Format == api.FormatPagerDuty:
		if w.Secret = strings.TrimSpace(secret); len(w.Secret) != 32 {
			return serve.BadRequest("PagerDuty needs its integration key, which has 32 characters, as the secret")
		}
		return nil
	case w.Format != api.FormatJSON && secret != "":
		return serve.BadRequest("only the format json is signed with a secret")
	case w.Format != api.FormatJSON:
		return nil
	case secret == "":
		key := make([]byte, 32)
		rand.Read(key)
		secret = standardPrefix + base64.StdEncoding.EncodeToString(key)
	}
	w.Secret = secret
	encoded, standard := strings.CutPrefix(secret, standardPrefix)
	if !standard {
		return nil
	}
	key, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
	if err != nil || len(key) == 0 {
		return serve.BadRequest("a secret that starts with %s goes on in Base64", standardPrefix)
	}
	w.Key = key
	return nil
}

func findWebhook(p *model.Policy, id string) (int, error) {
	if i := slices.IndexFunc(p.Webhooks, func(w model.Webhook) bool { return w.ID == id }); i >= 0 {
		return i, nil
	}
	return 0, serve.NotFound("there is no webhook %q", id)
}

func (s *Server) testWebhook(c *serve.Call) (any, error) {
	policy := s.HQ.Policy()
	i, err := findWebhook(&policy, c.PathValue("id"))
	if err != nil {
		return nil, err
	}
	hook := policy.Webhooks[i]
	s.Audit(c, "tested webhook %s", hook.ID)
	ctx, cancel := context.WithTimeout(c.Context(), testLimit)
	defer cancel()
	if err := s.HQ.TestWebhook(ctx, hook); err != nil {
		return nil, fmt.Errorf("%w: the test message was not accepted: %.500s", model.ErrRefused, err.Error())
	}
	return nil, nil
}

func (s *Server) removeWebhook(c *serve.Call) (any, error) {
	id := c.PathValue("id")
	err := s.EditPolicy(c, func(p *model.Policy) error {
		i, err := findWebhook(p, id)
		if err != nil {
			return err
		}
		p.Webhooks = slices.Delete(p.Webhooks, i, i+1)
		return nil
	})
	if err == nil {
		s.Audit(c, "removed webhook %s", id)
	}
	return nil, err
}
