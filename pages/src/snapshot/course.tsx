// A slow fault on one line of time: its onset, its alert and its end, with the tested value between them.
import type { VNode } from "preact";
import { useCallback, useState } from "preact/hooks";
import { SnapshotState } from "../alerts/condition";
import { useLoad } from "../lib/api";
import { Card, Problem, Tag } from "../lib/parts";
import { go } from "../lib/router";
import type { Alert, Course, Link, Picture, Time } from "../lib/types";
import { between, capital, clock, duration, place, reading, ruleName, valueOf, what, when } from "../lib/words";
import { Chart, type Range, type Sheet } from "./chart";
import { label, rule } from "./paint";

const windowSeconds = 30;

/** A saved minute, in seconds from the alert. */
interface Minute { id: string; name: string; from: number; to: number }

function minutesOf({ alert, snapshots }: Course): Minute[] {
  const linked = snapshots.filter((s) => s.by_hand!.reason !== "oddest").map(({ id, by_hand: asked }) => ({
    id, name: capital(asked!.reason!), from: between(alert.time, asked!.window.after), to: between(alert.time, asked!.window.through),
  }));
  return [{ id: alert.id, name: "Alert", from: -windowSeconds, to: windowSeconds }, ...linked];
}

function paintCurve(sheet: Sheet, { alert, points, limits = [], step_s: step = 0, holds_s: holds = 0 }: Course): void {
  const { ctx, x, y, left, width } = sheet, at = (t: Time) => between(alert.time, t);
  for (const limit of limits) rule(sheet, left, y(Number(limit)), left + width, y(Number(limit)), "var(--bad)", [4, 3]);
  Object.assign(ctx, { strokeStyle: sheet.colour("var(--accent)"), lineWidth: 1.5, lineCap: "round" });
  ctx.beginPath();
  points.forEach((p, i) => {
    const before = points[i - 1], across = x(at(p.time));
    if (before && between(before.time, p.time) < 2 * step + holds) {
      for (const end of ["low", "high"] as const) {
        ctx.moveTo(x(at(before.time)), y(Number(before[end])));
        ctx.lineTo(across, y(Number(p[end])));
      }
    }
    ctx.moveTo(across, y(Number(p.low)));
    ctx.lineTo(across, y(Number(p.high)) - 0.01);
  });
  ctx.stroke();
  if (!alert.worst) return;
  const [across, up] = [x(at(alert.worst.time)), y(Number(alert.worst.value))], isLate = across > left + width / 2;
  ctx.strokeStyle = sheet.colour("var(--ink)");
  ctx.beginPath();
  ctx.arc(across, up, 5, 0, 2 * Math.PI);
  ctx.stroke();
  label(sheet, `Worst: ${reading(alert.worst.value, alert.unit)}`, across + (isLate ? -10 : 10), up - 10, "var(--ink)", isLate ? "right" : "left");
}

function Line({ course, current }: { course: Course; current: string }): VNode {
  const { alert, points, limits = [] } = course, minutes = minutesOf(course);
  const [view, zoom] = useState<Range>();
  const times = [...minutes.flatMap((m) => [m.from, m.to]), between(alert.time, course.span!.after), between(alert.time, course.span!.through)];
  const values = [...points.flatMap((p) => [p.low, p.high]), ...limits].map(Number);
  const [low, high] = [Math.min(...values), Math.max(...values)], room = high - low || Math.abs(high) / 10 || 1;
  const paint = useCallback((sheet: Sheet) => {
    const { ctx, x, top, height } = sheet;
    const shade = (from: number, to: number, ink: string, alpha: number) => {
      Object.assign(ctx, { fillStyle: sheet.colour(ink), globalAlpha: alpha });
      ctx.fillRect(x(from), top, Math.max(2, x(to) - x(from)), height);
      ctx.globalAlpha = 1;
    };
    for (const span of alert.unread ?? []) shade(between(alert.time, span.after), between(alert.time, span.through), "var(--hatch)", 0.5);
    for (const m of minutes) shade(m.from, m.to, "var(--accent)", m.id === current ? 0.18 : 0.07);
    paintCurve(sheet, course);
    for (const m of minutes) label(sheet, m.name, x((m.from + m.to) / 2), top + height - 9, "var(--quiet)", "center");
  }, [course, current]);
  const pick = (sheet: Sheet, across: number) => {
    const distance = (m: Minute) => Math.abs(sheet.x((m.from + m.to) / 2) - across);
    const [nearest] = minutes.filter((m) => sheet.x(m.from) - 4 < across && across < sheet.x(m.to) + 4).sort((a, b) => distance(a) - distance(b));
    if (nearest && nearest.id !== current) go(`/alerts/${nearest.id}`);
  };
  return (
    <div class="overview">
      <Chart
        x={view ?? [Math.min(...times), Math.max(...times)]} y={points.length ? [low - room / 6, high + room / 5] : undefined} ticks height={points.length ? 170 : 64}
        label="The fault from its onset to its end" paint={paint} zoom={zoom} pick={pick}
      />
      <p class="quiet">
        {points.length > 0 && `${capital(what(alert))}${alert.unit ? ` in ${alert.unit}` : ""}: the lowest and highest of each ${duration(course.step_s!)}. `}
        Times are from the alert. Click a shaded minute to open its snapshot; drag to zoom.
      </p>
    </div>
  );
}

