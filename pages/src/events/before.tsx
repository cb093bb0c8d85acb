// What a snapshot's turbines said in its window, and in the day before.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, useMore } from "../lib/parts";
import type { EventLog, Picture } from "../lib/types";
import { instant, millis } from "../lib/words";
import { daySeconds } from "../trends/table";
import { entriesOf, EventTable, Hidden } from "./table";

const mostEvents = 200;

/** It is asked for more often while its last minutes have yet to arrive. */
const refreshMs = ({ gaps, until }: EventLog): number => (gaps.some((g) => g.reason === "no_record" && g.through === until) ? 30_000 : 300_000);

/** It takes no room if no sensor has events. */
export function EventsBefore({ picture: { alert, window } }: { picture: Picture }): VNode | null {
  const [except, setExcept] = useState<string[]>([]);
  const turbines = alert.turbine ? [alert.turbine] : (alert.by_hand?.turbines ?? []);
  const asked = { farm: alert.farm, turbine: turbines.map(String), since: instant(millis(window.after) - 1000 * daySeconds), until: window.through, except };
  const all = useLoad<EventLog>(`/events${query({ ...asked, limit: mostEvents })}`, { every: refreshMs }), isCrowded = !!all.data?.next;
  const codes = useLoad<EventLog>(isCrowded ? `/events${query({ ...asked, only: "codes", limit: mostEvents })}` : undefined, { every: refreshMs });
  const { data, error } = isCrowded ? codes : all;
  const [shown, more] = useMore(data ? entriesOf(data) : [], 10, 50);
  if (!shown.length && !except.length && !error && !isCrowded) return null;
  return (
    <Card title="Codes, states and switches of the day before" id="events" aside={<a href={`/events${query(asked)}`}>Open in Events</a>}>
      {error && <p class="lead quiet">The event log can't be read: {error.message}.</p>}
      <Hidden sensors={except} show={() => setExcept([])} />
      {isCrowded && <p class="lead">That day has over {mostEvents} changes, so this leaves out the switches. <a href={`/events${query({ ...asked, only: "switches" })}`}>List those</a></p>}
      {data && !data.events.length && <p class="lead">No change{isCrowded && " of a code or state"} is listed.</p>}
      <EventTable entries={shown} hasPlaces={turbines.length !== 1} hide={(sensors) => setExcept([...except, ...sensors])} />
      {more || ((data?.next || data?.more_gaps) && <p class="lead">That day has more than fit here. Open it in Events.</p>)}
    </Card>
  );
}
