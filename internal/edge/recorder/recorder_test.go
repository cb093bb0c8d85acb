package recorder

import (
	"go/build"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const second = sample.Second

var group = sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}

func seconds(from, to sample.Time) sample.Span {
	return sample.Span{From: from * second, To: to * second}
}

// temps returns what the source stage has of a span. No two values are alike.
func temps(span sample.Span) []byte {
	return edgetest.Temps(span, func(at sample.Time) float32 { return float32(at.Seconds()) })
}

// channel is a source stage's channel, which brings the first ten seconds, one at a time.
type channel struct {
	open, shut sample.Time // The markers' positions, in seconds.
	number     uint64
	edition    uint64
	// harm, if set, replaces what the channel brings of a second.
	harm func(span sample.Span) []byte
}

func (c channel) playTo(r *Recorder) {
	to := Channel{Group: group, Number: c.number}
	for n := range sample.Time(10) {
		span := seconds(n, n+1)
		if n == c.open {
			r.Marker(to, Marker{Opens: true, Position: span.From})
		}
		runs := temps(span)
		if c.harm != nil {
			runs = c.harm(span)
		}
		r.Data(to, runs, nil)
		if n >= c.open && n < c.shut {
			r.Marker(to, Marker{Closes: n+1 == c.shut, Position: span.To, Follows: span.From, Digest: sample.Digest(temps(span), span), Edition: c.edition})
		}
	}
}

func TestMovingAMarkerMovesWhatIsRecorded(t *testing.T) {
	for _, c := range []channel{{open: 2, shut: 5}, {open: 3, shut: 5}, {open: 2, shut: 8}} {
		r, window := New("a"), seconds(c.open, c.shut)
		c.playTo(r)
		if _, missing := r.Take(group, seconds(0, 10), 0); !slices.Equal(missing, sample.Spans{seconds(0, c.open), seconds(c.shut, 10)}) {
			t.Errorf("with markers around %v, it lacks %v", window, missing)
		}
		if got, _ := r.Take(group, window, 0); got == nil || !slices.Equal(got.Runs, temps(window)) || got.Mark.By != "a" {
			t.Errorf("with markers around %v, it recorded %+v", window, got)
		}
	}
}

func TestNothingIsRecordedWithoutBothMarkers(t *testing.T) {
	to, span := Channel{Group: group}, seconds(0, 1)
	opening, closing := Marker{Opens: true}, Marker{Closes: true, Position: span.To}
	for name, markers := range map[string][2][]Marker{"neither": {}, "no opening": {nil, {closing}}, "no closing": {{opening}, nil}} {
		r := New("a")
		for _, m := range markers[0] {
			r.Marker(to, m)
		}
		r.Data(to, temps(span), nil)
		for _, m := range markers[1] {
			r.Marker(to, m)
		}
		if got, _ := r.Take(group, span, 0); got != nil {
			t.Errorf("%s: it recorded %+v", name, got)
		}
	}
}

func TestAPieceMatchesItsDigestWhereverItIsCut(t *testing.T) {
	r := New("a")
	channel{open: 2, shut: 5}.playTo(r)
	const cut = 3*second + 450*sample.Millisecond
	for _, span := range []sample.Span{{From: 2 * second, To: cut}, {From: cut, To: 5 * second}} {
		got, _ := r.Take(group, span, 0)
		if got == nil || got.Mark.Digest != sample.Digest(temps(span), span) || !slices.Equal(got.Runs, temps(span)) {
			t.Errorf("%v is %+v", span, got)
		}
	}
	if left := r.Trim(0); left != 0 {
		t.Errorf("%d bytes are kept after all was taken", left)
	}
}

func TestASampleThatIsRemovedOrAlteredOnTheWayBreaksTheDigest(t *testing.T) {
	window := seconds(2, 5)
	for place, at := range map[string]sample.Time{"first": window.From + edgetest.Period, "middle": 3*second + 5*edgetest.Period, "last": window.To} {
		removed := func(span sample.Span) (runs []byte) {
			for _, part := range (sample.Spans{{From: at - 1, To: at}}).Holes(span) {
				runs = append(runs, temps(part)...)
			}
			return runs
		}
		altered := func(span sample.Span) []byte {
			return edgetest.Temps(span, func(t sample.Time) float32 {
				if t == at {
					return -1
				}
				return float32(t.Seconds())
			})
		}
		for name, harm := range map[string]func(sample.Span) []byte{"removed": removed, "altered": altered} {
			r := New("a")
			channel{open: 2, shut: 5, harm: harm}.playTo(r)
			if got, _ := r.Take(group, window, 0); got.Mark.Digest == sample.Digest(got.Runs, window) {
				t.Errorf("the window's %s sample was %s, and the digest still matches", place, name)
			}
		}
	}
}

