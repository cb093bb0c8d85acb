package influx

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

const stopCommand sample.KindID = 47

// take commits a body, and returns the number of refusals.
func take(t *testing.T, farm *ingesttest.Log, body string) int {
	_, refused, err := newHandler(farm.Field()).commit(t.Context(), t.Context(), ingesttest.Gateway, "", newLines([]byte(body), sample.Millisecond, new(point)), 0, nil, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	return refused
}

func TestABadLineCostsNoOther(t *testing.T) {
	for first, wantRefused := range map[string]int{
		`log,turbine=1 folder="C:\logs\" 1`:                 1,
		`log,turbine=1 note="open`:                          1,
		`log,turbine=1 note="open\`:                         1,
		`log,turbine=1,a="b power=`:                         1,
		"log,turbine=1 note=\"two\ns,turbine=2 power=9\" 1": 0,
		"log,turbine=1 note=\"two\ns,turbine=2 power=9\" x": 1,
		"# a \"comment\r\n\r\n  ":                           0,
	} {
		for _, more := range []string{"", `,note="a"`, `,note=""`, `,note=" a"`} {
			farm := ingesttest.NewLog(t, catalog.Reference(1, 3))
			var body strings.Builder
			body.WriteString(first + "\n")
			for i := range sample.Time(5) {
				fmt.Fprintf(&body, "s,turbine=2 power=1%s %d\n", more, sample.Now()/sample.Millisecond-100*i)
			}
			refused := take(t, farm, body.String())
			if kept := len(farm.Points(2, power, 0)); kept != 5 || refused != wantRefused {
				t.Errorf("%d kept and %d refused of:\n%s", kept, refused, &body)
			}
		}
	}
}

func TestARefusedLineEndsTheValuesThatItNames(t *testing.T) {
	for line, wantKnown := range map[string]bool{
		`s,turbine=1 stop_command=NaN`:               false,
		`s,turbine=1 power=bad,stop\ command=1`:      false,
		`stop_command,turbine=1 value=+Inf`:          false,
		`s,quality=odd,turbine=1 stop_command=1`:     false,
		`s,turbine=1 stop_command="1"`:               false,
		`s,turbine=1 stop_command=9007199254740993i`: false,
		`s,turbine=1 stop_command=1 12x`:             false,
		`s,turbine=1 stop_command=1 1799150400`:      false,
		`s,turbine=1 power=NaN`:                      true,
		`s,turbine=2 stop_command=NaN`:               true,
	} {
		cat := catalog.Reference(1, 3)
		cat.Kinds[stopCommand].OnChange = true
		farm, now := ingesttest.NewLog(t, cat), sample.Now()
		take(t, farm, fmt.Sprint("s,turbine=1 stop_command=0 ", now/sample.Millisecond-1000))
		refused := take(t, farm, line)
		known := len(farm.Read(1, stopCommand, sample.Span{From: now + sample.Hour, To: now + sample.Hour + sample.Second}).Holes) == 0
		if refused != 1 || known != wantKnown {
			t.Errorf("%s: %d refused, and known: %v", line, refused, known)
		}
	}
}

func TestAValueThatIsNotFiniteCostsNoOtherField(t *testing.T) {
	for _, word := range []string{"nan", "NaN", "inf", "+Inf", "-inf"} {
		farm := ingesttest.NewLog(t, catalog.Reference(1, 3))
		refused := take(t, farm, fmt.Sprintf("s,turbine=1 wind_speed=%s,power=1,stop_command=%s\ns,turbine=2 power=1", word, word))
		if refused != 2 || len(farm.Points(1, power, 0)) != 1 || len(farm.Points(2, power, 0)) != 1 {
			t.Errorf("%s: %d refused, and kept %+v", word, refused, farm.Points(1, power, 0))
		}
	}
}
