# conn-9: a mail that the server has taken is sent again and again

**Found by** an independent test of the clients and connectors. A server took the text, and refused the RSET that follows. The first alert was mailed six times in a minute, and the later ones never.

**Cause.** The library reports a failed RSET or QUIT as an error, and any error meant "send again".

**Fix.** A message that the library marks as delivered is done with.

**Left.** If a server offers NTLM and refuses it, no other way of signing in is tried.

**Test.** `TestAMailThatWasTakenIsDeliveredWhateverFollows`.