func TestAnEarlierEditionIsNotHandedOverForALaterOne(t *testing.T) {
	r := New("a")
	channel{open: 2, shut: 5, edition: 3}.playTo(r)
	channel{open: 3, shut: 4, edition: 7, number: 1}.playTo(r)
	if _, missing := r.Take(group, seconds(2, 5), 7); !slices.Equal(missing, sample.Spans{seconds(2, 3), seconds(4, 5)}) {
		t.Errorf("of edition 7 it lacks %v", missing)
	}
	got, _ := r.Take(group, seconds(2, 5), 0)
	if got.Mark.Edition != 3 || !slices.Equal(got.Runs, temps(seconds(2, 5))) {
		t.Errorf("a mix of editions is called %d, and has %d samples", got.Mark.Edition, len(edgetest.Times(got.Runs)))
	}
}

func TestAGapAcrossMarkersIsOneGap(t *testing.T) {
	r, to := New("a"), Channel{Group: group}
	gap := func(span sample.Span) []records.Gap {
		return []records.Gap{{Span: span, Reason: records.SourceSilent, Open: true}}
	}
	r.Marker(to, Marker{Opens: true})
	for n := range sample.Time(3) {
		r.Data(to, nil, gap(seconds(n, n+1)))
		r.Marker(to, Marker{Position: (n + 1) * second, Follows: n * second})
	}
	if got, _ := r.Take(group, seconds(1, 3), 0); !slices.Equal(got.Gaps, gap(seconds(1, 3))) {
		t.Errorf("the gaps are %+v", got.Gaps)
	}
}

func TestWhatTheUplinkNeverTakesIsDropped(t *testing.T) {
	r := New("a")
	channel{open: 2, shut: 5}.playTo(r)
	if r.Trim(keepFor) == 0 {
		t.Fatal("it was dropped early")
	}
	if left := r.Trim(keepFor + 1); left != 0 {
		t.Errorf("%d bytes are left", left)
	}
}

// That is what keeps a snapshot from being a range that is pulled from a log.
func TestItCanReachNeitherTheLogNorTheLedger(t *testing.T) {
	const module = "github.com/windsnap/windsnap/"
	for reached := []string{"internal/edge/recorder"}; len(reached) > 0; reached = reached[1:] {
		pkg, err := build.ImportDir("../../../"+reached[0], 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range pkg.Imports {
			own, isOwn := strings.CutPrefix(path, module)
			if strings.HasPrefix(own, "internal/edge") || own == "internal/net/ledger" {
				t.Errorf("%s imports %s", reached[0], own)
			} else if isOwn {
				reached = append(reached, own)
			}
		}
	}
}

// playLive brings a span in tenths of a second, on a channel that is open.
func playLive(r *Recorder, to Channel, span sample.Span) {
	for from := span.From; from < span.To; from += second / 10 {
		tenth := sample.Span{From: from, To: from + second/10}
		r.Data(to, temps(tenth), nil)
		r.Marker(to, Marker{Position: tenth.To, Follows: from, Digest: sample.Digest(temps(tenth), tenth)})
	}
}

func TestAChannelGoesOnWhileItsPastIsTakenInAnyParts(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	r, to := New("a"), Channel{Group: group}
	r.Marker(to, Marker{Opens: true})
	var taken sample.Time
	for now := sample.Time(0); now < 300*second; {
		next := now + sample.Time(1+rng.IntN(80))*second/10
		playLive(r, to, sample.Span{From: now, To: next})
		now = next
		span := sample.Span{From: taken, To: min(now, taken+1+sample.Time(rng.Int64N(int64(12*second))))}
		got, missing := r.Take(group, span, 0)
		if got == nil || !slices.Equal(edgetest.Times(got.Runs), edgetest.Times(temps(span))) || got.Mark.Digest != sample.Digest(got.Runs, span) {
			t.Fatalf("%v is %+v, and lacks %v", span, got, missing)
		}
		taken = span.To
	}
	if r.Forget(group, seconds(0, 400)); r.Trim(0) != 0 {
		t.Errorf("%d bytes are kept after all was taken", r.Trim(0))
	}
}

func TestALostMarkerLeavesOutOnlyWhatItsDigestWasOf(t *testing.T) {
	r, to := New("a"), Channel{Group: group}
	r.Marker(to, Marker{Opens: true})
	playLive(r, to, seconds(0, 2))
	r.Data(to, temps(seconds(2, 3)), nil)
	playLive(r, to, seconds(3, 5))
	lost := sample.Span{From: 2 * second, To: 3*second + second/10}
	if _, missing := r.Take(group, seconds(0, 5), 0); !slices.Equal(missing, sample.Spans{lost}) {
		t.Errorf("it lacks %v", missing)
	}
	rest := sample.Span{From: lost.To, To: 5 * second}
	if got, _ := r.Take(group, rest, 0); !slices.Equal(got.Runs, temps(rest)) {
		t.Errorf("after that it has %v", edgetest.Times(got.Runs))
	}
}

func TestALiveChannelTakesFarFewerObjectsThanItHasMarkers(t *testing.T) {
	const markers = 300
	r, to, runs := New("a"), Channel{Group: group}, temps(seconds(0, 1))
	objects := testing.AllocsPerRun(3, func() {
		r.Marker(to, Marker{Opens: true})
		for n := range sample.Time(markers) {
			r.Data(to, runs, nil)
			r.Marker(to, Marker{Position: (n + 1) * second, Follows: n * second})
		}
	})
	if objects > markers/4 {
		t.Errorf("%d markers took %v", markers, objects)
	}
}
