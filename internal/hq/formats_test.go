package hq_test

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"mime"
	"mime/quotedprintable"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"strings"
	"testing"

	"github.com/emersion/go-smtp"
	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// delivered is what a local server was sent.
type delivered struct {
	header http.Header
	body   []byte
}

func serveHook(t *testing.T) (url string, got <-chan delivered) {
	out := make(chan delivered, 8)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		out <- delivered{r.Header, must.Get(io.ReadAll(r.Body))}
	}))
	t.Cleanup(server.Close)
	return server.URL, out
}

// mailbox is a session of a mail server that takes everything.
type mailbox chan delivered

func (mailbox) Mail(string, *smtp.MailOptions) error { return nil }
func (mailbox) Rcpt(string, *smtp.RcptOptions) error { return nil }
func (mailbox) Reset()                               {}
func (mailbox) Logout() error                        { return nil }

func (m mailbox) Data(r io.Reader) error {
	message, err := mail.ReadMessage(r)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(quotedprintable.NewReader(message.Body))
	m <- delivered{http.Header(message.Header), body}
	return err
}

func serveMail(t *testing.T) (url string, got <-chan delivered) {
	box, listener := make(mailbox, 8), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return box, nil }))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "smtp://" + listener.Addr().String(), box
}

func TestEveryFormatReachesALocalServer(t *testing.T) {
	r, c := withAPI(t)
	named := catalog.Reference(1, 3)
	named.Farms[0].Name = "Long Ridge"
	must.Get(c.SetCatalog(t.Context(), named))
	r.cat = r.any().Config().Catalog
	r.hooks = &http.Transport{DisableKeepAlives: true}
	add := func(serve func(*testing.T) (string, <-chan delivered), hook api.Webhook) (secret string, got <-chan delivered) {
		hook.URL, got = serve(t)
		return must.Get(c.AddWebhook(t.Context(), hook)).Secret, got
	}
	made, toMade := add(serveHook, api.Webhook{})
	_, toPlain := add(serveHook, api.Webhook{Secret: "plain words"})
	_, toSlack := add(serveHook, api.Webhook{Format: api.FormatSlack})
	_, toTeams := add(serveHook, api.Webhook{Format: api.FormatTeams})
	_, toMail := add(serveMail, api.Webhook{From: "windsnap@example.com", To: []string{"Duty <duty@example.com>"}})
	scope := r.alert(r.rule(oilRule+` | message "Call <!channel> & stop"`), 1, 2, sample.Now())
	scope.Alert.Value = 96.5
	r.connected(1).raise(scope)

	for secret, to := range map[string]<-chan delivered{made: toMade, "whsec_" + base64.StdEncoding.EncodeToString([]byte("plain words")): toPlain} {
		got := <-to
		r.check(must.Get(standard.NewWebhook(secret)).Verify(got.body, got.header))
	}
	says := func(what, text string, wants ...string) {
		for _, want := range append(wants, "farm 1 (Long Ridge), turbine 2", "96.5 °C") {
			if !strings.Contains(text, want) {
				t.Errorf("%s lacks %q: %s", what, want, text)
			}
		}
	}
	link := "https://hq.example/alerts/" + scope.Alert.ID().String()

	var slack struct{ Text string }
	r.check(json.Unmarshal((<-toSlack).body, &slack))
	says("Slack's text", slack.Text, "Call &lt;!channel&gt; &amp; stop", link)

	var teams struct {
		Attachments []struct {
			Content struct {
				Body    []struct{ Inlines []struct{ Text string } }
				Actions []struct{ URL string }
			}
		}
	}
	r.check(json.Unmarshal((<-toTeams).body, &teams))
	card := teams.Attachments[0].Content
	says("the Teams card", card.Body[0].Inlines[0].Text+card.Actions[0].URL, "Call <!channel> & stop", link)

	letter := <-toMail
	says("the subject", must.Get(new(mime.WordDecoder).DecodeHeader(letter.header.Get("Subject"))))
	says("the mail", string(letter.body), "Call <!channel> & stop", link)
}
