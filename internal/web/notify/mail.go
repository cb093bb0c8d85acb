package notify

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"os"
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
	message.Subject(shortened(lines[0], subjectLength))
	message.SetMessageIDWithValue(m.ID + "@windsnap.invalid")
	message.SetGenHeader("Auto-Submitted", "auto-generated")
	address, err := url.Parse(hook.URL)
	if err != nil {
		return errAddress
	}
	return server.send(ctx, mailAddress{address, hook.GuardsMail}, letter{message, strings.Join(lines, "\n") + "\n\n" + m.Link + "\n"})
}

// dialMail connects to a server. The library would leave that open if a greeting failed, and would not end a wait with ctx.
func dialMail(ctx context.Context, address *url.URL) (net.Conn, error) {
	dial, usualPort := (&net.Dialer{}).DialContext, "25"
	if address.Scheme == "smtps" {
		dial, usualPort = (&tls.Dialer{}).DialContext, "465"
	} else if address.User != nil {
		usualPort = "587"
	}
	ctx, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	return dial(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), usualPort)))
}

type mailAddress struct {
	*url.URL
	isGuarded bool // As model.Webhook.GuardsMail.
}

// sharedSpace is that of carriers and of many VPNs (RFC 6598).
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// needsTrust reports whether a server that was reached at some IP address must have a trusted certificate. A site's own relay
// seldom has one, and hardly any certificate names an IP address.
func (a mailAddress) needsTrust(at netip.Addr) bool {
	at = at.Unmap()
	isPublic := at.IsGlobalUnicast() && !at.IsPrivate() && !sharedSpace.Contains(at)
	return a.User != nil || a.Scheme == "smtps" || a.isGuarded && isPublic && net.ParseIP(a.Hostname()) == nil
}

// mailClient encrypts if the server can, and refuses one that can't if that needs trust.
func mailClient(address mailAddress, conn net.Conn) (*mail.Client, error) {
	host, _ := os.Hostname() // The address serves without it.
	options := []mail.Option{
		mail.WithDialContextFunc(func(context.Context, string, string) (net.Conn, error) { return conn, nil }),
		mail.WithHELO(greetingName(host, conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr())),
		mail.WithTimeout(replyLimit), mail.WithTLSPolicy(mail.TLSMandatory),
	}
	if address.User != nil {
		password, _ := address.User.Password()
		// A server that keeps hashed passwords may offer challenges that it can't check.
		options = append(options, mail.WithOpportunisticSMTPAuth(mail.SMTPAuthPlain, mail.SMTPAuthLogin),
			mail.WithUsername(address.User.Username()), mail.WithPassword(password))
	}
	if !address.needsTrust(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()) {
		// This mail would go in plain text if the server offered nothing, so any certificate is better than that (RFC 7435).
		options = append(options, mail.WithTLSPolicy(mail.TLSOpportunistic),
			mail.WithTLSConfig(&tls.Config{ServerName: address.Hostname(), InsecureSkipVerify: true})) //nolint:gosec // See above.
	}
	if address.Scheme == "smtps" {
		options = append(options, mail.WithSSL())
	}
	return mail.NewClient(address.Hostname(), options...)
}

// greetingName is the machine's full name or else its address, as RFC 5321 asks in 4.1.4.
func greetingName(host string, ip netip.Addr) string {
	switch ip = ip.Unmap().WithZone(""); {
	case strings.Contains(host, "."):
		return host
	case ip.Is6():
		return "[IPv6:" + ip.String() + "]"
	}
	return "[" + ip.String() + "]"
}
