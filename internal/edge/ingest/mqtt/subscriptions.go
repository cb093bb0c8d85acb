package mqtt

import (
	"slices"
	"strings"

	v5 "github.com/eclipse/paho.golang/packets"
)

const maxFilters = 256

// subscribe grants the QoS that is asked for. That is only the most at which a message may
// come, and an edge publishes all of its own at QoS 0.
func (s *session) subscribe(p *packet) {
	reply := packet{typ: v5.SUBACK, id: p.id, codes: p.codes}
	var granted []string
	for i, filter := range p.filters {
		switch {
		case !isFilter(filter):
			reply.codes[i] = topicFilterInvalid
		case strings.HasPrefix(filter, "$share/"):
			reply.codes[i] = sharedNotSupported
		case slices.Contains(s.filters, filter):
			granted = append(granted, filter)
		case len(s.filters) == maxFilters:
			reply.codes[i] = quotaExceeded
		default:
			granted = append(granted, filter)
			s.filters = append(s.filters, filter)
		}
	}
	s.send(reply)
	for _, filter := range granted {
		announceHost(s, filter)
	}
}

func (s *session) unsubscribe(p *packet) {
	reply := packet{typ: v5.UNSUBACK, id: p.id, codes: make([]byte, len(p.filters))}
	for i, filter := range p.filters {
		if at := slices.Index(s.filters, filter); at >= 0 {
			s.filters = slices.Delete(s.filters, at, at+1)
		} else {
			reply.codes[i] = noSubscriptionExisted
		}
	}
	s.send(reply)
}

// publish sends a message if the client has subscribed to it, and reports whether it has.
func (s *session) publish(p packet) bool {
	subscribed := isSubscribed(s.filters, p.topic)
	if subscribed {
		p.typ = v5.PUBLISH
		s.send(p)
	}
	return subscribed
}

func isSubscribed(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return matches(filter, topic) })
}

// isFilter reports whether each wildcard is a whole level, with # only as the last.
func isFilter(filter string) bool {
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		wildcard := level == "+" || level == "#" && i == len(levels)-1
		if hasWildcard(level) && !wildcard {
			return false
		}
	}
	return filter != ""
}

func hasWildcard(topic string) bool { return strings.ContainsAny(topic, "+#") }

func matches(filter, topic string) bool {
	levels := strings.Split(topic, "/")
	for want := range strings.SplitSeq(filter, "/") {
		switch {
		case want == "#":
			return true
		case len(levels) == 0 || want != "+" && want != levels[0]:
			return false
		}
		levels = levels[1:]
	}
	return len(levels) == 0
}
