package hq

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// passingFailure is how long a receiver may fail before that is a problem.
const passingFailure = 10 * sample.Second

// deliveryProblems gives no address or reason, which only admins may see.
func deliveryProblems(undelivered []model.Undelivered, now sample.Time) (problems []string) {
	lasting := slices.DeleteFunc(slices.Clone(undelivered), func(u model.Undelivered) bool { return now-u.Since < passingFailure })
	for _, u := range slices.CompactFunc(lasting, func(a, b model.Undelivered) bool { return a.Webhook == b.Webhook }) {
		problems = append(problems, fmt.Sprintf(`messages of webhook %s have not been delivered since %s: "windsnap webhooks list" says why`, u.Webhook, clock(u.Since)))
	}
	return problems
}
