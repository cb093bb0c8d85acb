"""A farm reads a turbine by Modbus. Another program fills the edges' disks. The oil overheats, and HQ shows the alert, as provisional.
A technician stops the service, frees the disk, and starts it again.

Right: the alert stands, or ends as unjudged with that time in the rule's coverage, and the gap's reason is the disk.
control: the disk is freed with no restart. three: a farm of three edges, and not one.
"""
from rollout_rig import *

sheet = "name,component,count,unit,hz,min,max,register,register type\noil temp,gearbox,1,°C,10,-50,200,holding 0,float64\n"
hot, filling = [0, 0], True


def serve(s):
    try:
        while head := s.recv(12, socket.MSG_WAITALL):
            number, _, _, unit, _, _, _ = struct.unpack(">HHHBBHH", head)
            s.sendall(struct.pack(">HHHBBBd", number, 0, 11, unit, 3, 8, 120 if hot[0] < time.time() < hot[1] else 60))
    except OSError:
        s.close()


def listen(l=socket.create_server(("127.0.0.1", 19000))):
    while True:
        spawn(serve, l.accept()[0])


def fill():
    while filling:
        for e in c.edges:
            with open(c.path(e, "data", "filler"), "ab", buffering=0) as f:
                for size in 1 << 20, 4096:
                    try:
                        while f.write(b"x" * size):
                            pass
                    except OSError:
                        pass
        time.sleep(0.3)


spawn(listen)
c = Site(edges=3 if "three" in sys.argv else 1, turbines=1, sensors=sheet, layout="farm,turbine,feeder,address\n1,1,1,modbus://127.0.0.1:19000\n")
c.halt(*c.edges)
for e in c.edges:
    c.tmpfs(e, 400)
c.start(*c.edges), c.ready(*c.edges), c.rule(HOT), c.settle()
time.sleep(20)
filler, t = spawn(fill), time.time()
hot[:] = t + 40, t + 43
time.sleep(70)
shown = c.alerts() or broken("no alert was shown")
say("HQ shows", [(a["id"], a["standing"], a["value"]) for a in shown])
control or c.halt(*c.edges)
filling = False
filler.join()
for e in c.edges:
    os.remove(c.path(e, "data", "filler"))
control or c.start(*c.edges)
time.sleep(60)
a, coverage = c.get("/alerts/" + shown[0]["id"]) or {}, c.get("/rules")[0]["coverage"]
say(a, coverage)
finish(a.get("standing") == "confirmed" or a.get("standing") == "unjudged" and coverage["farms"][0].get("unjudged"),
       "the alert is %s (%s); its record lacks %s; coverage lists %s as unjudged" % (a.get("standing", "gone"), a.get("standing_reason"), a and c.missing(a), coverage["farms"][0].get("unjudged")))
