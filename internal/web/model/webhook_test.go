package model

import (
	"slices"
	"strings"
	"testing"
)

func TestEachRecipientKeepsTheirQueueThroughEdits(t *testing.T) {
	hook := Webhook{To: []string{"a"}}
	for _, step := range []struct {
		to   string
		want []int
	}{
		{"b a", []int{1, 0}}, {"a b c", []int{0, 1, 2}}, {"c x a", []int{2, 1, 0}}, {"c", []int{2}}, {"", []int{2}}, {"d d", []int{2, 4}}, {"d d e", []int{2, 4, 6}},
	} {
		next := hook
		next.To = slices.Collect(strings.FieldsSeq(step.to))
		if next.KeepLanes(&hook); !slices.Equal(next.LaneNumbers(), step.want) {
			t.Fatalf("from %v in %v to %v gives the queues %v, want %v", hook.To, hook.LaneNumbers(), next.To, next.LaneNumbers(), step.want)
		}
		hook = next
	}
}
