package web

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"maps"
	"net/http"
	"net/mail"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/http/httpguts"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	alertmanagerPath = "/api/v2/alerts"
	// standardPrefix marks a secret of Standard Webhooks, whose key is the Base64 after it.
	standardPrefix = "whsec_"
	// hiddenPath ends an address that is listed.
	hiddenPath                                 = "/…"
	longestHookName, longestTopic, mostHeaders = 60, 200, 10
)

// checkedWebhook makes a webhook of a request, but for its id. Its farms and rules are left to checkFilter.
func checkedWebhook(req *api.Webhook, usualTopic string) (w model.Webhook, err error) {
	if err := setAddress(&w, req); err != nil {
		return w, err
	}
	err = cmp.Or(setName(&w, req.Name), setPaging(&w, req.Paging), setEvents(&w, req.Events), setFilter(&w, req.HookFilter),
		setSecret(&w, req.Secret), setHeaders(&w, req.Headers), setTopic(&w, req.Topic, usualTopic))
	return w, err
}

func setName(w *model.Webhook, name string) error {
	w.Name = strings.Join(strings.Fields(name), " ")
	switch {
	case strings.Contains(w.Name, "://"):
		return serve.BadRequest("a webhook's name is shown to everybody, so it can't be an address")
	case w.Name != "" && (strings.Trim(w.Name, ".") == "" || strings.ContainsFunc(w.Name, func(r rune) bool { return !unicode.IsGraphic(r) })):
		return serve.BadRequest("a webhook's name is a few words, such as \"night duty\"")
	}
	return serve.Short("name", w.Name, longestHookName)
}

// setHeaders repeats no value in a refusal, nor a name that may be a value in the wrong place.
func setHeaders(w *model.Webhook, headers map[string]string) error {
	switch {
	case len(headers) == 0:
		return nil
	case w.Format == api.FormatMail || w.Format == api.FormatMQTT:
		return serve.BadRequest("only a web address takes headers")
	case len(headers) > mostHeaders:
		return serve.BadRequest("a webhook has at most %d headers", mostHeaders)
	}
	ours := []string{"Host", "Content-Length", "Transfer-Encoding", "Connection", "Upgrade", "Te", "Trailer", "Expect", "Webhook-Id", "Webhook-Timestamp", "Webhook-Signature"}
	address, _ := url.Parse(w.URL) // It has been checked.
	w.Headers = map[string]string{}
	for _, typed := range slices.Sorted(maps.Keys(headers)) {
		name, value := headerName(typed), strings.TrimSpace(headers[typed])
		switch {
		case !httpguts.ValidHeaderFieldName(name) || len(name) > longestHookName:
			return serve.BadRequest("a header's name is one word with no colon, such as Authorization or X-Api-Key")
		case slices.Contains(ours, name):
			return serve.BadRequest("windsnap sets the header %s itself", name)
		case name == "Authorization" && address.User != nil:
			return serve.BadRequest("give either a user in the address or the header Authorization, and not both")
		case w.Headers[name] != "":
			return serve.BadRequest("the header %s is given twice", name)
		case value == "" || len(value) > notify.LongestHeader || !httpguts.ValidHeaderFieldValue(value):
			return serve.BadRequest("a header needs a value: one line of up to %d bytes", notify.LongestHeader)
		}
		w.Headers[name] = value
	}
	return nil
}

func headerName(typed string) string { return http.CanonicalHeaderKey(strings.TrimSpace(typed)) }

func setTopic(w *model.Webhook, topic, usual string) error {
	topic = strings.TrimRight(strings.TrimSpace(topic), "/")
	switch {
	case w.Format != api.FormatMQTT && topic != "":
		return serve.BadRequest("only a broker's address, which starts with mqtt:// or mqtts://, takes a topic")
	case w.Format != api.FormatMQTT:
		return nil
	case strings.ContainsAny(topic, "+#") || strings.HasPrefix(topic, "$") || strings.ContainsFunc(topic, func(r rune) bool { return !unicode.IsGraphic(r) }):
		return serve.BadRequest("a topic is the start of those that windsnap publishes to, such as %s, with no + or #, and no $ at its start", hqTopic)
	}
	w.Topic = cmp.Or(topic, usual)
	return serve.Short("topic", w.Topic, longestTopic)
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
	isBroker := strings.HasPrefix(u.Scheme, "mqtt")
	if isBroker {
		w.URL, w.Format = u.String(), cmp.Or(w.Format, api.FormatMQTT)
	}
	w.Format = cmp.Or(w.Format, api.FormatJSON)
	switch {
	case w.Format == api.FormatMail || req.From != "" || len(req.To) > 0:
		return serve.BadRequest("mail needs a mail server's address, which starts with smtp:// or smtps://")
	case isBroker != (w.Format == api.FormatMQTT):
		return serve.BadRequest("the format mqtt goes with a broker's address, which starts with mqtt:// or mqtts://")
	case isBroker:
	case strings.HasSuffix(w.URL, hiddenPath):
		return serve.BadRequest("that address is as a list shows it, without its path: give the whole one")
	case !slices.Contains([]string{api.FormatJSON, api.FormatSlack, api.FormatTeams, api.FormatPagerDuty, api.FormatAlertmanager}, w.Format):
		return serve.BadRequest("%q is not a format: choose from json, slack, teams, mail, mqtt, pagerduty and alertmanager", req.Format)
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
	case w.Format == api.FormatMQTT:
		w.Events = api.HookEvents()
	case w.Format == api.FormatJSON:
		w.Events = []string{api.HookAlertRaised, api.HookSnapshotSaved}
	default:
		w.Events = []string{api.HookAlertRaised, api.HookAlertWithdrawn, api.HookLinkLost, api.HookLinkRestored}
	}
	return nil
}

func setFilter(w *model.Webhook, filter api.HookFilter) error {
	w.Farms, w.Rules, w.Severity = filter.Farms, filter.Rules, alerts.SeverityNamed(strings.ToLower(filter.Severity))
	if filter.Severity != "" && w.Severity == 0 {
		return serve.BadRequest("severity must be one of %s, not %q", strings.Join(alerts.SeverityNames(), ", "), filter.Severity)
	}
	return nil
}

// checkFilter refuses a farm or a rule that could never match, unless the webhook had that before.
func checkFilter(w, old *model.Webhook, config *records.Config) error {
	for _, farm := range w.Farms {
		if config.Catalog.Farm(farm) == nil && !slices.Contains(old.Farms, farm) {
			return serve.NotFound("there is no farm %d", farm)
		}
	}
	for _, rule := range w.Rules {
		if serve.RuleIn(config, rule) == nil && !slices.Contains(old.Rules, rule) {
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
