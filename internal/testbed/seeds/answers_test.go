package main

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const tracedAnswers = `   1.000 level=INFO msg=feed
answer: rule 1 farm1.turbine1 at 10.137 | alert 276 confirmed | raw 7204:c5ab73d4 | derived 0:00000000 | complete
answer: rule 2 farm1.turbine3 at 30.000 | warn 95 confirmed | raw 3144:30aa07ed | derived 1243:dd9dcbd7 | complete
PASS
`

func TestARecordOfAnswersReadsBack(t *testing.T) {
	want := answers{7: answersOf(outcome{trace: []byte(tracedAnswers)}), 12: answersOf(outcome{failed: true})}
	file := filepath.Join(t.TempDir(), "answers.txt")
	if err := os.WriteFile(file, want.text(), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := readAnswers(file); err != nil || !reflect.DeepEqual(got, want) || len(got[7]) != 3 {
		t.Errorf("read %v and %v, want %v", got, err, want)
	}
}

func TestAComparisonNamesThePartThatChanged(t *testing.T) {
	before := answers{7: answersOf(outcome{trace: []byte(tracedAnswers)})}
	first, _, _ := strings.Cut(tracedAnswers, "answer: rule 2")
	for _, try := range []struct {
		trace, want      string
		failed, lateOnly bool
	}{
		{trace: tracedAnswers, want: "0 of 1 seeds"},
		{trace: tracedAnswers, failed: true, lateOnly: true, want: "0 of 1 seeds"},
		{trace: tracedAnswers, failed: true, want: "+ 7 judged wrong"},
		{trace: first, want: "in time or presence: [7]"},
		{trace: tracedAnswers + first, want: "in time or presence: [7]"},
		{trace: strings.Replace(tracedAnswers, "warn 95", "warn 96", 1), want: "in alert: [7]"},
		{trace: strings.Replace(tracedAnswers, "30aa07ed", "30aa07ee", 1), want: "in raw samples: [7]"},
		{trace: strings.Replace(tracedAnswers, "complete", "partial", 1), want: "in gaps: [7]"},
	} {
		var report strings.Builder
		differing := answers{7: answersOf(outcome{[]byte(try.trace), try.failed, try.lateOnly})}.report(&report, before)
		if !strings.Contains(report.String(), try.want) || (differing == 0) != (try.want == "0 of 1 seeds") {
			t.Errorf("want %q, and %d differ in:\n%s", try.want, differing, &report)
		}
	}
}

func TestWhatTheOrderDecidesIsNoChange(t *testing.T) {
	played := func(old, now string) []answer {
		return answersOf(outcome{trace: []byte(strings.Replace(tracedAnswers, old, now, 1))})
	}
	before := answers{}
	before.add(7, played("", ""))
	before.add(7, played("c5ab73d4", "11111111"))
	before.add(7, played("at 30.000", "at 30.100"))
	for _, try := range []struct {
		old, now string
		want     int
	}{
		{"", "", 0},
		{"c5ab73d4", "22222222", 0},
		{"at 30.000", "at 30.100", 0},
		{"at 30.000", "at 30.200", 1},
		{"alert 276", "alert 277", 1},
		{"answer: rule 1", "rule 1", 1},
	} {
		var report strings.Builder
		if (answers{7: played(try.old, try.now)}).report(&report, before) != try.want {
			t.Errorf("with %q for %q:\n%s\nagainst:\n%s", try.now, try.old, &report, before.text())
		}
	}
}
