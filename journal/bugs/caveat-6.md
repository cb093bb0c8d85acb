# caveat-6: a folder's profile took the user's token, or any file

**Found by** an independent trial of the manual's stated limits.

**It showed** as `rules list` sending `WINDSNAP_TOKEN`, and then a private file, to the address in a cloned folder.

**Cause.** The profile was used with no question.

**Fix.** A command uses none of it until the user has trusted that path with those contents.

**Test.** `TestAFoldersProfileGetsNoSecretUntilItIsTrusted` in `cli`.

**Not chosen.** Allowing a profile whose token lies beside it would still send a typed password to its address.

**Cost.** A script that uses such a profile needs `--trust-folder` once.
