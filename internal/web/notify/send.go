// Package notify words messages about alerts, and makes one attempt to give each to a webhook, a mail server, a pager or a broker.
// It also keeps the turbines' states at a broker.
package notify

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	postLimit = 10 * time.Second
	// The pause after a failure doubles from FirstRetry to LastRetry.
	FirstRetry, LastRetry = time.Second, 5 * time.Minute
	// Listed is how many alerts a message spells out.
	Listed = 20
	// LongestHeader is in bytes, for a value of a webhook's own.
	LongestHeader = 4096
)

// Sender is one machine's.
type Sender struct {
	farmName    func(farm int) string
	transport   http.RoundTripper
	mailServers sync.Map // By address.
	brokers     sync.Map // The connections over which it shows states, by brokerKey.
}

// NewSender uses the real network if the transport is nil.
func NewSender(farmName func(farm int) string, transport http.RoundTripper) *Sender {
	if transport == nil {
		transport = &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	}
	return &Sender{farmName: farmName, transport: transport}
}

// errAddress stands for an error that would quote the address, which may be a secret.
var errAddress = errors.New("the address is not valid")

// Send makes one attempt to deliver the JSON of an api.Delivery, in the webhook's format.
func (s *Sender) Send(ctx context.Context, hook model.Webhook, body []byte) error {
	var m api.Delivery
	if err := json.Unmarshal(body, &m); err != nil {
		return err
	}
	switch hook.Format {
	case api.FormatMail:
		server, _ := s.mailServers.LoadOrStore(hook.URL, newMailServer())
		return mailError(sendMail(ctx, server.(*mailServer), hook, &m, s.lines(&m)))
	case api.FormatMQTT:
		return s.publishEvent(ctx, hook, m.Event, body)
	case api.FormatSlack:
		return s.post(ctx, hook, http.Header{}, slackBody(s.lines(&m), m.Link))
	case api.FormatPagerDuty:
		return s.post(ctx, hook, http.Header{}, pagerDutyBody(hook.Secret, &m, s.lines(&m)))
	case api.FormatAlertmanager:
		return s.post(ctx, hook, http.Header{}, alertmanagerBody(&m, s.lines(&m)))
	case api.FormatTeams:
		return s.post(ctx, hook, http.Header{}, teamsBody(s.lines(&m), m.Link))
	}
	return s.post(ctx, hook, signed(hook, m.ID, body), body)
}

// signed returns the headers of Standard Webhooks.
func signed(hook model.Webhook, id string, body []byte) http.Header {
	key := hook.Key
	if key == nil {
		key = []byte(hook.Secret)
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	return http.Header{
		"Webhook-Id":        {id},
		"Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}
}

func (s *Sender) post(ctx context.Context, hook model.Webhook, header http.Header, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, postLimit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err != nil {
		return errAddress
	}
	req.Header = header
	req.Header.Set("Content-Type", "application/json")
	for name, value := range hook.Headers {
		req.Header.Set(name, value)
	}

	// The transport alone follows no redirect, and its errors don't quote the address.
	if user := req.URL.User; user != nil {
		password, _ := user.Password()
		req.SetBasicAuth(user.Username(), password)
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return withoutSecrets(transportError(err), hook)
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 2 {
		return nil
	}
	words, _ := io.ReadAll(io.LimitReader(resp.Body, 4*LongestHeader)) // The status says enough without them.
	err = withoutSecrets(answerError{fmt.Errorf("it answered with status %d", resp.StatusCode), string(words)}, hook)
	if slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, resp.StatusCode) {
		return fmt.Errorf("%w: %w", ErrContent, err)
	}
	if pause := retryAfter(resp.Header.Get("Retry-After")); pause > 0 {
		return PauseError{err, time.Now().Add(min(max(pause, FirstRetry), longestPause))}
	}
	return err
}

// longestPause bounds what a receiver can ask for.
const longestPause = time.Hour

// retryAfter reads that header's seconds or date. It is zero for anything else.
func retryAfter(text string) time.Duration {
	if at, err := http.ParseTime(text); err == nil {
		return time.Until(at)
	}
	seconds, _ := strconv.ParseUint(text, 10, 31)
	return time.Duration(seconds) * time.Second
}
