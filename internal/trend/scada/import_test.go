package scada

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
)

// A Monday, since a weekend's night may have an hour twice.
var monday = time.Date(2024, 3, 4, 0, 0, 0, 0, time.UTC)

func goodLines(n int) string {
	var text strings.Builder
	text.WriteString("time,turbine,power,wind speed\n")
	for i := range n {
		fmt.Fprintf(&text, "%s,1,%d,7\n", monday.Add(time.Duration(i)*10*time.Minute).Format(time.DateTime), i%2000)
	}
	return text.String()
}

func imported(t *testing.T, job Import, text string) (file api.TrendFile, rows []api.TrendRow, err error) {
	job.Catalog, job.Files = catalog.Reference(1, 3), []Source{{"a.csv", func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }}}
	files, err := job.Check(t.Context())
	if err == nil {
		_, err = job.Store(t.Context(), func(_ context.Context, batch []api.TrendRow) (api.TrendsImported, error) {
			rows = append(rows, batch...)
			return api.TrendsImported{}, nil
		})
	}
	return append(files, file)[0], rows, err
}

func TestAFewOddLinesAreLeftOutAndListed(t *testing.T) {
	for line, c := range map[string]struct {
		says string
		more int // Than the values of the good lines.
	}{
		"2024-03-04 00:03:00,2,5,7":                           {"00:03:00\" is not a multiple of ten minutes", 0},
		"Total,,5,7":                                          {"is not a date", 0},
		",2,5,7":                                              {"has no time", 0},
		"2024-03-04 00:00:00,9,5,7":                           {`no turbine "9"`, 0},
		"2024-03-04 00:00:00,2,5,7,8":                         {"has 5 cells", 0},
		"2024-03-04 00:00:00,2,Err,7":                         {`"Err" is not a number`, 1},
		"1970-01-01 00:00:00,2,5,7":                           {"kept for 10000 days", 0},
		"2099-01-01 00:00:00,2,5,7":                           {"in the future", 0},
		"2024-03-04 00:00:00,1,5,7":                           {"another value", -1},
		"2024-03-04 00:00:00,1,5,7\n2024-03-04 00:00:00,1,0,": {"another value", -1},
	} {
		file, rows, err := imported(t, Import{Options: Options{KeptDays: 10_000}}, goodLines(50)+line+"\n2024-03-04 00:00:00,3,5,\n")
		if err != nil || len(rows) != 101+c.more || file.Values != len(rows) {
			t.Errorf("%s: %d values are promised and %d stored, %v", line, file.Values, len(rows), err)
		} else if !strings.HasPrefix(file.Odd[0], "line 52") || !strings.Contains(file.Odd[0], c.says) || !strings.Contains(fmt.Sprint(file.Notes), fmt.Sprint(len(file.Odd), " odd line")) {
			t.Errorf("%s: it says %q and %q", line, file.Odd, file.Notes)
		}
	}
}

func TestManyOddLinesRefuseAFile(t *testing.T) {
	for _, c := range []struct{ good, odd int }{{8, 0}, {45, 5}, {500, 10}, {14_850, 150}} {
		text := goodLines(c.good) + strings.Repeat("Total,,5,7\n", c.odd)
		if file, _, err := imported(t, Import{}, text); err != nil || len(file.Odd) != min(c.odd, listedOdd) {
			t.Errorf("%v: %d are listed, %v", c, len(file.Odd), err)
		}
		if _, rows, err := imported(t, Import{}, text+"Total,,5,7\n"); err == nil || rows != nil {
			t.Errorf("%v and one more: %d values are stored, %v", c, len(rows), err)
		}
	}
}

func TestOneLineThatPutsTheRestInDoubtRefusesAFile(t *testing.T) {
	soon := time.Now().UTC().Add(2 * time.Hour).Truncate(time.Hour).Format(time.DateTime)
	for lines, want := range map[string]string{
		"2024-10-27 02:00:00,1,5,7\n2024-10-27 02:00:00,1,6,7": "if the clocks went back",
		`2024-03-04 00:00:00,2,"1,234",7`:                      "could be 1234 or 1.234",
		soon + ",1,5,7":                                        "check --zone",
	} {
		if _, rows, err := imported(t, Import{}, goodLines(200)+lines+"\n"); !strings.Contains(fmt.Sprint(err), want) || rows != nil {
			t.Errorf("%s: %d values are stored, %v", lines, len(rows), err)
		}
	}
}

func TestRemovingTakesAValueThatABadOneContradicts(t *testing.T) {
	_, rows, err := imported(t, Import{Remove: true}, "time,turbine,power\n2024-03-04 00:00,1,-9999\n2024-03-04 00:00,1,5\n")
	if err != nil || len(rows) != 2 || !rows[0].Remove || !rows[1].Remove || *rows[0].Mean == *rows[1].Mean {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestColumnsThatNameNoSensorAreOfferedAndBroughtIn(t *testing.T) {
	const text = "time,turbine,WEC: ava. P,WEC: max. P,Ws_avg,Ws_min,Wave\n2024-03-04 00:00,1,5,6,7,3,1\n"
	if file, _, err := imported(t, Import{}, text); err == nil || strings.Join(file.Unknown, "|") != "WEC: ava. P|WEC: max. P|Ws|Wave" {
		t.Errorf("it offers %q, %v", file.Unknown, err)
	}
	file, _, err := imported(t, Import{Options: Options{Columns: map[string]string{"WEC: ava. P": "power", "WEC: max. P": "power max", "Ws": "wind speed"}}}, text)
	if got := fmt.Sprint(file.Sensors, file.LeftOut, err); got != "[{power kW [mean max] 1 5 5} {wind speed m/s [mean min] 1 7 7}] [Wave] <nil>" {
		t.Error(got)
	}
}

// contradicting has lines that give the first n of goodLines another power.
func contradicting(n int) string {
	return strings.ReplaceAll(strings.SplitN(goodLines(n), "\n", 2)[1], ",1,", ",1,10")
}

func TestAFileThatPassesItsCheckIsStoredWhole(t *testing.T) {
	file, rows, err := imported(t, Import{}, goodLines(500)+contradicting(10))
	if err != nil || file.Values != 990 || len(rows) != 990 || len(file.Odd) != 10 {
		t.Errorf("%d values are promised and %d stored, with %d odd lines, %v", file.Values, len(rows), len(file.Odd), err)
	}
}

func TestAPreviewHasNothingOfTwoValuesForOneTime(t *testing.T) {
	want, _, _ := imported(t, Import{}, goodLines(50))
	got, _, err := imported(t, Import{}, goodLines(50)+"2024-03-05 00:00:00,2,1999,20\n2024-03-05 00:00:00,2,5,21\n")
	if got.Notes, got.Odd = nil, nil; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v, %v", got, want, err)
	}
}

func TestOnlyTheFirstMomentOfSpringsMissingHourIsOdd(t *testing.T) {
	var job Import
	job.Zone = "Europe/Berlin"
	text := goodLines(50) + "2024-03-31 02:00:00,1,5,7\n"
	if file, _, err := imported(t, job, text); err != nil || len(file.Odd) != 1 {
		t.Errorf("got %q, %v", file.Odd, err)
	}
	if _, _, err := imported(t, job, text+"2024-03-31 02:10:00,1,5,7\n"); !strings.Contains(fmt.Sprint(err), "is the file in UTC") {
		t.Error(err)
	}
}
