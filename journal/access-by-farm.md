# Access by farm, and company sign-in

A contractor for one farm read another's alerts, and deleted a rule of the whole fleet. The options were weighed on paper.

| Option | Outcome |
|---|---|
| A check in each handler | There are some 80 routes, and a new one would leak by default |
| Filter the answers | Exports, CSV and metrics each need a filter of their own |
| **Run the same routes on a backend that knows only those farms** | Chosen. A new method doesn't compile until it is limited |

The feed and two metrics bypass the backend, so they have checks of their own. Release 0.3.0 ignores a field that it doesn't know, and would have given such an account the whole fleet. So the stored role has a prefix that it refuses.

## Losing access at the provider

| Option | Outcome |
|---|---|
| Short sessions, renewed by a redirect | A wall screen loses its place and its sound every few minutes |
| Back-channel logout | The provider must be able to reach HQ, and it doesn't tell of groups |
| **Use the refresh token while a session is in use** | Chosen |

A provider may allow each refresh token once, so the machines take turns through the archive. The token is sealed with the session's cookie, which HQ doesn't keep.
