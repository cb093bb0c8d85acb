package serve

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/web/model"
)

// readmitEvery is how often a caller who is still being answered is checked again.
const readmitEvery = time.Second

// endedError is the cause with which such a caller's context ends.
type endedError struct{ error }

// WhileAdmitted ends a read, such as a feed or a download, once its caller would no longer be let in.
// Finding that out may wait for the company's provider, which no alert must, so it goes on beside the answer.
// A change is left to finish, since it is checked as it commits, and may itself end its caller's access.
func (s *Core) WhileAdmitted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			ctx, end := context.WithCancelCause(r.Context())
			defer end(nil)
			s.Work.Go(func() {
				for chans.Sleep(ctx, readmitEvery) {
					if err := model.Readmit(ctx); err != nil {
						end(endedError{err})
					}
				}
			})
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	})
}

// whyEnded returns the refusal with which WhileAdmitted has ended a request, or nil.
func whyEnded(r *http.Request) error {
	ended, _ := errors.AsType[endedError](context.Cause(r.Context()))
	return ended.error
}
