// Package batchproto is the messages of the batch protocol, shared by the edge's server
// and the Go client. docs/ingest.md is its specification.
package batchproto

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Limits of version 1.
const (
	Version = 1
	// MaxFrame bounds every message.
	MaxFrame = 4 << 20
	// MaxRuns bounds the encoded runs of one batch.
	MaxRuns = MaxFrame - 1 - batchHeader
	// MaxAhead is how far past an edge's clock a batch may end.
	MaxAhead = 5 * sample.Second
	// ClockTolerance is how far off a source's clock must be to get an offset.
	ClockTolerance = 2 * sample.Second
)

// The first byte of each message. A gateway sends capitals, and an edge small letters.
const (
	TypeHello    = 'H'
	TypeOpen     = 'O'
	TypeBatch    = 'B'
	TypePing     = 'P'
	TypeRecalled = 'R'
	TypeWelcome  = 'w'
	TypePosition = 'p'
	TypeStatus   = 's'
	TypeRecall   = 'r'
	TypeError    = 'e'
)

var le = binary.LittleEndian

// Hello names the source. It is a gateway's first message.
type Hello struct {
	Version    int      `json:"version"`
	Turbine    int      `json:"turbine"`
	Components []string `json:"components,omitempty"`
	Recalls    bool     `json:"recalls,omitempty"` // It answers a Recall.
}

// Welcome answers Hello, and is sent again when the catalogue changes.
type Welcome struct {
	Version   int            `json:"version"`
	Clock     sample.Time    `json:"clock,string"`
	Healthy   bool           `json:"healthy"`
	Catalogue int            `json:"catalogue"`
	Kinds     []catalog.Kind `json:"kinds"`             // This source's, with its own rates.
	Timings   bool           `json:"timings,omitempty"` // The edge takes a Batch with a Timing.
}

// The codes of an Error.
const (
	CodeVersion       = "version"
	CodeForbidden     = "forbidden"
	CodeUnknownSource = "unknown_source"
	CodeNotReady      = "not_ready"
	CodeMalformed     = "malformed"
	CodeFuture        = "future"
	CodeUnknownSensor = "unknown_sensor" // The only one that leaves the connection open.
)

// Error is an edge's refusal.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Batch counts the batch at fault within its connection, from 1.
	Batch int `json:"batch,omitempty"`
}

// Errorf makes an Error.
func Errorf(code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// AppendJSON appends a Hello, Welcome or Error.
func AppendJSON(dst []byte, typ byte, message any) []byte {
	body, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	return mtls.AppendFrame(dst, []byte{typ}, body)
}

// AppendTimes appends a message that is only 64-bit numbers: Open, Ping, Position,
// or a Recalled with no batch.
func AppendTimes(dst []byte, typ byte, times ...sample.Time) []byte {
	body := append(make([]byte, 0, 64), typ)
	for _, t := range times {
		body = le.AppendUint64(body, uint64(t))
	}
	return mtls.AppendFrame(dst, body)
}

// ParseTimes reads the numbers at the start of a body.
func ParseTimes(body []byte, times ...*sample.Time) error {
	if len(body) < 8*len(times) {
		return Errorf(CodeMalformed, "a message of %d bytes is too short", len(body)+1)
	}
	for i, t := range times {
		*t = sample.Time(le.Uint64(body[8*i:]))
	}
	return nil
}

// Status is an edge's heartbeat and acknowledgement.
type Status struct {
	Acked   int // How many of this connection's batches are safe.
	Clock   sample.Time
	Ping    sample.Time // The last Ping's number, or zero.
	Held    sample.Time // How long ago that Ping came.
	Healthy bool
}

// Append appends the message.
func (s Status) Append(dst []byte) []byte {
	var healthy sample.Time
	if s.Healthy {
		healthy = 1
	}
	return AppendTimes(dst, TypeStatus, sample.Time(s.Acked), s.Clock, s.Ping, s.Held, healthy)
}

// ParseStatus reads the body of a Status.
func ParseStatus(body []byte) (s Status, err error) {
	var acked, flags sample.Time
	err = ParseTimes(body, &acked, &s.Clock, &s.Ping, &s.Held, &flags)
	s.Acked, s.Healthy = int(acked), flags&1 != 0
	return s, err
}

const batchHeader = 17

var reasons = [...]records.Reason{"", records.SourceSilent, records.SourceDropped}

// timings are in the upper half of the byte that has the reason.
var timings = [...]records.Timing{"", records.Stepped, records.Unverified}

// Batch is a span of one source's samples.
type Batch struct {
	Span   sample.Span
	Before records.Reason
	Timing records.Timing
	Runs   []byte
}

// Append appends the message.
func (b Batch) Append(dst []byte) []byte { return b.AppendAs(dst, TypeBatch) }

// AppendAs appends a Batch or a Recalled.
func (b Batch) AppendAs(dst []byte, typ byte) []byte {
	header := append(make([]byte, 0, 1+batchHeader), typ)
	header = le.AppendUint64(le.AppendUint64(header, uint64(b.Span.From)), uint64(b.Span.To))
	codes := slices.Index(reasons[:], b.Before) | slices.Index(timings[:], b.Timing)<<4
	return mtls.AppendFrame(dst, append(header, byte(codes)), b.Runs)
}

// ParseBatch reads the body of a Batch. It does not look into the runs.
func ParseBatch(body []byte) (b Batch, err error) {
	if len(body) < batchHeader || int(body[16]&15) >= len(reasons) || int(body[16]>>4) >= len(timings) {
		return b, Errorf(CodeMalformed, "a batch must start with its span and a \"before\" of 0, 1 or 2, plus 0, 16 or 32")
	}
	b.Before, b.Timing, b.Runs = reasons[body[16]&15], timings[body[16]>>4], body[batchHeader:]
	return b, ParseTimes(body, &b.Span.From, &b.Span.To)
}

// Recall asks a gateway for some kinds of a span again.
type Recall struct {
	Span  sample.Span
	Kinds []sample.KindID
}

// Append appends the message.
func (r Recall) Append(dst []byte) []byte {
	numbers := []sample.Time{r.Span.From, r.Span.To, sample.Time(len(r.Kinds))}
	for _, kind := range r.Kinds {
		numbers = append(numbers, sample.Time(kind))
	}
	return AppendTimes(dst, TypeRecall, numbers...)
}

// ParseRecall reads the body of a Recall.
func ParseRecall(body []byte) (r Recall, err error) {
	var count, kind sample.Time
	err = ParseTimes(body, &r.Span.From, &r.Span.To, &count)
	for at := 24; err == nil && count > 0; at, count = at+8, count-1 {
		err = ParseTimes(body[at:], &kind)
		r.Kinds = append(r.Kinds, sample.KindID(kind))
	}
	return r, err
}

// Reader reads messages into one buffer.
type Reader struct {
	From io.Reader
	buf  []byte
}

// Next returns a message, whose body is good until the next call.
func (r *Reader) Next() (typ byte, body []byte, err error) {
	if r.buf, err = mtls.ReadFrame(r.From, r.buf, MaxFrame); err != nil {
		return 0, nil, err
	}
	if len(r.buf) == 0 {
		return 0, nil, Errorf(CodeMalformed, "a message is empty")
	}
	return r.buf[0], r.buf[1:], nil
}
