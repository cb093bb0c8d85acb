# K82: no outside program had ever read a COMTRADE export

Found by a reading of the journal and of CI's output. Tests skip when their tool is missing, and CI installs every tool but a COMTRADE reader.

**What was done.** `TestPythonComtradeReadsCOMTRADE` was run by hand, with python-comtrade from its authors' source (commit fd8a60f). It failed at first, and the fault was the test's:
it wanted a negative zero back, but a channel's value is a·x + b, which makes that positive. Every other time and value came back bit for bit. The test now expects that, and passes.

**What is left.** CI still skips it, and says so. Neither Debian nor conda-forge has a COMTRADE reader, and CI can install no Python package from elsewhere.
One Go module that reads the format was tried, and could not be had.
