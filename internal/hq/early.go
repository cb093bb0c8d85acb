package hq

import (
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// After a failure, a farm sends the ends of its windows without waiting: ahead of the Welcome, or as copies on a spare connection.

// earlyBudget bounds the messages that wait for the Welcome or for other messages, as workBudget does the rest.
const earlyBudget = 32 << 20

// await holds a message back until a channel is closed. Meanwhile it leaves its room to the hello, and to alerts.
func (s *session) await(ready <-chan struct{}, cost int64) error {
	select {
	case <-ready:
		return nil
	default:
	}
	if s.earlyBytes.Add(cost) > earlyBudget {
		return errors.New("the farm sent too much before its welcome, or ahead of other messages")
	}
	defer s.earlyBytes.Add(-cost)
	s.budget.Release(cost)
	select {
	case <-ready:
	case <-s.ctx.Done():
	}
	_ = s.budget.Acquire(context.WithoutCancel(s.ctx), cost) // Only a context makes it fail.
	return context.Cause(s.ctx)
}

// storeCopy takes the alerts and new samples of a message that went to another machine too. Nothing is acknowledged, so
// it may leave out any piece, and does unless that is the first word on its span: it can't tell a copy's place among the farm's messages.
func (s *session) storeCopy(message []byte) error {
	var up records.Up
	if err := records.Unmarshal(message, &up); err != nil {
		return err
	}
	if err := errors.Join(s.storeShelves(up.Shelves), s.storeAlerts(up.Alerts)); err != nil {
		return err
	}
	v := s.hq.view()
	if v == nil || v.farms[s.farm] == nil || restore.HasLostFarm(v.config, s.farm, v.farms[s.farm]) {
		return nil
	}
	for i := range up.Pieces {
		p := &up.Pieces[i]
		heads, err := s.hq.archive.Heads(s.farm, p.Group, p.Span)
		if err != nil {
			return err
		}
		if p.HasGaps() || slices.ContainsFunc(heads, func(h archive.Head) bool { return !h.Span.Clip(p.Span).Empty() }) {
			p.Span.To = p.Span.From // An empty one is not stored.
		}
	}
	return s.storePieces(&up)
}

// awaitLists completes a hello whose lists come apart.
func (s *session) awaitLists() error {
	if !s.hello.ListsFollow {
		return nil
	}
	select {
	case lists := <-s.lists:
		s.hello.Waiting, s.hello.Active = lists.Waiting, lists.Active
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}
