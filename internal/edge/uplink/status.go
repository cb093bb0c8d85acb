package uplink

import (
	"context"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	statusEvery = time.Second
	healthEvery = 10 // Statuses.
	// healthAgain follows a change in what the farm hears, since rules wait a little for data before they go without.
	healthAgain = 3
	// owedAfter is well over the time in which headquarters acknowledges an alert on a sound link.
	owedAfter = 5 * sample.Second
	// A status of more than fewRules, as after a failure, goes behind the ends of windows.
	fewRules = 32
)

// sendStatus does the session's work of each second: the farm's status, and the end
// of the cuts that have been shipped.
func (s *session) sendStatus(ctx context.Context) error {
	ticker := time.NewTicker(statusEvery)
	defer ticker.Stop()
	told, toldConfig, toldHearing, healthDue := map[int]records.RuleStatus{}, 0, 0, 1
	began, toldBehind, toldHealthAt := sample.Now(), false, 0
	for count := 0; ; count++ {
		var status records.Status
		s.Farm.Read(func(state *state.State) { status.Config = state.ConfigVersion() })
		hearing, isBehind := s.Farm.Hearing(), s.Farm.IsFarBehind()
		if count == healthDue && count < toldHealthAt+healthEvery+healthAgain && s.endsOnASlowLink() {
			healthDue++
		}
		if count == healthDue || status.Config != toldConfig || hearing != toldHearing || isBehind != toldBehind {
			switch {
			case hearing != toldHearing:
				healthDue = count + healthAgain
			case count == healthDue:
				healthDue = count + healthEvery
			}
			inspectCtx, cancel := context.WithTimeout(ctx, statusEvery)
			health, rules := s.Farm.Inspect(inspectCtx)
			cancel()
			toldHealthAt = count
			status.Health, toldConfig, toldHearing, toldBehind = &health, status.Config, hearing, isBehind
			for _, rule := range rules {
				if !reflect.DeepEqual(told[rule.Rule], rule) {
					told[rule.Rule], status.Rules = rule, append(status.Rules, rule)
				}
			}
		}
		status.At = sample.Now()
		unsealed, awaitSettling := map[string]bool{}, map[string]bool(nil)
		s.Farm.Read(func(state *state.State) {
			status.Owes = owes(state, max(began, status.At-owedAfter))
			awaitSettling = state.AwaitSettling()
			for id := range state.Unsealed {
				unsealed[state.Alerts[id].Snapshot] = true
			}
		})
		class := satlink.Tail
		if len(status.Rules) > fewRules {
			class = satlink.Bulk
		}
		if err := s.conn.Send(records.Pack(records.Up{Status: &status}), class, 0); err != nil {
			return err
		}
		if err := s.settle(status.At, unsealed, awaitSettling, count%60 == 59); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
}

func (s *session) isDeposed() bool {
	leader := s.Farm.Leader()
	return leader != "" && leader != s.Self
}

// endsOnASlowLink reports whether a window's last pieces would wait for the farm's health, which is as large as they are.
func (s *session) endsOnASlowLink() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := sample.Now()
	isEnding := func(j *job) bool { return !j.ByHand && now-near < j.Span.To && j.Span.To < now+sample.Second }
	return s.scheduler != nil && s.scheduler.linkBits < slowBits && slices.ContainsFunc(s.scheduler.jobs, isEnding)
}

// owes reports whether headquarters has yet to acknowledge an alert that was raised before some time.
func owes(farm *state.State, before sample.Time) bool {
	for id := range farm.Unsent {
		if alert := farm.Alerts[id]; !alert.AtHQ && alert.ByHand == nil && alert.Raised < before {
			return true
		}
	}
	return false
}

func (s *session) settle(now sample.Time, unsealed, awaitSettling map[string]bool, tidy bool) error {
	var stillWanted sample.Spans
	if tidy {
		cuts, _ := s.cuts()
		stillWanted = wanted(cuts, now-remembered)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.welcomedAt == 0 {
		return nil
	}
	queued := s.conn.Queued(satlink.Bulk, math.MaxInt64)
	crossing := queued < s.queued
	if s.queued = queued; !crossing && s.awaited.losesPatience() {
		return errStuck
	}
	if tidy {
		s.scheduler.forget(stillWanted)
	}
	if !s.isReopened {
		return nil
	}
	s.scheduler.awaitSettling = awaitSettling
	if s.learnt.Settled = s.scheduler.settle(now, unsealed); len(s.learnt.Settled) > 0 {
		chans.Signal(s.learn)
	}
	return nil
}
