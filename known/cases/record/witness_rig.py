"""What the witness cases share. Needs open/engine/engine_rig.py on the path, as cases/run gives it."""
from engine_rig import *


def write(c, edge, lines, slot=0):
    """One write of line protocol, tried until it is acknowledged."""
    for _ in range(10):
        h = http.client.HTTPSConnection("127.0.0.1", c.influx[edge], context=c.tls, timeout=10)
        h.request("POST", "/api/v2/write?precision=ms", lines, {"Authorization": "Token " + c.tokens[1, slot]})
        r = h.getresponse()
        if r.status == 204:
            return h.close()
        time.sleep(0.5)
    broken("a write got %d %s" % (r.status, r.read()))


class Unanswered(Source):
    """MQTT at QoS 0, as Sparkplug's data is. It goes to the next edge when its connection ends.

    A moment's `acked` is when it was written to a connection, and `outlived` how long that connection then stayed open.
    """

    def qos1(self, topic, payload, v5):
        self.conn.ready(0) and self.conn.next_packet()
        self.conn.packet(0x30, struct.pack(">H", len(topic)) + topic.encode() + v5 + payload)

    def outlived(self, m):
        return min([at for at, _, _ in self.errors if at > m.acked] + [time.time()]) - m.acked
