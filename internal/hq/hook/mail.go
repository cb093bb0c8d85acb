package hook

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strconv"
	"strings"

	"github.com/wneessen/go-mail"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

// subjectLength is the most characters of a message's text that go in its subject.
const subjectLength = 150

func sendMail(ctx context.Context, server *mailServer, hook model.Webhook, m *api.Delivery, lines []string) error {
	message := mail.NewMsg()
	if err := errors.Join(message.From(hook.From), message.To(hook.To...)); err != nil {
		return err
	}
	subject := []rune(lines[0])
	if len(subject) > subjectLength {
		subject = append(subject[:subjectLength-1], '…')
	}
	message.Subject(string(subject))
	message.SetMessageIDWithValue(m.ID + "@windsnap.invalid")
	message.SetGenHeader("Auto-Submitted", "auto-generated")
	client, err := mailClient(hook.URL)
	if err != nil {
		return err
	}
	// The library does not end a wait when ctx does, and a leader that resigns must not be held up. So that is left to end by itself.
	sent := make(chan error, 1)
	go func() {
		sent <- server.send(ctx, client, letter{message, strings.Join(lines, "\n") + "\n\n" + m.Link + "\n"})
	}()
	select {
	case err := <-sent:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// mailClient never sends a password unencrypted. Without one, it encrypts if the server can.
func mailClient(address string) (*mail.Client, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, errAddress
	}
	options := []mail.Option{mail.WithTimeout(postLimit), mail.WithTLSPolicy(mail.TLSOpportunistic)}
	usualPort := "25"
	if u.User != nil {
		password, _ := u.User.Password()
		options = append(options, mail.WithTLSPolicy(mail.TLSMandatory), mail.WithSMTPAuth(mail.SMTPAuthAutoDiscover),
			mail.WithUsername(u.User.Username()), mail.WithPassword(password))
		usualPort = "587"
	}
	if u.Scheme == "smtps" {
		options = append(options, mail.WithSSL())
		usualPort = "465"
	}
	port, err := strconv.Atoi(cmp.Or(u.Port(), usualPort))
	if err != nil {
		return nil, errAddress
	}
	return mail.NewClient(u.Hostname(), append(options, mail.WithPort(port))...)
}
