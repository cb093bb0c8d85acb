"""After a restore, a company group whose admin role was taken away is admin again, before anybody has confirmed anything.

The group `duty` has the admin role at the backup, and then loses it. HQ is restored, and nobody runs `users confirm`. One of that group signs in, and makes an admin's token.
Takes 20 s. With `control`, the backup is taken after the role was taken away.

Right: "after a restore, HQ refuses the backup's people and tokens until they are confirmed", since "a backup lacks later revocations" (F20).
"""
from chore_lib import *
from office_provider import Provider, browse
c = Fleet(edges=0)
c.web["hq-1"] = c.web["hq1"]
edit_settings(c, "hq1", site='"http://%s"' % c.web["hq1"])
c.halt("hq1"), c.start("hq1"), c.ready("hq1")
provider = Provider(c)


def sign_in():
    r = browse(c, "/company")
    asked = dict(urllib.parse.parse_qsl(urllib.parse.urlparse(r.headers["Location"] or "").query))
    if "nonce" in asked:
        r = browse(c, "/company/return?code=%s&state=%s" % (asked["nonce"], asked["state"]), r.headers["Set-Cookie"].split(";")[0])
    return next((v.split(";")[0] for v in r.headers.get_all("Set-Cookie") or [] if v.startswith("windsnap_hq")), "")


is_admin = lambda cookie: browse(c, "/api/v1/audit", cookie).status == 200
old = sign_in()
is_admin(old) or broken("company sign-in failed")
control or c.backup()
c.must("PUT", "/provider", {"issuer": provider.url, "client_id": "windsnap", "client_secret": "s3cret", "grants": [{"group": "others", "role": "admin"}]})
(is_admin(old) or is_admin(sign_in())) and broken("the role was not taken away")
control and c.backup()
c.restore()
say("a local admin's token gets", c.call("GET", "/audit")[0])
c.run("hq1", "fleet")
c.run("hq1", "users", "list")
new = sign_in()
h = http.client.HTTPConnection(c.web["hq1"])
got = {"old session": is_admin(old), "new sign-in": is_admin(new)}
h.request("POST", "/api/v1/tokens", '{"name": "mine", "role": "admin"}', {"Cookie": new, "Content-Type": "application/json"})
got["made an admin's token"] = h.getresponse().status < 300
finish(not any(got.values()), "admin before any confirmation: %s" % got)
