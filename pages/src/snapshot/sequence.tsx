// The alerts that share a snapshot: in order and, for a storm, by turbine and time.
import type { VNode } from "preact";
import { useCallback, useMemo, useState } from "preact/hooks";
import { flood } from "../alerts/fold";
import { tied, usualClockError } from "../alerts/ties";
import { Card, SeverityMark, Tag, useMore } from "../lib/parts";
import { go } from "../lib/router";
import { useSite } from "../lib/site";
import type { Alert } from "../lib/types";
import { between, clock, count, duration, offset, place, valueOf, what, within } from "../lib/words";
import { Chart, type Range, type Sheet } from "./chart";
import { ClockError } from "./clockerror";
import { label } from "./paint";

/** An alert, and its seconds after the first. */
interface Event { alert: Alert; at: number }

const inks = { warn: "var(--warn)", alert: "var(--alert)", critical: "var(--bad)" };

/** The events that can't be put before or after one. */
function tiedWith(events: Event[], e: Event, error: number): Event[] {
  return events.filter((other) => tied(e.alert, other.alert, other.at - e.at, error));
}

function Overview({ events, firstTied, current }: { events: Event[]; firstTied: boolean; current: string }) {
  const last = events.at(-1)!.at, margin = Math.max(last * 0.03, 0.005);
  const { farms } = useSite(); // The labels have their turbines' names.
  const [view, zoom] = useState<Range>();
  const row = (e: Event) => e.alert.turbine ?? 0;
  const [top, bottom] = events.reduce(([low, high], e) => [Math.min(low, row(e)), Math.max(high, row(e))], [Infinity, 0]);
  const pad = Math.max(0.6, (bottom - top) / 25);
  const paint = useCallback((sheet: Sheet) => {
    const { ctx, x, y } = sheet, size = Math.max(2.5, Math.min(10, Math.abs(y(1) - y(0)) - 1));
    for (const [severity, ink] of Object.entries(inks)) {
      ctx.fillStyle = sheet.colour(ink);
      ctx.beginPath();
      for (const e of events) if (e.alert.severity === severity) ctx.rect(x(e.at) - 3, y(row(e)) - size / 2, 6, size);
      ctx.fill();
    }
    const ring = (e: Event, text: string) => {
      Object.assign(ctx, { strokeStyle: sheet.colour("var(--ink)"), lineWidth: 1.5 });
      ctx.beginPath();
      ctx.arc(x(e.at), y(row(e)), 8, 0, 2 * Math.PI);
      ctx.stroke();
      const late = x(e.at) > sheet.left + sheet.width / 2;
      label(sheet, `${text}: ${within(e.alert)}`, x(e.at) + (late ? -13 : 13), y(row(e)), "var(--ink)", late ? "right" : "left");
    };
    const own = events.find((e) => e.alert.id === current);
    if (own && own !== events[0] && (own.at > 0 || row(own) !== row(events[0]))) ring(own, "This alert");
    ring(events[0], firstTied ? "Tied for first" : "First");
  }, [events, firstTied, current, farms]);
  const pick = (sheet: Sheet, x: number, y: number) => {
    const distance = (e: Event) => Math.hypot(sheet.x(e.at) - x, sheet.y(row(e)) - y);
    const nearest = events.reduce((a, b) => (distance(b) < distance(a) ? b : a));
    if (distance(nearest) < 10) go(`/alerts/${nearest.alert.id}`);
  };
  return (
    <div class="overview">
      <Chart x={view ?? [-margin, last + margin]} y={[bottom + pad, top - pad]} wholeNumbers ticks height={Math.min(320, 110 + 8 * (bottom - top))} label="Alerts by turbine and time" paint={paint} zoom={zoom} pick={pick} />
      <p class="quiet">A row for each turbine, and seconds after the first alert. Click a mark to open that alert; drag to zoom.</p>
    </div>
  );
}

/** members is newest first, as a search gives them; cut says that there are older ones. */
export function Sequence({ members, cut, current }: { members: Alert[]; cut: boolean; current: string }): VNode | null {
  // A withdrawn alert is no event, and must not pass for the first.
  const standing = useMemo(() => members.filter((a) => a.standing !== "withdrawn"), [members]);
  return standing.length ? <Events members={standing} withdrawn={members.length - standing.length} cut={cut} current={current} /> : null;
}

function Events({ members, withdrawn, cut, current }: { members: Alert[]; withdrawn: number; cut: boolean; current: string }): VNode {
  const [error, setError] = useState(usualClockError);
  const events = useMemo(() => members.toReversed().map((alert) => ({ alert, at: between(members.at(-1)!.time, alert.time) })), [members]);
  const storm = events.length > flood;
  const [shown, more] = useMore(events, storm ? 0 : flood, 50);
  const first = events[0], turbines = new Set(members.flatMap((a) => a.turbine ?? [])).size;
  const rivals = new Set(tiedWith(events, first, error).map((e) => e.alert.turbine).filter((t) => t && t !== first.alert.turbine)).size;
  return (
    <Card title="Sequence of events" aside={turbines > 1 && <ClockError whose="turbine" error={error} setError={setError} />}>
      {events.length > 1 && (
        <p class="lead">
          <b>{count(events.length, "alert")}{turbines > 0 && ` on ${count(turbines, "turbine")}`} in {duration(events.at(-1)!.at)}.</b>{" "}
          {cut ? "The snapshot has earlier alerts too. The first of these" : "The first"} was{" "}
          <a href={`/alerts/${first.alert.id}`}>{what(first.alert)} on {within(first.alert)}</a> at {clock(first.alert.time, true)}
          {rivals > 0 && `, tied with ${count(rivals, "other turbine")} within the clock error`}.
        </p>
      )}
      {withdrawn > 0 && <p class="lead quiet">Left out: {count(withdrawn, "withdrawn alert")}.</p>}
      {storm && <Overview events={events} firstTied={rivals > 0} current={current} />}
      {shown.length > 0 && (
        <table>
          <thead><tr><th>Time (UTC)</th><th class="num">After the first</th><th>Order</th><th>Severity</th><th>Where</th><th>What</th><th class="num">Value</th></tr></thead>
          <tbody>
            {shown.map((e) => (
              <tr key={e.alert.id} aria-current={e.alert.id === current}>
                <td>{clock(e.alert.time, true)}</td>
                <td class="num">{offset(e.at, 3)}</td>
                <td>{tiedWith(events, e, error).length > 0 ? <Tag title="Another alert is closer in time than the clocks can tell apart.">Tied</Tag> : events.indexOf(e) + 1}</td>
                <td><SeverityMark severity={e.alert.severity} /></td>
                <td><a href={`/alerts/${e.alert.id}`}>{place(e.alert)}</a></td>
                <td>{what(e.alert)} {e.alert.standing === "provisional" && <Tag tone="warn">Provisional</Tag>}</td>
                <td class="num">{valueOf(e.alert)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {more}
    </Card>
  );
}
