// The API's types, which "npm run check" writes from docs/openapi.json. Zero, false and empty fields are often absent.
import type { Alert, Seal, Series } from "./schemas";

export type * from "./schemas";

/** RFC 3339 in UTC with nine decimals, so that instants compare as text. */
export type Time = string;
export type Float = Series["min"];
export type Severity = Alert["severity"];
export type State = Alert["state"];
export type Passage = Pick<Seal, "by" | "opened" | "closed" | "edition">;
export type Key = Pick<Alert, "feeder" | "turbine" | "kind" | "sensor">;
