package notify

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/wneessen/go-mail"

	"github.com/windsnap/windsnap/internal/web/model"
)

// ErrContent says that the same message is likely to be refused again.
var ErrContent = errors.New("the receiver refuses this message")

// PauseError is a refusal that says when to try again.
type PauseError struct {
	Cause error
	Until time.Time
}

func (e PauseError) Error() string { return e.Cause.Error() }

func (e PauseError) Unwrap() error { return e.Cause }

// answerError keeps a receiver's own words out of its text, since they may quote a secret of its address.
type answerError struct {
	error
	words string
}

func (e answerError) Unwrap() error { return e.error }

// ForAdmins adds to an error of Send what the receiver said. That belongs in no log, and before no viewer.
func ForAdmins(err error) string {
	if answer, ok := errors.AsType[answerError](err); ok {
		return fmt.Sprintf("%s: %q", err, answer.words)
	}
	return fmt.Sprint(err)
}

func isA[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// withoutSecrets keeps the start of a receiver's words, and nothing in them that is never shown again.
func withoutSecrets(err error, hook model.Webhook) error {
	answer, ok := errors.AsType[answerError](err)
	if !ok {
		return err
	}
	secrets := append(secretsOf(hook.URL), hook.Secret)
	for _, value := range hook.Headers {
		secrets = append(secrets, value, value[strings.LastIndexByte(value, ' ')+1:]) // As in "Bearer TOKEN".
	}
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	for _, secret := range slices.DeleteFunc(secrets, func(s string) bool { return s == "" }) {
		answer.words = strings.ReplaceAll(answer.words, secret, "…")
	}
	answer.words = shortened(answer.words, 100)
	return answer
}

// secretsOf returns the parts of an address that a list hides, as typed and as a receiver may quote them.
func secretsOf(address string) (secrets []string) {
	u, err := url.Parse(address)
	if err != nil {
		return nil
	}
	if password, has := u.User.Password(); has {
		secrets = append(secrets, password, base64.StdEncoding.EncodeToString([]byte(u.User.Username()+":"+password)))
	}
	pieces := slices.Concat([]string{u.Path, u.EscapedPath(), u.RawQuery}, strings.Split(u.Path, "/"), strings.Split(u.EscapedPath(), "/"))
	for _, values := range u.Query() {
		pieces = append(pieces, values...)
	}
	const shortestKey = 6 // To take out a shorter piece would spoil other words.
	secrets = append(secrets, slices.DeleteFunc(pieces, func(piece string) bool { return len(piece) < shortestKey })...)
	return secrets
}

// plainError says an error of the network in other words.
type plainError struct {
	error
	words string
}

func (e plainError) Error() string { return e.words }

func (e plainError) Unwrap() error { return e.error }

// inPlainWords words the usual failures to reach a receiver, or returns "".
func inPlainWords(err error) string {
	network, isNetwork := errors.AsType[net.Error](err)
	switch {
	case isA[*net.DNSError](err):
		return "its host's name could not be looked up"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "the connection was refused, so nothing listens at its address and port"
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return "the network has no route to its host"
	case isNetwork && network.Timeout():
		return "it did not answer in time: it may be down or overloaded, or a firewall may be in the way"
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return "it closed the connection without an answer"
	case isA[x509.UnknownAuthorityError](err):
		return "its certificate is signed by an authority that this machine doesn't trust"
	case isA[tls.RecordHeaderError](err):
		return "it doesn't speak TLS at that port"
	}
	return ""
}

// transportError passes on the errors that are known to quote nothing of the answer.
func transportError(err error) error {
	if plain := inPlainWords(err); plain != "" {
		return plainError{err, plain}
	}
	if isA[net.Error](err) || isA[*tls.CertificateVerificationError](err) || errors.Is(err, context.Canceled) {
		return err
	}
	return answerError{errors.New("it gave no answer that can be used"), err.Error()}
}

// mailError gives only the code of a server's reply.
func mailError(err error) error {
	if reply, ok := errors.AsType[*textproto.Error](err); ok {
		return answerError{fmt.Errorf("the mail server answered with code %d", reply.Code), err.Error()}
	}
	if refusal, ok := errors.AsType[*mail.SendError](err); ok && refusal.ErrorCode() != 0 {
		plain := fmt.Errorf("the mail server answered with code %d on %s", refusal.ErrorCode(), refusal.Reason)
		if errors.Is(err, ErrContent) {
			plain = fmt.Errorf("%w: %w", ErrContent, plain)
		}
		return answerError{plain, refusal.Error()}
	}
	if isA[textproto.ProtocolError](err) || inPlainWords(err) != "" {
		return transportError(err)
	}
	return err
}
