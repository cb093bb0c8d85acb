package web

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) changeWebhook(c *serve.Call) (any, error) {
	var change api.WebhookChange
	if err := c.ReadUpTo(largestWebhook, &change); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	var old, hook model.Webhook
	err = s.EditPolicy(c, func(p *model.Policy) error {
		i, err := findWebhook(p, c.PathValue("id"))
		if err != nil {
			return err
		}
		if old = p.Webhooks[i]; change.Version != 0 && change.Version != old.Edits+1 {
			return serve.Conflict("somebody else has changed this webhook meanwhile: look at it again")
		}
		if hook, err = edited(&old, change); err != nil {
			return err
		}
		if differences(&old, &hook) == nil {
			hook = old
		}
		p.Webhooks[i] = hook
		return cmp.Or(checkFilter(&hook, &old, config), checkDistinct(&hook, p))
	})
	if err != nil {
		return nil, err
	}
	out := webhookOf(hook)
	s.Audit(c, "changed webhook %s to %s: %s", auditName(&hook), out.URL, cmp.Or(strings.Join(differences(&old, &hook), ", "), "nothing"))
	if hook.Format == api.FormatJSON && hook.Secret != old.Secret {
		out.Secret = hook.Secret
	}
	return out, nil
}

// edited checks a webhook with its change as if it were new. What no longer applies to it is dropped, unless the change gives that.
func edited(old *model.Webhook, change api.WebhookChange) (model.Webhook, error) {
	req := webhookOf(*old)
	if change.URL == nil || *change.URL == req.URL {
		change.URL = &old.URL
	}
	req.URL = strings.TrimSpace(*change.URL)
	headers := maps.Clone(old.Headers)
	if protocolOf(req.URL) != protocolOf(old.URL) {
		req.Format, req.From, req.To, req.Topic, headers = "", "", nil, "", nil
	}
	wasFormat := cmp.Or(old.Format, api.FormatJSON)
	req.Format = strings.ToLower(*cmp.Or(change.Format, &req.Format))
	keepsSecret := req.Format == wasFormat && change.Secret == nil
	if keepsSecret && req.Format == api.FormatPagerDuty {
		req.Secret = old.Secret
	}
	if req.Hours = *cmp.Or(change.Hours, &req.Hours); req.Hours == "" {
		req.Zone = ""
	}
	req.Name, req.Topic, req.Secret = *cmp.Or(change.Name, &req.Name), *cmp.Or(change.Topic, &req.Topic), *cmp.Or(change.Secret, &req.Secret)
	req.From, req.To = *cmp.Or(change.From, &req.From), *cmp.Or(change.To, &req.To)
	req.Farms, req.Rules, req.Severity = *cmp.Or(change.Farms, &req.Farms), *cmp.Or(change.Rules, &req.Rules), *cmp.Or(change.Severity, &req.Severity)
	req.IfUnacked, req.Repeat, req.Zone = *cmp.Or(change.IfUnacked, &req.IfUnacked), *cmp.Or(change.Repeat, &req.Repeat), *cmp.Or(change.Zone, &req.Zone)
	pages := old.IsPager() || req.IfUnacked != 0 || req.Repeat != 0 || req.Hours != ""
	req.Events = *cmp.Or(change.Events, new(keptEvents(old, pages)))

	req.Headers = map[string]string{}
	for name, value := range change.Headers {
		if delete(headers, headerName(name)); value != "" {
			req.Headers[name] = value
		}
	}
	maps.Copy(req.Headers, headers)

	isPager := req.Format == api.FormatPagerDuty || req.Format == api.FormatAlertmanager
	if req.Format != wasFormat && (isPager || old.IsPager()) {
		return *old, serve.BadRequest("a pager keeps incidents of its own, so the format can't change to or from one. Add another webhook and remove this: the new one takes over what needs somebody")
	}
	hook, err := checkedWebhook(&req, hqTopic)
	switch isElsewhere := settings.Origin(hook.URL) != settings.Origin(old.URL); {
	case err != nil:
		return hook, err
	case isElsewhere && len(headers) > 0: // Or an edit would be a way to read them.
		return hook, serve.BadRequest("a header's value goes only to the host that it was given for: give %s again, or remove that", strings.Join(slices.Sorted(maps.Keys(headers)), " and "))
	case isElsewhere && hook.Format == api.FormatPagerDuty && change.Secret == nil:
		return hook, serve.BadRequest("the integration key goes only to the host that it was given for: give it again")
	case keepsSecret:
		hook.Secret, hook.Key = old.Secret, old.Key // Release 0.1.0 took any secret, and signed with its own bytes.
	}
	hook.ID, hook.Edits = old.ID, old.Edits+1
	hook.GuardsMail = hook.Format == api.FormatMail && (old.GuardsMail || hook.URL != old.URL)
	hook.KeepLanes(old)
	if pages && change.Events == nil {
		if hook.Unpaged = old.Unpaged; !old.Pages() {
			hook.Unpaged = old.Events
		}
	}
	return hook, nil
}

// keptEvents gives a webhook the events that it had. One that ceases to page goes back to those from before it began.
func keptEvents(old *model.Webhook, pages bool) []string {
	switch {
	case !old.Pages():
		return old.Events
	case !pages && old.Unpaged != nil:
		return old.Unpaged
	}
	return old.Hears()
}

// protocolOf gives "http", "smtp" or "mqtt", with or without TLS.
func protocolOf(address string) string {
	scheme, _, _ := strings.Cut(strings.ToLower(address), "://")
	return strings.TrimSuffix(scheme, "s")
}

// differences names the parts that an edit has changed, and none of their values.
func differences(old, now *model.Webhook) (names []string) {
	parts := func(w *model.Webhook) map[string]any {
		return map[string]any{
			"name": w.Name, "address": w.URL, "format": cmp.Or(w.Format, api.FormatJSON), "events": strings.Join(slices.Sorted(slices.Values(w.Hears())), " "),
			"farms": append([]int{}, w.Farms...), "rules": append([]int{}, w.Rules...), "severity": w.Severity, "paging": pagingOf(w),
			"sender": w.From, "recipients": w.To, "topic": w.Topic, "headers": w.Headers, "secret": w.Secret,
		}
	}
	was, is := parts(old), parts(now)
	for _, name := range slices.Sorted(maps.Keys(is)) {
		if !bytes.Equal(records.Marshal(was[name]), records.Marshal(is[name])) {
			names = append(names, name)
		}
	}
	return names
}
