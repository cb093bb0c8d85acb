// Which of a snapshot's values may be out of date or misread.
import type { VNode } from "preact";
import { useMore } from "../lib/parts";
import type { Picture, Unsure } from "../lib/types";
import { turbinesAmong, when } from "../lib/words";
import { kindsAmong, spanIn } from "./streams";

/** A line for each reason. */
export function UnsureValues({ picture: p }: { picture: Picture }): VNode {
  const [shown, more] = useMore([...Map.groupBy(p.unsure ?? [], (u) => u.reason).values()], 5);
  const line = (alike: Unsure[]): VNode => {
    const span = { after: alike.map((u) => u.after).sort()[0], through: alike.map((u) => u.through).sort().at(-1)! };
    const since = alike.map((u) => u.since).sort()[0];
    return (
      <p class="reason">
        <b>Values unsure</b> for {kindsAmong(p, alike)} of {turbinesAmong(alike, p.alert.farm)}, within {spanIn(p, span)}. They are in doubt since {when(since)} UTC. {alike[0].detail}
      </p>
    );
  };
  return <>{shown.map(line)}{more}</>;
}
