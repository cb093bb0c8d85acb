package notify

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

func heard(s *peers.Subscriber, part string) int {
	return strings.Count(strings.Join(s.All(), "\n"), part)
}

func TestMosquittoKeepsNoAllClearOfASiteThatHasLostItsPower(t *testing.T) {
	broker := peers.Mosquitto(t, "persistence true", "persistence_location "+t.TempDir()+"/", "autosave_on_changes true", "autosave_interval 1")
	other := must.Get(connectBroker(t.Context(), broker.URL, "other", nil))
	must.Do(other.publish(t.Context(), "windsnap/other", []byte("kept"), time.Hour))
	other.leave()
	p, s := newPlant(broker.URL, 100), broker.Subscribe()
	p.life = 3 * time.Second
	stop := p.show(t)
	await(t, "renewals", func() bool { return heard(s, "status online") >= 3 && heard(s, "/turbines/100 ") >= 3 })
	broker.Kill()
	stop()
	broker.Start()
	host, port, _ := net.SplitHostPort(broker.Host)
	await(t, "only what another client left", func() bool {
		retained, _ := exec.Command("mosquitto_sub", "-h", host, "-p", port, "-t", "#", "-W", "1").Output() // It ends by its time limit.
		return string(retained) == "kept\n"
	})
}

func TestMosquittoGetsAStateThatFitsALimitWhichItDoesNotAnnounce(t *testing.T) {
	broker := peers.Mosquitto(t, "message_size_limit 2000")
	p, s := newPlant(broker.URL, 1), broker.Subscribe()
	p.states[0].Active, p.states[0].Alerts = 20, slices.Repeat([]api.StateAlert{{Message: strings.Repeat("x", 200)}}, 20)
	p.show(t)
	awaitBoard(t, s, "windsnap/hq", "online", 2)
	if state := s.Last()["windsnap/hq/farms/1/turbines/1"]; !strings.Contains(state, `"active":20`) || !strings.Contains(state, "xxx") {
		t.Errorf("the state is %s", state)
	}
}

func TestMosquittoThatAllowsAUserOneConnectionStaysOnlineThroughAnEvent(t *testing.T) {
	strict := peers.FreeHost(t) // The screen has no user, and so needs a listener without that setting.
	host, port, _ := net.SplitHostPort(strict)
	broker := peers.Mosquitto(t, "listener "+port+" "+host, "use_username_as_clientid true")
	p, s := newPlant(strings.Replace(broker.URL, broker.Host, strict, 1), 1), broker.Subscribe()
	p.show(t)
	awaitBoard(t, s, "windsnap/hq", "online", 2)
	must.Do(p.sender.Send(t.Context(), p.hook, fmt.Appendf(nil, `{"event":%q}`, api.HookTest)))
	await(t, "the event", func() bool { return heard(s, "/events/test") == 1 })
	if heard(s, "offline") > 0 {
		t.Errorf("the screen gets %q", s.All())
	}
}
