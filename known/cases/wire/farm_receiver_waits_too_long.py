"""A cut-off farm's receiver answers its first message with 503 and `Retry-After: 3600`, and would take any later one. Takes 100 s.
`mail`: a mail server instead accepts the first connection and never greets; later ones work.

Right (docs/webhooks.md: "A failed message is tried again at least each minute ... The edge's health says why it fails"): it arrives within 85 s. `control`: a plain 503.
"""
from wire_lib import *
from standins import serve_http
tries, mail = [], "mail" in sys.argv and not CONTROL
if mail:
    class Once(MailServer):
        def talk(self, sock):
            tries.append(sock)
            len(tries) > 1 and MailServer.talk(self, sock)
    more = 'url = "%s"\nfrom = "a@example.com"\nto = ["b@example.com"]\n' % Once().url
else:
    more = 'url = "%s"\nsecret = "a secret of the site"\n' % serve_http(lambda *_: (tries.append(1), (200, {}, b"") if len(tries) > 1 else (503, {} if CONTROL else {"Retry-After": "3600"}, b""))[1])
c = Cluster(turbines=1, edges=1, before=lambda c: open(c.path(c.edges[0], "settings.toml"), "a").write("\n[[receivers]]\n" + more))
c.rule("read oil temp | critical if above 95")
c.settle()
c.do("link-down 1")
Gateway(c, [1], value=spikes({1: [time.time() + 4]}, 300))
wait(lambda: tries, 40) or broken("no first try")
wait(lambda: len(tries) > 1, 85)
finish(len(tries) > 1, "%d tries in 85 s; health names the receiver: %s" % (len(tries), "eceiver" in json.dumps(c.get("/fleet", c.edges[0]))))
