package sim

import (
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// Every published figure was measured on these signals. New ones need a new baseline.
func TestSignalsAreFrozen(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("a fused multiply-add may round a sample to the next step")
	}
	m, sum := newModel(t, 1, Event{Type: GridFault, Farm: 1, At: noon}, Event{Type: Overheat, Farm: 1, At: noon}), sha256.New()
	for id := 1; id <= 90; id += 7 {
		for _, k := range m.cat.Kinds {
			sum.Write(m.Turbine(1, id).AppendRuns(nil, k.ID, seconds(-1, 1)))
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "e6c0d6bf26189033" {
		t.Errorf("the signals' checksum is %s", got)
	}
}

func TestTheReferenceRulesStayQuiet(t *testing.T) {
	rules, err := os.ReadFile("../story/reference_rules.txt")
	if err != nil {
		t.Fatal(err)
	}
	cat := Fleet(11, 9, 12, false)
	m, _ := New(11, cat)
	for text := range strings.Lines(string(rules)) {
		if !strings.HasPrefix(text, "read") {
			continue
		}
		checked := lang.Check(text, cat, nil)
		if checked.Plan == nil {
			t.Fatalf("%s: %s", text, checked.Message)
		}
		c := &checked.Plan.Condition
		partitions := stage.Partitions(c, cat, 3)
		if len(partitions) == 0 {
			continue // It is for another farm.
		}
		task := stage.New(c, cat, 3, partitions[0], noon)
		task.KeepNothing()
		// Each rule gets as long as it needs to fire, and five minutes more.
		var runs []byte
		for at := noon; at < noon+min(c.WarmUp(), 70*sample.Minute)+5*sample.Minute; at += 10 * sample.Second {
			for _, g := range task.Inputs() {
				runs = m.Turbine(3, g.Turbine).AppendRuns(runs[len(runs):], g.Kind, sample.Span{From: at, To: at + 10*sample.Second})
				for r := range sample.Runs(runs) {
					task.Feed(g.Turbine, r)
				}
			}
			for _, e := range task.Advance(at+10*sample.Second, nil) {
				if e.Type == stage.Raised {
					t.Fatalf("%s raised %+v", text, e)
				}
			}
		}
	}
}
