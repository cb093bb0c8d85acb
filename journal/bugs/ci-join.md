# ci-join: tests of joining took "try another machine" for an answer

Found by running `internal/cli/install` under load, where `TestTheAuthorityOutlivesTheFirstMachine` failed. With the process stopped at random for up to 2.5 s, 10 of 32 runs failed, in seven tests.

**Cause.** A headquarters machine puts requests off unless it has proved in the last 2 s that it is current. After an election, a change can succeed a moment before the next proof,
so the test's wait for a change did not show that a join would be looked at. Any stall of 2 s does the same. The product was late, and never wrong.

**Fix.** The tests wait out those two messages, as they wait for anything else, and judge the first other answer. Virtual time was not an option: they install and run real machines on real sockets and disks.
