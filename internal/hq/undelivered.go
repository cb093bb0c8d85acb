package hq

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// deliveryProblems gives no address or reason, which only admins may see.
func deliveryProblems(undelivered []model.Undelivered, now sample.Time) (problems []string) {
	for _, u := range model.Lasting(undelivered, now) {
		problems = append(problems, fmt.Sprintf(`messages to the receiver %s have not been delivered since %s: "windsnap webhooks list" says why`, u.Label, clock(u.Since)))
	}
	return problems
}
