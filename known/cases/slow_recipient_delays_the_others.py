"""A mail webhook has six recipients. The server takes 30 s to answer for the first three, as one does that asks a dead domain about them. A gearbox overheats.
Takes a minute. With `control` it refuses those at once.

Right (docs/webhooks.md: a recipient "whom the server refuses delays no other"): the other three are told within 10 s; here, 15.
"""

from outs import *

TO, most = ["crew%d@example.com" % i for i in range(3)], 100
DEAD = ["gone%d@example.org" % i for i in range(3)]
told, slots = {}, threading.Semaphore(most)


class Server(socketserver.StreamRequestHandler):
    def handle(self):
        reply = lambda text: self.wfile.write(text.encode() + b"\r\n")
        if not slots.acquire(blocking=False):
            return reply("421 4.7.0 too many connections")
        try:
            reply("220 mail ready")
            to = []
            for line in self.rfile:
                verb = line[:4].upper()
                if verb == b"QUIT":
                    return reply("221 bye")
                if verb == b"RCPT" and b"gone" in line:
                    time.sleep(0 if CONTROL else 30)
                    reply("450 4.1.2 domain not found")
                    continue
                if verb == b"RCPT":
                    to.append(re.search(b"<(.*)>", line).group(1))
                if verb == b"DATA":
                    reply("354 go on")
                    list(iter(self.rfile.readline, b".\r\n"))
                    time.sleep(0.3)
                    for address in to:
                        told.setdefault(address, time.time())
                reply("250 ok")
        finally:
            slots.release()


socketserver.ThreadingTCPServer.request_queue_size = 100
server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Server)
spawn(server.serve_forever)
c = Cluster(edges=1, turbines=1)
c.rule("read oil temp | critical if above 95")
c.must(
    "POST",
    "/webhooks",
    {"url": "smtp://127.0.0.1:%d" % server.server_address[1], "from": "windsnap@example.com", "to": DEAD + TO, "events": ["alert_raised"]},
)
c.settle()
k = int(time.time()) + 5
Gateway(c, [1], value=spikes({1: [k]}, 1000))
wait(lambda: len(told) == len(TO), 100)
after = sorted(round(t - k) for t in told.values())
say("told after", after)
late = len(TO) - sum(t <= 15 for t in after)
finish(not late, "%d of %d recipients had no mail 15 s after a critical alert; the last had it after %d s" % (late, len(TO), max(after)))
