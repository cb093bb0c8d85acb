package launch

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Commands says what Do takes.
const Commands = "kill, power-off, restart, pause, resume, wipe, cut-off, reconnect or end-crawl, and a node's name;\n" +
	"crawl, a node's name and the part of a core that it may use, such as 0.05;\n" +
	"link-down, link-up or grid-fault, and a farm's number; overheat, a farm's number, a turbine's and perhaps seconds;\n" +
	"or an event of a script, as JSON"

// Do carries out a command that a person typed.
func (c *Cluster) Do(line string) error {
	words := strings.Fields(line)
	if len(words) == 0 {
		return nil
	}
	if strings.HasPrefix(words[0], "{") {
		var e sim.Event
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			return err
		}
		return c.Inject(e)
	}
	onNode := map[string]func(string) error{
		"kill": c.Kill, "power-off": c.CutPower, "restart": c.Restart, "pause": c.pauseAndWait, "resume": c.Resume,
		"wipe": c.Wipe, "cut-off": c.CutOff, "reconnect": c.Reconnect, "end-crawl": c.EndRation,
	}
	verb := words[0]
	if do := onNode[verb]; do != nil && len(words) == 2 {
		return do(words[1])
	}
	if verb == "crawl" && len(words) == 3 {
		if cores, err := strconv.ParseFloat(words[2], 64); err == nil && cores > 0 && cores <= 1 {
			return c.Ration(words[1], cores)
		}
	}
	var numbers []int
	for _, word := range words[1:] {
		if n, err := strconv.Atoi(word); err == nil && n > 0 {
			numbers = append(numbers, n)
		}
	}
	switch {
	case len(numbers) != len(words)-1:
	case verb == "overheat" && (len(numbers) == 2 || len(numbers) == 3):
		return c.Inject(sim.Event{Type: sim.Overheat, Farm: numbers[0], Turbine: numbers[1], For: sample.Time(append(numbers, 0)[2]) * sample.Second})
	case verb == "grid-fault" && len(numbers) == 1:
		return c.Inject(sim.Event{Type: sim.GridFault, Farm: numbers[0]})
	case (verb == "link-down" || verb == "link-up") && len(numbers) == 1:
		return c.withRunning(Name(Satellite, numbers[0], 1), func(*process) error {
			return c.Find(Satellite, numbers[0])[0].Control().Cut(c.ctx, verb == "link-down", verb == "link-down")
		})
	}
	return fmt.Errorf("type %s", Commands)
}
