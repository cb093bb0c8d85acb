package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Both holders of a change at 10 s went at 20 s, and a third log has some entries of that time.
func TestOnlyALogThatWasGivenEveryEntryRulesOutALostChange(t *testing.T) {
	const s, carry = sample.Second, log.Carry | log.Changes
	at := func(t sample.Time, flags log.Flags, copied bool) log.Entry {
		return log.Entry{Form: log.Field, Flags: flags, Copied: copied, Kinds: sample.KindsOf(1), Span: sample.Span{From: t - 1, To: t}}
	}
	for name, c := range map[string]struct {
		entries []log.Entry
		doubted bool
	}{
		"carries as they came":      {[]log.Entry{at(6*s, carry, false), at(12*s, carry, false)}, false},
		"signs of life either side": {[]log.Entry{at(9*s, 0, false), at(11*s, 0, false)}, false},
		"copies of carries":         {[]log.Entry{at(6*s, carry, true), at(12*s, carry, true)}, true},
		"copies of changes":         {[]log.Entry{at(9*s, log.Changes, true), at(11*s, log.Changes, true)}, true},
		"a new standby's first":     {[]log.Entry{at(11*s, 0, false), at(12*s, 0, false)}, true},
	} {
		var stored []log.Entry
		for _, e := range c.entries {
			stored = appendParsed(stored, e.Append(nil))
		}
		found := log.Found{Entries: stored}
		g := Gathered{Found: found, logs: []oneLog{{Found: found}}, doubt: doubt{lostThrough: 20 * s}}
		doubted := false
		for _, d := range g.Doubts(1) {
			doubted = doubted || d.Span.Has(10*s)
		}
		if doubted != c.doubted {
			t.Errorf("%s: doubted is %v", name, doubted)
		}
	}
}
