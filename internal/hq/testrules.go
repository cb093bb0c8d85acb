package hq

import (
	"context"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// testLife is longer than "windsnap doctor --test-alert" waits for its alert and that one's record.
const testLife = 6 * sample.Minute

// removeOldTests removes the test rules that nobody has, as after a lost connection.
func (h *HQ) removeOldTests(ctx context.Context) error {
	config, now := h.Config(), sample.Now()
	if config == nil {
		return errCatchingUp
	}
	e := model.Edit{Base: config.Version}
	for _, rule := range config.Rules {
		if !rule.Test {
			continue
		}
		added, err := index.Get[model.RuleChange](h.archive, index.Rules.Key(uint64(rule.ID), 1))
		if err != nil {
			return err
		}
		if added.Value == nil || now-added.Value.At > testLife {
			rule.Version++
			e.Rules = append(e.Rules, model.RuleChange{Rule: rule, What: model.RuleRemoved, By: "headquarters", At: now})
		}
	}
	if e.Rules == nil {
		return nil
	}
	return h.Edit(ctx, e)
}
