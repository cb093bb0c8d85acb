package notify

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"time"

	"github.com/wneessen/go-mail"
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

// transportError passes on the errors that are known to quote nothing of the answer.
func transportError(err error) error {
	if isA[net.Error](err) || isA[*tls.CertificateVerificationError](err) || isA[tls.RecordHeaderError](err) || errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) {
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
	if isA[textproto.ProtocolError](err) {
		return transportError(err)
	}
	return err
}
