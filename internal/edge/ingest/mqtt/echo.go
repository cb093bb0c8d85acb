package mqtt

import (
	"regexp"
	"slices"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// A site's broker may be a receiver too, and its bridge then brings back what windsnap has published there. The start of those
// topics is the site's choice, so they are known by their ends and their payloads.

var stateTopic = regexp.MustCompile(`(^|/)farms/\d+(/turbines/\d+)?$`)

// isEcho reports whether a message is windsnap's own. It takes what follows the topic's first level.
func isEcho(w *field.Write, topic string, payload []byte) bool {
	has := func(want jsonparser.ValueType, keys ...string) bool {
		return !slices.ContainsFunc(keys, func(key string) bool {
			_, kind, _, _ := jsonparser.Get(payload, key)
			return kind != want
		})
	}
	switch {
	case topic == "status" || strings.HasSuffix(topic, "/status"):
		first, _, _ := strings.Cut(topic, "/")
		_, isTurbine := w.TurbineNumber(first)
		return !isTurbine && (string(payload) == "online" || string(payload) == "offline")
	case strings.Contains(topic, "farms/") && stateTopic.MatchString(topic):
		return has(jsonparser.String, "state", "watched") && has(jsonparser.Number, "farm", "unacked", "shelved")
	case strings.Contains(topic, "events/"):
		event, _ := jsonparser.GetUnsafeString(payload, "event")
		return strings.HasSuffix(topic, "events/"+event) && has(jsonparser.String, "id", "text", "link") && has(jsonparser.Number, "count") &&
			(has(jsonparser.Array, "alerts") || has(jsonparser.Null, "alerts"))
	}
	return false
}
