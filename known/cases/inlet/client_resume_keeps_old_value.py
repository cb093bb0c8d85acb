#!/usr/bin/env python3
"""A gateway on the Go client sends power at 10 Hz, and a door that reports on change. It hears nothing from its controller for 15 s, and says so with Resume.
The door opens in that time, so the gateway never gets the change. A snapshot is taken of a later time.
Needs Go, and the repository's root in WINDSNAP_SOURCE. Takes a minute.

Right (promise 6: a value that may be out of date says so): the record has the door as unsure or missing, as it does after a field gateway's pause.
`control`: there is no silence, and the record has the door as open.
"""
from wires import *
from inlet_devices import take
PROGRAM = '''package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	k, silent := time.Unix(int64(must(strconv.Atoi(os.Args[3]))), 0), os.Args[4] == "silent"
	p := must(client.Publish(context.Background(), client.PublishOptions{Edges: strings.Split(os.Args[2], ","), TLS: must(client.GatewayTLS(os.Args[1])), Turbine: 1}))
	power, door := must(p.Sensors("power")), must(p.Sensors("door"))
	now := time.Now().Truncate(time.Second)
	for p.Add(door, now, 0); now.Sub(k) < time.Minute; now = now.Add(100 * time.Millisecond) {
		if now.Equal(k) && silent {
			now = now.Add(15 * time.Second)
			time.Sleep(time.Until(now))
			must(0, p.Resume(now))
			continue
		}
		time.Sleep(time.Until(now))
		if now.Equal(k.Add(5 * time.Second)) {
			p.Add(door, now, 1)
		}
		p.Add(power, now, 1000)
		must(0, p.Flush(now))
	}
}
'''
c = Cluster(sensors=DOOR, turbines=1, before=with_certificate)
source, program = os.path.join(c.top, "main.go"), os.path.join(c.top, "gateway")
open(source, "w").write(PROGRAM)
subprocess.run(["go", "build", "-o", program, source], cwd=os.environ["WINDSNAP_SOURCE"], check=True)
rule = c.rule("read door | critical if above 0.5")
c.settle()
k = int(time.time()) + 8
gateway = subprocess.Popen([program, certificate(c), ",".join(ingest_addresses(c)), str(k), "" if CONTROL else "silent"])
until(k + 36)
record = take(c, 1, k + 24, k + 32, "door")
values, unsure = [r["value"] for r in c.samples(record) or []], c.get("/alerts/%s/snapshot" % record["id"]).get("unsure")
say("coverage:", c.get("/rules/%d" % rule)["coverage"]["summary"])
if gateway.poll() is not None:
    broken("the gateway has ended")
gateway.kill()
finish(values == [1] or bool(unsure) or record["state"] == "partial", "the door is open: a %s record has it as %s, and %s as unsure" % (record["state"], values, "marks it" if unsure else "does not mark it"))
