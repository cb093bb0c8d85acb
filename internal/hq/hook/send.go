package hook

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
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

// errAddress stands for an error that would quote the address, which may be a secret.
var errAddress = errors.New("the address is not valid")

// send makes one attempt to deliver a message, in the webhook's format.
func (c *Config) send(ctx context.Context, hook model.Webhook, message *post) error {
	var m api.Delivery
	if err := json.Unmarshal(message.Body, &m); err != nil {
		return err
	}
	switch hook.Format {
	case api.FormatMail:
		server, _ := c.mailServers.LoadOrStore(hook.URL, newMailServer())
		return sendMail(ctx, server.(*mailServer), hook, &m, c.lines(&m))
	case api.FormatSlack:
		return c.post(ctx, hook.URL, http.Header{}, slackBody(c.lines(&m), m.Link))
	case api.FormatPagerDuty:
		return c.post(ctx, hook.URL, http.Header{}, pagerDutyBody(hook.Secret, &m, c.lines(&m)))
	case api.FormatAlertmanager:
		return c.post(ctx, hook.URL, http.Header{}, alertmanagerBody(&m, c.lines(&m)))
	case api.FormatTeams:
		return c.post(ctx, hook.URL, http.Header{}, teamsBody(c.lines(&m), m.Link))
	}
	return c.post(ctx, hook.URL, signed(hook, message), message.Body)
}

// signed returns the headers of Standard Webhooks.
func signed(hook model.Webhook, message *post) http.Header {
	key := hook.Key
	if key == nil {
		key = []byte(hook.Secret)
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message.ID + "." + timestamp + "."))
	mac.Write(message.Body)
	return http.Header{
		"Webhook-Id":        {message.ID},
		"Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}
}

func (c *Config) post(ctx context.Context, address string, header http.Header, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, postLimit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return errAddress
	}
	req.Header = header
	req.Header.Set("Content-Type", "application/json")

	// The transport alone follows no redirect, and its errors don't quote the address.
	if user := req.URL.User; user != nil {
		password, _ := user.Password()
		req.SetBasicAuth(user.Username(), password)
	}
	resp, err := c.Transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 2 {
		return nil
	}
	words, _ := io.ReadAll(io.LimitReader(resp.Body, 100)) // The status says enough without them.
	err = fmt.Errorf("it answered with status %d: %q", resp.StatusCode, words)
	if slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, resp.StatusCode) {
		return fmt.Errorf("%w: %w", errContent, err)
	}
	if pause := retryAfter(resp.Header.Get("Retry-After")); pause > 0 {
		return pauseError{err, time.Now().Add(min(max(pause, firstRetry), longestPause))}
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
