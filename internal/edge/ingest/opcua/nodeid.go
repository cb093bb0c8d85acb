package opcua

import (
	"fmt"
	"slices"
	"strings"

	"github.com/gopcua/opcua/ua"
)

// A node id has these characters of a namespace's URI escaped.
var escapeURI = strings.NewReplacer("%", "%25", ";", "%3B")

// nodeID reads one as a sheet has it. A namespace's URI is looked up for each session, since its number may change when the server restarts.
func (s *session) nodeID(text string) (*ua.NodeID, error) {
	if rest, hasURI := strings.CutPrefix(text, "nsu="); hasURI {
		uri, identifier, _ := strings.Cut(rest, ";")
		index := slices.IndexFunc(s.namespaces, func(name string) bool { return escapeURI.Replace(name) == uri })
		if index < 0 {
			return nil, ua.StatusBadNodeIDUnknown
		}
		text = fmt.Sprintf("ns=%d;%s", index, identifier)
	}
	return ua.ParseNodeID(text)
}

// nodeText is the reverse of nodeID. Namespace 1 keeps its number, since its URI is each server's own.
func (s *session) nodeText(node *ua.NodeID) string {
	index := int(node.Namespace())
	if index <= 1 || index >= len(s.namespaces) {
		return node.String()
	}
	_, identifier, _ := strings.Cut(node.String(), ";")
	return "nsu=" + escapeURI.Replace(s.namespaces[index]) + ";" + identifier
}
