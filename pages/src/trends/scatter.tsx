// One sensor against another, for a turbine and its peers: is it hot, or only working hard?
import type { VNode } from "preact";
import { useCallback, useMemo, useState } from "preact/hooks";
import { Card, Problem } from "../lib/parts";
import type { Alert, Catalog, CatalogFarm, Kind } from "../lib/types";
import { capital, count, duration, millis, number, shortTurbine, turbinesOf } from "../lib/words";
import { moment } from "../lib/zones";
import { Chart, type Range, type Sheet } from "../snapshot/chart";
import type { Sensors } from "./fields";
import { rangeOf } from "./plot";
import { daySeconds, stepFor, useTable, type Statistic, type Table } from "./table";

/** A longer step would average the loads away, so a large farm has fewer peers drawn. */
const mostSteps = 10_000, mostPoints = 50_000;

/** Power or, for power itself, the wind. A site has its own names, of which the shortest is taken for the plainest. */
export function usualAgainst(names: string[], sensor: string): string | undefined {
  const plainest = (pattern: RegExp) => names.filter((name) => pattern.test(name)).sort((a, b) => a.length - b.length)[0];
  return [plainest(/\bpower\b/i), plainest(/\bwind ?speed\b/i)].find((name) => name && name !== sensor);
}

/** The turbines that have both kinds: those that are wanted first, then the first's neighbours, and then the nearest numbers of its model. */
function peersOf(catalog: Catalog, farm: CatalogFarm, kinds: Kind[], wanted: number[]): number[] {
  const own = kinds.filter((k) => !k.of_farm), first = farm.turbines.find((t) => t.id === wanted[0]);
  const rank = (t: CatalogFarm["turbines"][number]): number => (wanted.includes(t.id) ? 0 : first?.neighbours?.includes(t.id) ? 1 : t.model === first?.model ? 2 : 3);
  return farm.turbines.filter((t) => (own.length ? own : kinds.slice(0, 1)).every((k) => catalog.models[t.model].kinds.includes(k.id)))
    .sort((a, b) => rank(a) - rank(b) || Math.abs(a.id - (first?.id ?? 0)) - Math.abs(b.id - (first?.id ?? 0))).map((t) => t.id);
}

interface Point { turbine: number; time: number; x: number; y: number }

/** A lone station's values stand for every turbine. */
const linesFor = (table: Table, kind: Kind, turbine: number) => table.turbines.get(kind.of_farm && table.turbines.size === 1 ? [...table.turbines.keys()][0] : turbine);

function pointsOf(turbines: number[], [up, along]: Table[], kinds: Kind[], statistic: Statistic): Point[] {
  const shift = (up.first - along.first) / up.step;
  return turbines.flatMap((turbine) => {
    const ys = linesFor(up, kinds[0], turbine)?.[statistic] ?? [], xs = linesFor(along, kinds[1], turbine)?.mean ?? [];
    return [...ys].map((y, i) => ({ turbine, time: up.first + i * up.step, x: xs[i + shift] ?? NaN, y })).filter((p) => !Number.isNaN(p.x + p.y));
  });
}

interface Props {
  catalog: Catalog; farm: CatalogFarm; sensors: Sensors; sensor: string; against: string; statistic: Statistic;
  span: Range; zone: string; chosen: number; alert?: Alert;
  choose(turbine: number): void;
}

