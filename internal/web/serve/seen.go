package serve

import (
	"fmt"
	"net/http"

	"github.com/windsnap/windsnap/api"
)

// versions are those that a request's sender last saw.
type versions struct{ config, policy int }

// saw refuses a change whose sender saw another state than the one in force, if it says which it saw.
// So a request that has waited in a frozen machine can't undo a later one.
func (c *Call) saw(isCurrent func(versions) bool) error {
	text := c.Header.Get(api.SeenHeader)
	if text == "" {
		return nil
	}
	var seen versions
	if _, err := fmt.Sscanf(text, "%d.%d", &seen.config, &seen.policy); err != nil {
		return BadRequest("%s must be the config and policy of GET /node, as in 12.3", api.SeenHeader)
	}
	if !isCurrent(seen) {
		return Refusal(http.StatusPreconditionFailed, api.CodeOutdated, "another change has been made since the one that this request saw")
	}
	return nil
}
