// Package uastatus names OPC UA status codes.
package uastatus

import (
	"fmt"
	"strings"

	"github.com/gopcua/opcua/ua"
)

// Name returns a code as the specification and servers' own tools call it, with any limit that its value is at.
func Name(code uint32) string {
	const infoType, dataValue = 0xC00, 0x400
	known, ok := ua.StatusCodes[ua.StatusCode(code&^0xFFFF)]
	if !ok {
		return fmt.Sprintf("0x%08X", code)
	}
	name := strings.TrimPrefix(known.Name, "Status")
	if code&infoType == dataValue {
		name += [...]string{"", ", at its low limit", ", at its high limit", ", constant"}[code>>8&3]
	}
	return name
}
