package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
)

// open opens a file, or standard input for "-".
func (s *Session) open(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(s.cmd.InOrStdin()), nil
	}
	return os.Open(path)
}

func (s *Session) readText(path string) (string, error) {
	in, err := s.open(path)
	if err != nil {
		return "", err
	}
	defer in.Close()
	return csvfile.ReadText(in, 32<<20)
}

// terminal returns standard input if a person is there to answer.
func (s *Session) terminal() (*os.File, bool) {
	in, ok := s.cmd.InOrStdin().(*os.File)
	return in, ok && term.IsTerminal(int(in.Fd()))
}

// await reads from the terminal, but gives up at Ctrl-C and puts the terminal right.
func await(ctx context.Context, in *os.File, read func() (string, error)) (string, error) {
	state, err := term.GetState(int(in.Fd()))
	if err != nil {
		return "", err
	}
	type answer struct {
		text string
		err  error
	}
	answered := make(chan answer, 1)
	go func() {
		text, err := read()
		answered <- answer{text, err}
	}()
	select {
	case a := <-answered:
		return a.text, a.err
	case <-ctx.Done():
		return "", errors.Join(errors.New("interrupted"), term.Restore(int(in.Fd()), state))
	}
}

// confirm asks a question. With nobody there, the answer is no.
func (s *Session) confirm(question string) bool {
	in, ok := s.terminal()
	if !ok {
		return false
	}
	fmt.Fprint(s.cmd.ErrOrStderr(), printable(question), " [y/N] ")
	answer, _ := await(s.Ctx, in, func() (string, error) { return bufio.NewReader(in).ReadString('\n') }) // No answer is no.
	return strings.HasPrefix(strings.ToLower(strings.TrimSpace(answer)), "y")
}

// newPassword asks twice at a terminal, and otherwise takes a line of standard
// input. It is never a flag, which other users of the machine could see.
func (s *Session) newPassword() (string, error) {
	in, ok := s.terminal()
	if !ok {
		text, err := s.readText("-")
		if text, _, _ = strings.Cut(text, "\n"); err == nil && strings.TrimSpace(text) == "" {
			err = errors.New("give the password on standard input")
		}
		return strings.TrimSuffix(text, "\r"), err
	}
	var typed []string
	for _, prompt := range []string{"New password: ", "Again: "} {
		fmt.Fprint(s.cmd.ErrOrStderr(), prompt)
		text, err := await(s.Ctx, in, func() (string, error) {
			text, err := term.ReadPassword(int(in.Fd()))
			return string(text), err
		})
		if s.note(""); err != nil {
			return "", err
		}
		typed = append(typed, text)
	}
	if typed[0] != typed[1] {
		return "", errors.New("the two passwords differ")
	}
	return typed[0], nil
}

var (
	lengthForm = regexp.MustCompile(`^ *\+?([\d.]+ *\pL+ *)+$`)
	unitWord   = regexp.MustCompile(`\pL+`)
	// shortUnits has the units that may be typed as words.
	shortUnits = map[string]string{
		"sec": "s", "secs": "s", "second": "s", "seconds": "s",
		"min": "m", "mins": "m", "minute": "m", "minutes": "m",
		"hr": "h", "hrs": "h", "hour": "h", "hours": "h",
		"day": "d", "days": "d",
	}
)

// parseLength reads "90s", "1h30m", "10 min" or "7 days".
func parseLength(text string) (time.Duration, bool) {
	if !lengthForm.MatchString(text) {
		return 0, false
	}
	text = unitWord.ReplaceAllStringFunc(text, func(word string) string { return cmp.Or(shortUnits[word], word) })
	text = strings.ReplaceAll(text, " ", "")
	if days, ok := strings.CutSuffix(text, "d"); ok {
		n, err := strconv.ParseFloat(days, 64)
		return time.Duration(n * 24 * float64(time.Hour)), err == nil && n > 0 && n <= 36500
	}
	d, err := time.ParseDuration(text)
	return d, err == nil && d > 0
}

// parseUntil reads the end of a search. A day is included.
func parseUntil(text string) (api.Time, error) {
	until, err := parseTime("until", text, time.Now(), -1)
	if _, notDay := time.Parse(time.DateOnly, strings.TrimSpace(text)); err == nil && notDay == nil {
		until += api.Time(24*time.Hour - 1)
	}
	return until, err
}

// isPackedDate reports whether some digits could be a time of these years with no punctuation, such as 202701101800.
func isPackedDate(digits string, now time.Time) bool {
	const layout = "200601021504"
	t, err := time.Parse(layout[:min(len(digits), len(layout))], digits)
	return err == nil && t.Year() >= 2000 && t.Year() <= now.Year()+1
}

// parseTime reads an instant, or a length of time from now: back if direction is -1,
// and ahead if it is 1. An instant without a zone is UTC, like all that is printed.
func parseTime(flag, text string, now time.Time, direction time.Duration) (api.Time, error) {
	if text = strings.TrimSpace(text); text == "" {
		return 0, nil
	}
	if d, ok := parseLength(text); ok {
		return api.At(now.Add(direction * d)), nil
	}
	switch epoch, err := strconv.ParseInt(text, 10, 64); {
	case err != nil || isPackedDate(text, now):
	case epoch >= 1e8 && epoch < 9e9:
		return api.At(time.Unix(epoch, 0)), nil
	case epoch >= 1e11 && epoch < 9e12:
		return api.At(time.UnixMilli(epoch)), nil
	}
	for _, layout := range []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04", "2006-01-02"} {
		if t, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil && api.At(t).UTC().Equal(t) {
			return api.At(t), nil
		}
	}
	return 0, fmt.Errorf("--%s takes a length of time such as 30m, 8h or 7d, or a time in UTC such as \"%s\"; not %q",
		flag, now.UTC().Format("2006-01-02 15:04"), text)
}
