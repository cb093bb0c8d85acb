// How far a snapshot's times can be trusted.
import type { VNode } from "preact";
import { useMore } from "../lib/parts";
import type { Picture, Timing } from "../lib/types";
import { turbinesAmong } from "../lib/words";
import { kindsAmong, spanIn } from "./streams";

/** A line for each word that some streams' times have, other than those that can be trusted. */
export function DoubtfulTimes({ picture: p }: { picture: Picture }): VNode {
  const doubtful = p.timings?.filter((t) => t.timing !== "measured") ?? [];
  const [shown, more] = useMore([...Map.groupBy(doubtful, (t) => `${t.timing} ${t.stall?.after}`).values()], 5);
  const line = (alike: Timing[]): VNode => {
    const latest = alike.reduce((a, b) => ((b.lag_ns ?? 0) > (a.lag_ns ?? 0) ? b : a));
    const span = { after: alike.map((t) => t.after).sort()[0], through: alike.map((t) => t.through).sort().at(-1)! };
    return <p class="reason"><b>Times {latest.timing === "arrival" ? "of arrival" : latest.timing.replace("_", " ")}</b> for {kindsAmong(p, alike)} of {turbinesAmong(alike, p.alert.farm)}, within {spanIn(p, span)}. {latest.detail}</p>;
  };
  return <>{shown.map(line)}{more}</>;
}
