// Package api defines the JSON that windsnap's HTTP API takes and gives, at
// headquarters and at each farm. docs/api.md lists the routes.
//
// Every value survives a reader that keeps numbers as float64, as JavaScript
// does: instants are RFC 3339 text with nine decimals, 64-bit counts of
// nanoseconds and sequence numbers are decimal strings, and values that JSON has
// no number for are the strings "NaN", "Infinity" and "-Infinity".
package api

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"
)

// Prefix starts the path of every route of this version of the API.
const Prefix = "/api/v1"

// Time is an instant in nanoseconds since the Unix epoch. Zero means "not yet".
type Time int64

// At converts a clock reading.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// UTC converts the instant.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// String gives the instant as JSON has it.
func (t Time) String() string { return string(t.append(nil)) }

// append always writes nine decimals, so that instants sort as text. It adds them
// itself because package time is quick only for its own RFC 3339 layouts.
func (t Time) append(dst []byte) []byte {
	utc := t.UTC()
	dst = utc.AppendFormat(dst, time.RFC3339)
	dot := len(dst) - 1
	dst = strconv.AppendInt(dst[:dot], 1e9+int64(utc.Nanosecond()), 10)
	dst[dot] = '.'
	return append(dst, 'Z')
}

// MarshalText writes RFC 3339 in UTC, to the nanosecond.
func (t Time) MarshalText() ([]byte, error) { return t.append(make([]byte, 0, 32)), nil }

// UnmarshalText reads RFC 3339 with any zone and any number of decimals.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil || !At(parsed).UTC().Equal(parsed) {
		return fmt.Errorf("%q is not a time such as 2027-01-05T16:00:00Z", text)
	}
	*t = At(parsed)
	return nil
}

// Span is the instants later than After, up to and including Through.
type Span struct {
	After   Time `json:"after"`
	Through Time `json:"through"`
}

// Float is a number that may also be NaN or infinite.
type Float float64

// AppendJSON appends the shortest text that reads back as the same float64.
func (f Float) AppendJSON(dst []byte) []byte {
	switch v := float64(f); {
	case math.IsNaN(v):
		return append(dst, `"NaN"`...)
	case math.IsInf(v, 1):
		return append(dst, `"Infinity"`...)
	case math.IsInf(v, -1):
		return append(dst, `"-Infinity"`...)
	default:
		return strconv.AppendFloat(dst, v, 'g', -1, 64)
	}
}

// MarshalJSON writes a number, or one of the three strings.
func (f Float) MarshalJSON() ([]byte, error) { return f.AppendJSON(nil), nil }

// UnmarshalJSON reads what MarshalJSON writes.
func (f *Float) UnmarshalJSON(data []byte) error {
	text := string(data)
	if data[0] == '"' {
		if err := json.Unmarshal(data, &text); err != nil {
			return err
		}
	}
	v, err := strconv.ParseFloat(text, 64)
	*f = Float(v)
	return err
}

// Error is the body of every answer with a status of 400 or more.
type Error struct {
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Message string `json:"message"` // In plain words.
	// Check is set with CodeRuleRefused and CodeNeedsConfirm.
	Check *Check `json:"check,omitempty"`
	// Problems lists the rows of a file, or the rules, that stand in the way.
	Problems []string `json:"problems,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// The codes of an Error.
const (
	CodeBadRequest   = "bad_request"
	CodeSignIn       = "sign_in"
	CodeForbidden    = "forbidden"
	CodeNotFound     = "not_found"
	CodeConflict     = "conflict"
	CodeOutdated     = "outdated" // Something has changed since the request's SeenHeader, or its sender has given it up.
	CodeTooLarge     = "too_large"
	CodeThrottled    = "throttled"
	CodeRuleRefused  = "rule_refused"
	CodeNeedsConfirm = "needs_confirm"
	CodeHQOnly       = "hq_only"     // A farm was asked for what headquarters serves.
	CodeUnavailable  = "unavailable" // Try again, or try another machine.
	CodeInternal     = "internal"
)
