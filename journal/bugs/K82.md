# K82: no outside program had ever read a COMTRADE export

Found by a reading of the journal and of CI's output. Tests skip when their tool is missing, and CI installs every tool but a COMTRADE reader.

**What was done.** `TestPythonComtradeReadsCOMTRADE` was run by hand, with python-comtrade from its authors' source (commit fd8a60f). It failed at first, and the fault was the test's:
it wanted a negative zero back, but a channel's value is a·x + b, which makes that positive. Every other time and value came back bit for bit. The test now expects that, and passes.

**What is left.** CI still skips it, and says so. Searches for the format's name and its standards' numbers found no reader in Debian 12, one for its name none in conda-forge, and neither a list of npm's packages nor the name `comtrade` there gave one. CI can install no Python package from elsewhere.
One Go module that reads the format was tried, and could not be had.

Mail over TLS with a password had no test either. `TestMailGoesOverTLSWithAPassword` now sends to a local server by STARTTLS and by `smtps`, with a right and a wrong password, and sees that a server with another's certificate is told none. It found no fault.

**State.** No fault of the product is known, and no promise is broken. Only CI's reach is short.
