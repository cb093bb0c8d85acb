package simulation

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// wantMarked wants an alert to say in words that it is unsure, and its record to have the mark just after some time.
func (h *handFed) wantMarked(a api.Alert, reason string, at sample.Time) {
	h.Helper()
	span := sample.Span{From: h.origin + at, To: h.origin + at + second/2}
	isIt := func(u api.Unsure) bool { return u.Reason == reason && !spanOf(u.Span).Clip(span).Empty() }
	if marks := h.picture(a).Unsure; !slices.ContainsFunc(marks, isIt) || !strings.Contains(a.StandingReason, "It went by a value that may have") {
		h.Errorf("the alert of rule %d says %q, and its record has the marks %+v", a.Rule, a.StandingReason, marks)
	}
}

func (h *handFed) wantAsked(flag string) {
	h.Helper()
	health, err := h.groups[0].api.Fleet(h.ctx)
	if h.check(err); !strings.Contains(string(must.Get(json.Marshal(health))), flag) {
		h.Errorf("health doesn't name %s", flag)
	}
}

// The gateway dies at 10 s, and its bridge moves at 20 s and at 40 s.
func TestADeadGatewaysReplayEndsNoSilence(t *testing.T) {
	rules := []string{
		"read wind speed | alert if silent for 20s | snapshot only wind speed",
		"read tap position | alert if silent for 25s | snapshot only tap position",
		"read wind speed | alert if above 30 | snapshot only wind speed",
	}
	for isInherited, want := range map[bool][]string{
		false: {"1 at 29 may_be_replay", "2 at 34 may_be_replay"},
		true:  {"3 at 20 may_be_replay", "1 at 29 may_be_replay", "2 at 34 may_be_replay"},
	} {
		t.Run(fmt.Sprint("inherited ", isInherited), func(t *testing.T) {
			playHandFed(t, isInherited, rules, func(h *handFed) {
				h.publish("windsnap/1/tap_position", "1", false)
				h.liveUntil(10 * second)
				for edge, at := range []sample.Time{20 * second, 40 * second} {
					h.sleepUntil(at)
					h.moveTo(edge + 1)
					h.publish("windsnap/1/wind_speed", "35", true)
					h.publish("windsnap/1/tap_position", "1", true)
				}
				h.sleepUntil(minute)
				h.wantAsked("--retained new or --retained old")
				h.sleepUntil(6 * minute)
				for _, a := range h.wantAlerts(want...) {
					if h.wantMarked(a, "may_be_replay", 20*second); a.Cleared != 0 {
						h.Errorf("the alert of rule %d has cleared", a.Rule)
					}
				}
			})
		})
	}
}

// aliased returns a Sparkplug payload with the tap position and the power.
func aliased(seq uint64, isBirth bool, tap, power float32) string {
	number := func(out []byte, field protowire.Number, v uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(out, field, protowire.VarintType), v)
	}
	payload := number(nil, payloadSeq, seq)
	for i, name := range []string{switchName, "power"} {
		metric := number(number(number(nil, metricAlias, uint64(i+1)), metricTimestamp, uint64(sample.Now()/milli+1)), metricDatatype, typeFloat)
		if isBirth {
			metric = protowire.AppendString(protowire.AppendTag(metric, metricName, protowire.BytesType), name)
		}
		metric = protowire.AppendFixed32(protowire.AppendTag(metric, metricFloat, protowire.Fixed32Type), math.Float32bits([]float32{tap, power}[i]))
		payload = protowire.AppendBytes(protowire.AppendTag(payload, payloadMetric, protowire.BytesType), metric)
	}
	return string(payload)
}

// One guessed value raises an alert at once, one after a wait, one through a mean, and one as a gate.
func TestAllThatRestsOnAnInheritedGuessSaysSo(t *testing.T) {
	rules := []string{
		"read tap position | alert if above 500 | snapshot only tap position",
		"read tap position | alert if above 600 for 5s | snapshot only tap position",
		"read power | rolling mean 10s | alert if above 100 | snapshot only power",
		"read wind speed | only while tap position above 1 | alert if above 30 | snapshot only tap position",
	}
	for reason, guess := range map[string]func(h *handFed){
		"quality_unknown": func(h *handFed) {
			h.publish("windsnap/1", `{"quality":0,"values":{"tap position":777,"power":2000}}`, false)
		},
		"alias_unconfirmed": func(h *handFed) { h.publish("spBv1.0/farm/NDATA/T1", aliased(2, false, 777, 2000), false) },
		"may_be_replay": func(h *handFed) {
			h.moveTo(1)
			h.publish("windsnap/1", `{"tap position":777,"power":2000}`, true)
		},
	} {
		t.Run(reason, func(t *testing.T) {
			playHandFed(t, true, rules, func(h *handFed) {
				if reason == "alias_unconfirmed" {
					h.publish("spBv1.0/farm/NBIRTH/T1", aliased(0, true, 0, 0), false)
				}
				for at := range sample.Time(80) {
					h.sleepUntil(at * second)
					if at == 20 {
						guess(h)
					} else {
						h.publish("windsnap/1/power", "0", false)
					}
					h.publish("windsnap/1/wind_speed", map[bool]string{false: "7", true: "35"}[at == 30], false)
				}
				h.sleepUntil(6 * minute)
				for _, a := range h.wantAlerts("1 at 20 "+reason, "3 at 20 "+reason, "2 at 25 "+reason, "4 at 30 "+reason) {
					h.wantMarked(a, reason, 20*second)
				}
			})
		})
	}
}

// Each guess clears an alert that a sure value has raised. Sure values then raise and clear another.
func TestAnEndThatRestsOnAnInheritedGuessSaysSo(t *testing.T) {
	for reason, guess := range map[string]func(h *handFed){
		"quality_unknown":   func(h *handFed) { h.publish("windsnap/1", `{"quality":0,"values":{"tap position":0}}`, false) },
		"alias_unconfirmed": func(h *handFed) { h.publish("spBv1.0/farm/NDATA/T1", aliased(2, false, 0, 0), false) },
		"may_be_replay":     func(h *handFed) { h.moveTo(1); h.publish("windsnap/1/tap_position", "0", true) },
	} {
		t.Run(reason, func(t *testing.T) {
			playHandFed(t, true, []string{"read tap position | alert if above 500 | snapshot only tap position"}, func(h *handFed) {
				report := func(at sample.Time, value string) {
					h.liveUntil(at - second)
					h.sleepUntil(at)
					h.publish("windsnap/1/tap_position", value, false)
				}
				if h.liveUntil(5 * second); reason == "alias_unconfirmed" {
					h.publish("spBv1.0/farm/NBIRTH/T1", aliased(0, true, 777, 0), false)
				} else {
					report(5*second, "777")
				}
				h.liveUntil(20 * second)
				guess(h)
				report(90*second, "1")
				report(100*second, "777")
				report(110*second, "0")
				h.liveUntil(200 * second)
				for i, a := range h.wantAlerts("1 at 5", "1 at 100") {
					if a.Cleared == 0 || a.EndUnsure != (i == 0) {
						h.Errorf("alert %d has cleared at %v, and its end is unsure: %t", i, a.Cleared, a.EndUnsure)
					}
				}
			})
		})
	}
}
