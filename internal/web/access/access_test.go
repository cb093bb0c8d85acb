package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
)

func TestThrottle(t *testing.T) {
	var throttle Throttle
	now := time.Unix(1_800_000_000, 0)
	tries := func(name func(int) string, addr func(int) string) (n int) {
		for n < 1000 && throttle.Try(name(n), addr(n), now) == 0 {
			n++
		}
		return n
	}
	same := func(text string) func(int) string { return func(int) string { return text } }
	each := func(n int) string { return fmt.Sprint(n) }
	for _, c := range []struct {
		what       string
		name, addr func(int) string
		later      time.Duration
		want       int
	}{
		{"one name from one address", same("ann"), same("a"), 0, 5},
		{"that name from elsewhere", same("ann"), same("b"), 0, 5},
		{"a minute later", same(" ANN"), same("a"), time.Minute, 1},
		{"many names from one address", each, same("c"), 0, 60},
		{"one name from many addresses", same("bob"), each, 0, 100},
	} {
		now = now.Add(c.later)
		if got := tries(c.name, c.addr); got != c.want {
			t.Errorf("%s: %d tries, want %d", c.what, got, c.want)
		}
	}
	for i := range 200 {
		if throttle.Try("cat", "d", now) != 0 {
			t.Fatalf("right password %d was throttled", i)
		}
		throttle.Forgive("cat", "d")
	}
}

func TestNothingMatchesWhatIsNotThere(t *testing.T) {
	state := State{Accounts: []Account{{Name: "ann", Role: api.Admin}}}
	if state.FindToken("") != nil || state.Accounts[0].Password.Matches("") {
		t.Error("an empty secret matched an account that has none")
	}
	if Allows(api.Admin, "") || Allows("", api.Viewer) || Allows("", "") {
		t.Error("an empty role allows something")
	}
}

func TestNames(t *testing.T) {
	var state State
	for name, ok := range map[string]bool{"Åsa O'Neil": true, "ci@site-3": true, "": false, "=cmd": false, "..": false, "a/b": false, "a\nb": false} {
		if err := state.Add(Account{Name: name, Role: api.Viewer}); (err == nil) != ok {
			t.Errorf("%q: %v", name, err)
		}
	}
}
