package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// The gateway takes 25 ms to make each message, so it does not seem to be waiting for its answers.
func TestAGatewayThatSendsLiveSamplesFirstGetsToItsBacklog(t *testing.T) {
	const every, making, outage = 100 * time.Millisecond, 25 * time.Millisecond, 60 * sample.Second
	for phase := time.Duration(0); phase < 25*time.Millisecond; phase += 6 * time.Millisecond {
		story(t, func(f *farm) {
			time.Sleep(phase)
			due := time.Now()
			sendLive := func() (took time.Duration) {
				time.Sleep(time.Until(due) + making)
				sent := time.Now()
				due = due.Add(every * (1 + sent.Sub(due)/every))
				return (<-f.sendField(1, 0)).Sub(sent)
			}
			for range 20 {
				sendLive()
			}
			kept := sample.Now()
			time.Sleep(time.Duration(outage))
			back := sample.Now()
			for due = time.Now(); kept < back && sample.Now() < back+outage/4; {
				if !time.Now().Before(due) {
					sendLive()
					continue
				}
				time.Sleep(making)
				kept += 500 * sample.Millisecond
				<-f.sendField(1, sample.Now()-kept)
			}
			if kept < back {
				t.Errorf("at a phase of %v, it still had %v s to send after %v s", phase, (back - kept).Seconds(), (outage / 4).Seconds())
			}
			var took time.Duration
			for range 100 {
				took = sendLive()
			}
			if took < time.Millisecond*2 {
				t.Errorf("10 s after its backlog, an answer still takes only %v, so its entries share no syncs", took)
			}
		})
	}
}
