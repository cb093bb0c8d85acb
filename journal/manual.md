# A description of the API that stays true

**Problem.** The API was described three times by hand: the Go types, `docs/api.md`, and the pages' TypeScript types. Nothing held them together.
A program in another language had no description that a tool could read.

## Options

| Option | Verdict |
|---|---|
| Write OpenAPI by hand, and generate the server's types | Not tried. The Go types are public, and several write their own JSON for speed |
| Put each route's types into the route table, and serve the description | Not tried. It adds a schema library to every machine, and still proves nothing: handlers return `any` |
| Write it in a test from the Go types and a list of calls, and then make those calls | Chosen |

The second half is what makes it true. The test calls every route, and validates request and answer against the committed file with a second library, which also refuses any field that the file lacks.
Query parameters need no parsing of the source: a route that is given an unknown one answers with the names of all that it takes.

For the pages, `json-schema-to-typescript` reads the file's schemas. Its output is not committed, since the bundle doesn't need types.

## What it found

- The first list had the wrong media type for JSON lines.
- The pages' own types said that a limit is a number. In JSON it is a `Float`, which may be text. Nothing else had drifted, but for two types that the API gives only as embedded fields.

## What it doesn't show

Each route is called once, on a backend in memory. A field that is empty there is checked only against its Go type, and so is a list that a real machine could give as `null`.
The bodies of the feed, downloads and exports are not validated, though the schemas of the first two are in the file.

## A lesson from the labels

When `hold_mb` became the budget of the whole log, its meaning turned round: full had been an emergency, and became the normal state.
The field kept its name for old programs, so nothing failed. The example Prometheus rule would have fired for ever on every edge, and the Fleet page warned of the same.
Both were found only by reading every use of the word. The settings page has a test that it lists every key, but no test can hold a meaning.
