package serve

import (
	"bufio"
	"io"
	"net/http"

	"github.com/windsnap/windsnap/internal/web/model"
)

// AwaitBody asks for a body that its sender holds back, also if the handler needs none. If that doesn't come,
// the sender has given the request up, as while this machine was frozen.
func (s *Core) AwaitBody(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Expect") == "" || r.ContentLength <= 0 {
			next.ServeHTTP(w, r)
			return
		}
		body := bufio.NewReader(r.Body)
		if _, err := body.Peek(1); err != nil {
			s.Fail(w, r, BadRequest("the request's body did not come"))
			return
		}
		if err := model.Readmit(r.Context()); err != nil {
			s.Fail(w, r, err)
			return
		}
		r = r.WithContext(r.Context())
		r.Body = io.NopCloser(body)
		next.ServeHTTP(w, r)
	})
}
