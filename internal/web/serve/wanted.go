package serve

import (
	"cmp"
	"net/http"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/hangup"
)

// deadline returns when the work for a call must end.
func (c *Call) deadline() (time.Time, error) {
	latest, text := time.Now().Add(callTimeout), c.Header.Get(api.BeforeHeader)
	if text == "" {
		return latest, nil
	}
	asked, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return asked, BadRequest("%s must be a time, as in 2027-01-07T09:00:00Z", api.BeforeHeader)
	}
	if asked.Before(latest) {
		return asked, nil
	}
	return latest, nil
}

// mayBegin refuses a change whose time to begin has passed. An upload that has begun may go on beyond that.
func (c *Call) mayBegin() error {
	if c.Method == http.MethodGet {
		return nil
	}
	deadline, err := c.deadline()
	if err == nil && time.Until(deadline) <= 0 {
		return errTooLate()
	}
	return cmp.Or(err, c.stillWanted())
}

func errTooLate() error {
	return Refusal(http.StatusPreconditionFailed, api.CodeOutdated, "the request came too late, or its sender had hung up, so nothing was done")
}

// stillWanted refuses a change that its sender has given up, as while this machine was frozen.
func (c *Call) stillWanted() error {
	if c.Method == http.MethodGet {
		return nil
	}
	isAbandoned := hangup.Came(c.Request)
	// The context's own timer may not have run yet.
	deadline, hasDeadline := c.Context().Deadline()
	if isAbandoned || hasDeadline && time.Until(deadline) <= 0 {
		return errTooLate()
	}
	return nil
}
