// The OPC UA status codes of a snapshot's samples.
import type { VNode } from "preact";
import { useMore } from "../lib/parts";
import type { Picture, StatusCode } from "../lib/types";
import { turbinesAmong } from "../lib/words";
import { kindsAmong, spanIn } from "./streams";

/** A line for each code. */
export function StatusCodes({ picture: p }: { picture: Picture }): VNode {
  const [shown, more] = useMore([...Map.groupBy(p.status_codes ?? [], (c) => c.code).values()], 5);
  const line = (alike: StatusCode[]): VNode => {
    const span = { after: alike.map((c) => c.after).sort()[0], through: alike.map((c) => c.through).sort().at(-1)! };
    return <p class="reason"><b>Status {alike[0].name}</b> for {kindsAmong(p, alike)} of {turbinesAmong(alike, p.alert.farm)}, within {spanIn(p, span)}.</p>;
  };
  return <>{shown.map(line)}{more}</>;
}
