package watch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// Webhooks receives at the path /RULE, and refuses one attempt in ten. It is safe for concurrent use.
type Webhooks struct {
	Secret string

	mu         sync.Mutex
	deliveries []record.Delivery
}

func (w *Webhooks) ServeHTTP(answer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	var message api.Delivery
	if err != nil || json.Unmarshal(body, &message) != nil {
		answer.WriteHeader(http.StatusInternalServerError)
		return
	}
	signature := hmac.New(sha256.New, []byte(w.Secret))
	fmt.Fprintf(signature, "%s.%s.%s", message.ID, request.Header.Get("Webhook-Timestamp"), body)
	d := record.Delivery{
		ID: message.ID, Event: message.Event, Count: message.Count, Digest: fmt.Sprintf("%x", sha256.Sum256(body)),
		Signed:   request.Header.Get("Webhook-Signature") == "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)),
		Accepted: rand.IntN(10) > 0,
	}
	d.Rule, _ = strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/")) // Any other path is no rule's.
	for _, a := range message.Alerts {
		d.Alerts = append(d.Alerts, a.ID)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	d.At = record.Now()
	w.deliveries = append(w.deliveries, d)
	if !d.Accepted {
		answer.WriteHeader(http.StatusInternalServerError)
	}
}

// Deliveries returns the attempts so far, in order of arrival.
func (w *Webhooks) Deliveries() []record.Delivery {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.deliveries)
}
