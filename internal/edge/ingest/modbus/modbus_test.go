package modbus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

const header = "name,unit,hz,on change,count,register,register type,word order,scale,offset\n"

func TestPymodbusIsReadInEveryTypeAndNeverWritten(t *testing.T) {
	device := peers.Modbus(t, peers.FreeHost(t))
	line := directtest.Connect(t, Poll, directtest.Device(header+`a,,5,,,holding 0,int16,,0.1
b,,5,,,holding 1,float32,,2,-3
c,,5,,,holding 3,uint32
d,,5,,,holding 5,float64
e,,5,,,holding 9,int32,low first
f,,5,,,holding 11,uint64,low first
g,,5,,,holding 15,int64,low first
beyond,,5,,,holding 19,int16
coil,,5,yes,2,coil 0
h,,5,yes,,discrete 0
i,,5,yes,,input 1 bit 3
`, "modbus://"+device.Host+"/3", ""))
	line.Await("every value", func(g *directtest.Got) bool {
		return g.Last("a", "b", "c", "d", "e", "f", "g", "beyond", "coil 1", "coil 2", "h", "i") == "-61.3 120 4e+09 0.1 -70000 1.099511627781e+12 NaN(bad) none 0 1 1 1" &&
			g.Warnings == "The device does not give beyond (holding 19: illegal data address)." && len(device.Requests()) >= 4
	})
	if codes := device.Requests(); !slices.Equal(codes, []string{"1", "2", "3", "4"}) {
		t.Errorf("the device got the function codes %v", codes)
	}
	device.Kill()
	line.Await("the connection's end", func(g *directtest.Got) bool { return g.Err != nil })
}

func TestBlocksHaveNoHolesAndFitARequest(t *testing.T) {
	d := directtest.Device(header+"a,,1,,100,holding 0,float32\nb,,1,,,holding 201,int16\nc,,2,,,holding 202,int16\nd,,1,,300,coil 0\ne,,1,,,holding 201 bit 2", "modbus://plc", "")
	var got []string
	for _, b := range blocksOf(d.Sensors) {
		got = append(got, fmt.Sprint(b.first, "+", b.length))
	}
	if want := "holding 202+1, coil 0+300, holding 0+124, holding 124+76, holding 201+1"; strings.Join(got, ", ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

// slowOnce is a device whose third answer takes 350 ms.
type slowOnce struct {
	Client
	requests atomic.Int32
}

func (s *slowOnce) dial() (Client, error) { return s, nil }

func (*slowOnce) Close() error { return nil }

func (s *slowOnce) ReadRegisters(_, count uint16, _ modbus.RegType) ([]uint16, error) {
	if s.requests.Add(1) == 3 {
		time.Sleep(350 * time.Millisecond)
	}
	return make([]uint16, count), nil
}

func TestAMissedPollIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := sample.Now()
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			return PollOver(ctx, new(slowOnce).dial, d.Sensors, line)
		}, directtest.Device(header+"power,,10,,,input 0,int16\nstate,,10,yes,,input 1,int16", "modbus://plc", ""))
		time.Sleep(750 * time.Millisecond)
		line.Look(func(g *directtest.Got) {
			var got []string
			for _, r := range slices.Concat(g.Readings["power"], g.Readings["state"]) {
				got = append(got, fmt.Sprint(int(r.Time-began)/1e6)+map[bool]string{true: " lost"}[r.Lost])
			}
			if want := "0, 100, 200, 500, 600, 700, 0, 200 lost, 550"; strings.Join(got, ", ") != want || !slices.Equal(g.Lacks, []direct.Cause{direct.PollMissed}) {
				t.Errorf("got %q and %v, want %s", got, g.Lacks, want)
			}
		})
	})
}

// wholeSpans notes the time in which a connection says that it lacks nothing.
type wholeSpans struct {
	direct.Line
	spans sample.Spans
}

func (w *wholeSpans) Deliver(m direct.Message) {
	if m.Lacks == "" {
		w.spans = w.spans.Add(m.Span)
	}
}

// The standby lets go of its own polls for such a time.
func TestNoWholeMessageReachesIntoASlotThatIsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 750*time.Millisecond)
		defer cancel()
		began, line := sample.Now(), &wholeSpans{Line: new(directtest.Line)}
		_ = PollOver(ctx, new(slowOnce).dial, directtest.Device(header+"power,,10,,,input 0,int16", "modbus://plc", "").Sensors, line) // It ends with ctx.
		missed := sample.Span{From: began + 300*sample.Millisecond, To: began + 500*sample.Millisecond}
		if len(line.spans) != 2 || line.spans.Meets(missed) {
			t.Errorf("it has missed %v, and says that it has %v", missed, line.spans)
		}
	})
}
