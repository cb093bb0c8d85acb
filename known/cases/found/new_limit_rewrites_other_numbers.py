"""Change a limit, by the page's two requests, on a rule whose name and message also tell its gate, which has the same number.

Right: the words on the gate stay, since the gate does. control: the gate is at 40.
"""
from steward_rig import *

c = Site(edges=0)
words = "Oil above 60 while nacelle above %d" % (40 if control else 60)
c.rule('read oil temp | only while nacelle temp above %s | alert if above 60 | message "%s"' % (words[-2:], words), words)
old = c.must("GET", "/rules")[0]
new = c.must("POST", "/rules/limits", {"texts": [old["text"]], "names": [old["name"]], "from": "60", "to": "65"})[0]
c.must("POST", "/rules/apply", {"confirm": True, "rules": [{"name": old["name"], "new_name": new["name"], "text": new["text"], "version": old["version"]}]})
now = c.must("GET", "/rules")[0]
finish(now["name"].endswith(words[-2:]) and now["text"].endswith(words[-2:] + '"'), "%s: %s" % (now["name"], now["text"]))
