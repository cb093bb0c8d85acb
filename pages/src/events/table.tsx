// Events and gaps on one line of time, the newest first.
import type { VNode } from "preact";
import { Tag } from "../lib/parts";
import type { EventGap, EventLog, Time, TurbineEvent } from "../lib/types";
import { capital, clock, day, place, turbinesOf } from "../lib/words";

export type Entry = { time: Time; event: TurbineEvent; gap?: undefined } | { time: Time; gap: EventGap; event?: undefined };

const reasons = { left_out: "Left out", unseen: "Not seen", bad_quality: "Bad quality", unsure: "Unsure", no_record: "No record" };

/** A gap has its place by its end. */
export const entriesOf = ({ events, gaps }: EventLog): Entry[] =>
  [...events.map((event) => ({ time: event.time, event })), ...gaps.map((gap) => ({ time: gap.through, gap }))].sort((a, b) => Number(a.time < b.time) - Number(a.time > b.time));

const moment = (t: Time, ms = false): string => `${day(t)} ${clock(t, ms)}`;
const spanOf = ({ after, through }: EventGap): string => `${moment(after)} to ${day(after) === day(through) ? clock(through) : moment(through)}`;

interface Props {
  entries: Entry[];
  hasPlaces: boolean;
  /** Leaves some sensors out of the list. */
  hide(sensors: string[]): void;
}

export function EventTable({ entries, hasPlaces, hide }: Props): VNode | null {
  if (!entries.length) return null;
  return (
    <table class="events">
      <thead><tr><th>Time (UTC)</th>{hasPlaces && <th>Where</th>}<th>What</th></tr></thead>
      <tbody>
        {entries.map(({ event, gap }) => (
          <tr class={gap && "quiet"}>
            <td>{event ? moment(event.time, true) : spanOf(gap)}</td>
            {hasPlaces && <td>{event ? place(event) : `Farm ${gap.farm}, ${turbinesOf(gap.farm, gap.turbines)}`}</td>}
            <td>
              {gap && <><Tag tone={gap.reason === "no_record" ? "plain" : "warn"}>{reasons[gap.reason]}</Tag>{" "}</>}
              {capital((event ?? gap).text)}
              {gap?.reason === "left_out" && <>{" "}<button class="small" onClick={() => hide(gap.sensors)}>Hide {gap.sensors.length > 1 ? "these" : "it"}</button></>}
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

export const Hidden = ({ sensors, show }: { sensors: string[]; show(): void }): VNode | null =>
  sensors.length ? <p class="lead">This leaves out {sensors.join(", ")}. <button class="small" onClick={show}>Show all</button></p> : null;
