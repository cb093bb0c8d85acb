"""Mosquitto bridges to the farm with the manual's settings. A Sparkplug node reports the turbine's state on change, and answers requests for a rebirth.
Another gateway sends oil temp. The bridge's edge is killed, and the bridge moves to the next. 30 s later the oil overheats while the turbine is producing. Takes 80 s.

Right (promises 7 and 8; one edge dead costs seconds): the alert is raised. `control`: no edge is killed.
"""
from wire_lib import *
c = Cluster(turbines=1, sensors=SENSORS + "turbine state,control,1,,1,0,20,state,yes\n")
rule = c.rule("read oil temp | only while producing | critical if above 95")
c.settle()
port, conf = free_port(), os.path.join(c.top, "mosquitto.conf")
open(conf, "w").write("""user root
listener %d 127.0.0.1
allow_anonymous true
max_inflight_messages 1000
max_queued_messages 100000
queue_qos0_messages true
connection windsnap
addresses %s
round_robin true
restart_timeout 2
keepalive_interval 5
bridge_cafile %s
remote_username gateway
remote_password %s
topic windsnap/# out 1
topic spBv1.0/# out 1
topic spBv1.0/+/NCMD/+ in 1
""" % (port, " ".join("127.0.0.1:%d" % c.mqtt[e] for e in c.edges), c.path("hq-1", "data", "credentials", "ca.pem"), c.gateway_token))
log = os.path.join(c.top, "mosquitto.log")
broker = subprocess.Popen(["mosquitto", "-c", conf], stderr=open(log, "w"))
time.sleep(3)
node, births, plan = Mqtt(c, broker=port, client="T1", keep_alive=600), [], {}
node.send(0x82, b"\0\1" + text("spBv1.0/farm/NCMD/T1") + b"\0")
def live():
    while True:
        births.append(time.time())
        node.publish("spBv1.0/farm/NBIRTH/T1", payload(0, metric("bdSeq", 1, kind=8), metric("turbine state", 1, ms(), alias=1)), 0)
        while node.read(600)[0] >> 4 != 3:
            pass
threading.excepthook = lambda _: None
spawn(live)
Gateway(c, [1], value=spikes(plan, 5), timeout=1)
k = int(time.time()) + 15
plan[1] = [k - 9, k + 30]
until(k)
used = int(re.findall(r"Connecting bridge.*:(\d+)\)", open(log).read())[-1])
CONTROL or c.do("kill " + next(e for e in c.edges if c.mqtt[e] == used))
until(k + 55)
times = [round(ts(a["time"]) - k) for a in c.alerts()]
say(open(log).read()[-500:], c.get("/rules/%d" % rule)["coverage"])
broker.kill()
finish(times == [-9, 30], "alerts at %s s of [-9, 30]; the node was asked for %d rebirths after the kill" % (times, sum(t > k for t in births)))
