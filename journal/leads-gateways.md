# Leads about field gateways

| Lead, found by reading | Outcome |
|---|---|
| `MayHaveHeard` may end a true silence | It did, in a test of the stage: see [away-silence](bugs/away-silence.md) |
