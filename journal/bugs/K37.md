# K37: with two edges dead, Fleet says that the link is down

**Found by** a test of the pages with a farm's quorum lost: the Link column, Try and Sensors all blamed a link that was up.

**Cause.** Only a farm's leader holds its link, so neither end can tell a lost quorum from a lost link.

**Fix.** Nothing claims to know. Headquarters shows "No contact" and names both causes, and a farm with no leader shows "Not known". `link_up` is still false then: it says whether the farm is connected.

**Test.** The test of Fleet in `pages/test/truth.test.js`.
