package access

import (
	"maps"
	"strings"
	"sync"
	"time"
)

const maxThrottled = 10_000

// Throttle slows the guessing of passwords. Its tightest limit is on one name from
// one address, so that someone elsewhere can't easily lock an operator out.
// The zero value is ready for use.
type Throttle struct {
	mu   sync.Mutex
	paid map[string]time.Time // When each allowance will be full again.
}

type allowance struct {
	key   string
	burst time.Duration // Tries at once.
	every time.Duration // And then one each.
}

func allowances(name, addr string) []allowance {
	// Folding by upper and then lower case joins the spellings that Find joins.
	name = string(Digest(strings.ToLower(strings.ToUpper(strings.TrimSpace(name)))))
	return []allowance{
		{"both " + name + addr, 5, time.Minute},
		{"addr " + addr, 60, 5 * time.Second},
		{"name " + name, 100, 10 * time.Second},
	}
}

// Try counts a try and returns zero, or returns how long the caller must wait.
// Counting comes before checking, so that tries made at once can't pass the limit.
func (t *Throttle) Try(name, addr string, now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.paid == nil {
		t.paid = map[string]time.Time{}
	}
	if len(t.paid) >= maxThrottled {
		maps.DeleteFunc(t.paid, func(_ string, paid time.Time) bool { return !paid.After(now) })
		if len(t.paid) >= maxThrottled {
			return 5 * time.Second
		}
	}
	all := allowances(name, addr)
	var wait time.Duration
	for _, a := range all {
		if paid := t.paid[a.key]; paid.After(now) {
			wait = max(wait, paid.Sub(now)-(a.burst-1)*a.every)
		}
	}
	if wait > 0 {
		return wait
	}
	for _, a := range all {
		t.paid[a.key] = now.Add(max(0, t.paid[a.key].Sub(now)) + a.every)
	}
	return 0
}

// Forgive takes back a try that turned out to be right.
func (t *Throttle) Forgive(name, addr string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range allowances(name, addr) {
		if paid, ok := t.paid[a.key]; ok {
			t.paid[a.key] = paid.Add(-a.every)
		}
	}
}