function Saved({ link, course, current }: { link?: Link; course: Course; current: string }): VNode | null {
  if (!link) return null;
  if (link.left_out) return <Tag tone="warn">Left out: the farm had used up its budget for the day</Tag>;
  const record = course.snapshots.find((s) => s.id === link.id);
  return record ? <Opens record={record} current={current} /> : <span class="quiet">Not here yet</span>;
}

const Opens = ({ record, current }: { record: Alert; current: string }): VNode => (
  <><SnapshotState state={record.state} /> {record.id === current ? <span class="quiet">This page</span> : <a href={`/alerts/${record.id}`}>Open</a>}</>
);

function Moments({ course, current }: { course: Course; current: string }): VNode {
  const { alert } = course, { worst, latest, linked = [] } = alert;
  const saved = (link?: Link) => <Saved link={link} course={course} current={current} />;
  const moments = [
    ...(alert.onset && alert.onset !== alert.time ? [{ name: "Onset", time: alert.onset, value: "", saved: saved(linked.find((l) => l.reason === "onset")) }] : []),
    { name: "Alert", time: alert.time, value: valueOf(alert), saved: <Opens record={alert} current={current} /> },
    ...(worst ? [{ name: alert.active ? "Worst so far" : "Worst", time: worst.time, value: reading(worst.value, alert.unit), saved: null }] : []),
    ...linked.filter((l) => l.reason !== "onset").map((l) => ({ name: capital(l.reason), time: l.time, value: "", saved: saved(l) })),
    ...(alert.cleared && !linked.some((l) => l.reason === "end") ? [{ name: "Cleared", time: alert.cleared, value: "", saved: null }] : []),
    ...(latest ? [{ name: "Latest", time: latest.time, value: reading(latest.value, alert.unit), saved: null }] : []),
  ].sort((a, b) => between(b.time, a.time));
  return (
    <table>
      <thead><tr><th>Moment</th><th>Time (UTC)</th><th class="num">From the alert</th><th class="num">Value</th><th>Snapshot</th></tr></thead>
      <tbody>
        {moments.map((m) => {
          const seconds = between(alert.time, m.time);
          return (
            <tr key={m.name}>
              <td>{m.name}</td>
              <td>{when(m.time).replace(clock(m.time), clock(m.time, true))}</td>
              <td class="num">{seconds !== 0 && `${duration(Math.abs(seconds))} ${seconds < 0 ? "before" : "after"}`}</td>
              <td class="num">{m.value}</td>
              <td>{m.saved}</td>
            </tr>
          );
        })}
      </tbody>
    </table>
  );
}

/** What the farm has found among the sensors of an alert's turbine that its rule doesn't save. */
export function OtherSensors({ alert }: { alert: Alert }): VNode | null {
  const { data } = useLoad<Course>(alert.by_hand ? undefined : `/alerts/${alert.id}/course`, { every: 5000 });
  if (!data?.oddest) return null;
  const { oddest } = data, record = data.snapshots.find((s) => s.id === oddest.id);
  return (
    <p class="lead" id="other-sensors">
      {oddest.time !== alert.time && `Around ${clock(oddest.time)}: `}{oddest.words}{" "}
      {record && <><a href={`/alerts/${record.id}`}>Open them, ranked with this alert's</a> <SnapshotState state={record.state} /></>}
    </p>
  );
}

/** A linked snapshot shows the course of the first of its alerts. It takes no room for a fault that fits in its alert's window. */
export function FaultCourse({ picture }: { picture: Picture }): VNode | null {
  const own = picture.alert, isFollowed = own.onset || own.latest || own.linked;
  const id = own.by_hand ? own.by_hand.reason && own.by_hand.more_of : isFollowed && own.id;
  const { data, error } = useLoad<Course>(id ? `/alerts/${id}/course` : undefined, { every: 5000, version: own.latest?.time });
  if (!id || (own.by_hand && !data) || (data && !data.span)) return null;
  const aside = data && own.by_hand && <a href={`/alerts/${data.alert.id}`}>{place(data.alert)}: {ruleName(data.alert)}</a>;
  return (
    <Card title="From onset to end" id="course" aside={aside}>
      <Problem error={error} />
      {data && <Line course={data} current={own.id} />}
      {data?.alert.unread && (
        <p class="lead">
          The farm lacks the rule's input for {duration(data.alert.unread.reduce((sum, span) => sum + between(span.after, span.through), 0))}, which is shaded grey. A worse value may lie there.
        </p>
      )}
      {data && <Moments course={data} current={own.id} />}
    </Card>
  );
}
