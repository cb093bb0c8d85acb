# undeclared: what a gateway's record leaves undeclared is still a guess, with a mark

An upgrade must stop no alerting, and nothing may be acknowledged and dropped. So three guesses stay until a site runs `windsnap gateways set`, and health names each setting.

| Undeclared | Whose | The guess | Mark |
|---|---|---|---|
| `--quality` | Credentials of an earlier release | The quality 0 is good ([caveat-2](caveat-2.md)) | `quality_unknown` |
| `--aliases` | The same | Aliases hold 5 s after a gap with no birth ([wire-12](wire-12.md)) | `alias_unconfirmed` |
| `--retained` | Any | A bridge's retained value with no time is new ([pry-3](pry-3.md), [bridge-undeclared](bridge-undeclared.md)) | `may_be_replay` |

By reading, a dead gateway's replay also counts as heard, so it can interrupt a silence with no mark.

**Test.** Ordinary tests hold each guess to its mark. None is an expected failure.
