package check

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/audit/record"
)

func TestAMeansEpisodeWaitsForItsMissingMember(t *testing.T) {
	const second = record.Second
	rule := record.Rule{Window: record.Tick, Limit: 50, Clear: second}
	// Both members are at 100 from 10 to 11 s and from 20 to 21 s. The second sends nothing for a while.
	for _, c := range []struct {
		name      string
		from, to  record.Time
		startsEnd [][2]record.Time
	}{
		{"none is missing", 0, 0, [][2]record.Time{{10, 12}, {20, 22}}},
		{"it was missing at the raise", 5, 30, [][2]record.Time{{10, 12}, {20, 22}}},
		{"it is back before the next fault", 8, 15, [][2]record.Time{{10, 16}, {20, 22}}},
		{"it is just back at the next fault", 8, 20, [][2]record.Time{{10, 22}}},
		{"it is still missing at the next fault", 8, 30, [][2]record.Time{{10, 22}, {20, 22}}},
	} {
		members := make([][]point, 2)
		var means []point
		for at := second; at < 40*second; at += record.Tick {
			p := point{time: at, known: true}
			if at/second == 10 || at/second == 20 {
				p.value = 100
			}
			members[0], means = append(members[0], p), append(means, p)
			if at <= c.from*second || at >= c.to*second {
				members[1] = append(members[1], p)
			}
		}
		var got [][2]record.Time
		for _, e := range test(rule, means, members, false) {
			got = append(got, [2]record.Time{e.time / second, e.end / second})
		}
		if !slices.Equal(got, c.startsEnd) {
			t.Errorf("%s: the episodes are %v, want %v", c.name, got, c.startsEnd)
		}
	}
}