export function Scatter({ catalog, farm, sensors, sensor, against, statistic, span, zone, chosen, alert, choose }: Props): VNode {
  const kinds = [sensors.get(sensor)!, sensors.get(against)!], step = stepFor(span, mostSteps), marked = alert?.turbine ?? chosen;
  const peers = peersOf(catalog, farm, kinds, [chosen, marked].filter(Boolean));
  const turbines = peers.slice(0, Math.max(2, Math.floor((mostPoints * step) / (span[1] - span[0])))).sort((a, b) => a - b);
  const asked = (name: string) => ({ farm: farm.id, sensor: name, span, turbines: sensors.get(name)!.of_farm ? undefined : turbines });
  const up = useTable(turbines.length ? asked(sensor) : undefined, mostSteps), along = useTable(turbines.length ? asked(against) : undefined, mostSteps);
  const points = useMemo(() => (turbines.length ? up.table && along.table && pointsOf(turbines, [up.table, along.table], kinds, statistic) : []), [up.table, along.table, statistic, turbines.join()]);
  const ranges = useMemo(() => (["x", "y"] as const).map((axis) => rangeOf([Float64Array.from(points ?? [], (p) => p[axis])])), [points]);
  const [zoomed, zoom] = useState<Range>(), [picked, pick] = useState<Point>();
  // An alert on trends is of the last ten minutes that had ended.
  const at = alert ? millis(alert.time) / 1000 - (alert.on_trends ? 600 : 0) : NaN;
  const before = useMemo(() => points?.filter((p) => p.turbine === marked && p.time <= at && p.time > at - daySeconds) ?? [], [points, marked, at]);
  const own = before.find((p) => at < p.time + step);
  const paint = useCallback(({ ctx, x, y, colour }: Sheet): void => {
    const dots = (some: Point[], ink: string, size: number, globalAlpha: number): void => {
      Object.assign(ctx, { fillStyle: colour(ink), globalAlpha });
      for (const p of some) ctx.fillRect(x(p.x) - size / 2, y(p.y) - size / 2, size, size);
    };
    dots(points!.filter((p) => p.turbine !== chosen), "var(--quiet)", 2.5, points!.length > 5000 ? 0.2 : 0.5);
    dots(points!.filter((p) => p.turbine === chosen), "var(--accent)", 3, 0.7);
    dots(before, "var(--alert)", 4, 1);
    if (!own) return;
    Object.assign(ctx, { strokeStyle: colour("var(--bad)"), lineWidth: 2.5 }).beginPath();
    ctx.arc(x(own.x), y(own.y), 8, 0, 2 * Math.PI);
    ctx.stroke();
  }, [points, chosen, before]);
  const clicked = ({ x, y }: Sheet, atX: number, atY: number): void => {
    const away = (p: Point): number => Math.hypot(x(p.x) - atX, y(p.y) - atY), near = points!.reduce((a, b) => (away(b) < away(a) ? b : a));
    pick(away(near) < 12 ? near : undefined);
  };
  const told = (p: Point): string => `${shortTurbine(farm.id, p.turbine)}, ${moment(p.time, zone)} ${zone}: ${number(p.y, 4)} ${kinds[0].unit ?? ""} at ${number(p.x, 4)} ${kinds[1].unit ?? ""}`;
  const drawn = new Set(points?.map((p) => p.turbine)), others = [...drawn].filter((id) => id !== chosen);
  return (
    <Card id="scatter" title={<>{capital(sensor)} <span class="quiet">{kinds[0].unit}</span> against {against} <span class="quiet">{kinds[1].unit}</span></>} aside={`A point is the measured ${statistic} of ${duration(step)}. Click one to read it.`}>
      <Problem error={up.error ?? along.error} />
      <div class="trend" aria-busy={!points && !up.error && !along.error}>
        {points?.length === 0 && <p>No turbine has trends of both for that time.</p>}
        {points && points.length > 0 && (
          <>
            <p class="keys">
              {chosen > 0 && <span class="state busy">{shortTurbine(farm.id, chosen)}{!drawn.has(chosen) && " has no values of both"}</span>}
              {others.length > 0 && <span class="state plain">{capital(turbinesOf(farm.id, others))}{turbines.length < peers.length && `, of ${count(peers.length)}: a shorter time shows more`}</span>}
              {before.length > 0 && <span class="state alert">The day before the alert</span>}
              {alert && <span class="state bad"><a href={`/alerts/${alert.id}`}>The alert</a>{own ? `, ringed. ${told(own)}` : turbines.includes(marked) ? " has no point: its ten minutes are outside this time, or lack values so far" : " is of none of these turbines"}</span>}
            </p>
            <Chart x={zoomed ?? ranges[0]} y={ranges[1]} ticks xUnit={kinds[1].unit ?? ""} height={380} label={`${capital(sensor)} against ${against}`} paint={paint} zoom={zoom} pick={clicked} />
            {picked && points.includes(picked) && <p class="keys" role="status">{told(picked)} {picked.turbine !== chosen && <button class="small" onClick={() => choose(picked.turbine)}>Choose {shortTurbine(farm.id, picked.turbine)}</button>}</p>}
          </>
        )}
      </div>
    </Card>
  );
}
