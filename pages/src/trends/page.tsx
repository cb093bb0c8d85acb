// The Trends page: one sensor on all of a farm's turbines, over hours or years.
import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { prefix, query, useLoad } from "../lib/api";
import { Card, Field, Problem, useMore } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import { TurbineSelect } from "../lib/turbines";
import type { Alert, Catalog, CatalogFarm } from "../lib/types";
import { capital, duration, millis, number, shortTurbine } from "../lib/words";
import { isZone, moment } from "../lib/zones";
import type { Range } from "../snapshot/chart";
import { hasEvents, isCode } from "../snapshot/streams";
import { Days, SensorField, sensorNamed, SensorList, sensorsOn, useFarmsZone, ZoneField } from "./fields";
import { ImportPage } from "./import";
import { linesOf, TrendPlot, type Lines } from "./plot";
import { Scatter } from "./scatter";
import { average, daySeconds, less, statistics, trendsPath, useTable, utc } from "./table";

const lengths = { 1: "Day", 7: "Week", 30: "30 days", 90: "90 days", 365: "Year", 730: "Two years" };
const statisticNames = { mean: "Mean", min: "Lowest", max: "Highest", deviation: "Standard deviation" };
const shownAs = (v?: number, digits = 4): string => (v === undefined || Number.isNaN(v) ? "–" : number(v, digits));
const signed = (v: number): string => (v > 0 ? "+" : "") + (Number.isNaN(v) ? "–" : number(v, 3));
/** A time with no zone is in UTC, as everywhere. */
const secondsOf = (time = ""): number => Date.parse(time.replace(/[T ](\d\d:[\d:.]+)$/, "T$1Z")) / 1000;

const noSensor = (farm: CatalogFarm, name: string): Error => new Error(`farm ${farm.id} has no sensor named "${name}": choose one from the list`);

/** Lists the turbines by how far they have moved from the median, between the first and the last tenth of their own values that are drawn. */
function Ranking({ lines, unit, chosen, choose, farm }: { lines: Lines; unit: string; farm: number; chosen: number; choose(turbine: number): void }): VNode {
  const ranked = useMemo(() => [...lines.apart].map(([id, drawn]) => {
    const line = drawn.filter((v) => !Number.isNaN(v));
    const tenth = Math.ceil(line.length / 10), early = average(line.subarray(0, tenth), lines.wraps), late = average(line.subarray(-tenth), lines.wraps);
    return { id, figures: [line.length > 1 ? less(late, early, lines.wraps) : NaN, early, late, average(line, lines.wraps)] };
  }), [lines]);
  const [by, sortBy] = useState(0), size = (r: (typeof ranked)[number]) => Math.abs(r.figures[by]) || 0;
  const [listed, more] = useMore(ranked.toSorted((a, b) => size(b) - size(a) || a.id - b.id), 10);
  return (
    <Card title="Difference from the farm's median" aside={<span class="quiet">{unit && `In ${unit}. `}The largest first.</span>} id="ranking">
      <table>
        <thead>
          <tr>
            <th>Turbine</th>
            {["Change", "In its first tenth", "In its last tenth", "Throughout"].map((name, i) => (
              <th aria-sort={i === by ? "descending" : undefined}><button class="link" onClick={() => sortBy(i)}>{name}{i === by && " ↓"}</button></th>
            ))}
          </tr>
        </thead>
        <tbody>
          {listed.map(({ id, figures }) => (
            <tr key={id}>
              <td><button class="link" aria-pressed={id === chosen} onClick={() => choose(id)}>{shortTurbine(farm, id)}</button></td>
              {figures.map((v) => <td>{signed(v)}</td>)}
            </tr>
          ))}
        </tbody>
      </table>
      {more}
    </Card>
  );
}

function Readout({ lines, at, farm, chosen, zone }: { lines: Lines; zone: string; at?: number; farm: number; chosen: number }): VNode {
  const hasMedian = lines.median.length > 0, own = lines.shown.get(chosen)?.[at ?? 0];
  if (at === undefined) {
    return <span class="readout quiet">A point is {duration(lines.table.step)}. {hasMedian && "Dashed: the farm's median. "}Click a line to choose its turbine, drag to zoom, and double-click to go back.</span>;
  }
  return (
    <span class="readout">
      <b>{moment(lines.table.first + at * lines.table.step, zone)} {zone}</b>
      {[chosen > 0 && `${shortTurbine(farm, chosen)} ${shownAs(own, hasMedian ? 4 : 9)}`, hasMedian && `median ${shownAs(lines.median[at])}`].filter(Boolean).join(", ")}
    </span>
  );
}

function FarmTrends({ search, catalog, farm }: { search: Record<string, string>; catalog: Catalog; farm: CatalogFarm }): VNode {
  const { farms, fleet, node, atHQ } = useSite();
  const sensors = useMemo(() => sensorsOn(catalog, farm), [catalog, farm]);
  const sensor = sensorNamed(sensors, search.sensor);
  const [farmsZone, keepZone] = useFarmsZone(farm.id), zone = isZone(search.zone) ? search.zone : farmsZone;
  const kind = sensors.get(sensor), chosen = Number(search.turbine) || 0;
  const offered = isCode(kind) ? (["max", "min"] as const) : statistics;
  const statistic = offered.find((s) => s === search.show) ?? offered[0], days = Number(search.days) || 30;
  const now = useMemo(() => millis((fleet ?? node).now) / 1000, [sensor, days, farm]);
  const until = secondsOf(search.until) || now, span: Range = [secondsOf(search.since) || until - days * daySeconds, until];
  const asked = { farm: farm.id, sensor, span };
  const { table, error } = useTable(kind && asked, 400);
  const lines = useMemo(() => (table?.turbines.size ? linesOf(table, statistic, kind, !!search.relative) : undefined), [table, kind, statistic, search.relative]);
  const against = search.against && sensorNamed(sensors, search.against);
  const { data: found } = useLoad<Alert>(search.alert && `/alerts/${encodeURIComponent(search.alert)}`), alert = found?.farm === farm.id ? found : undefined;
  const isBlank = !!lines && [...lines.table.turbines.values()].every((own) => own[statistic].every(Number.isNaN)) && !isCode(kind);
  const [at, hover] = useState<number>();
  const set = (changes: Record<string, string | number>) => go(`/trends${query({ ...Object.fromEntries(new URLSearchParams(location.search)), farm: farm.id, sensor, ...changes })}`);
  const choose = (turbine: number) => set({ turbine: turbine || "" });
  const zoom = (to?: Range) => set({ since: to ? utc(to[0]) : "", until: to ? utc(Math.max(to[1], to[0] + 1800)) : "" });
  useTitle(`Trends of ${sensor}`);
  return (
    <>
      <div class="title">
        <h1>Trends</h1>
        {atHQ && node.you.role === "admin" ? <a class="button" href={`/trends${query({ farm: farm.id, import: "file" })}`}>Import a file…</a> : <span class="quiet">An admin can import older values at headquarters.</span>}
        <div class="filters" role="search">
          {farms.length > 1 && <Field label="Farm"><select value={farm.id} onInput={(e) => set({ farm: e.currentTarget.value, turbine: "", zone: "", alert: "" })}>{farms.map((f) => <option value={f.id}>Farm {f.id} {f.name}</option>)}</select></Field>}
          <SensorField eager label="Sensor" sensors={sensors} sensor={sensor} choose={(to) => set({ sensor: to })} />
          <SensorField eager label="Against" none="Time alone" sensors={sensors} sensor={against} choose={(to) => set({ against: to.trim() })} />
          <SensorList sensors={sensors} />
          <Field label="Turbine"><TurbineSelect farms={[farm.id]} none="None" value={{ farm: farm.id, turbine: chosen }} choose={(to) => choose(to.turbine)} /></Field>
          <Field label="The last">
            <select value={search.since || search.until ? "" : days} onInput={(e) => set({ days: e.currentTarget.value, since: "", until: "" })}>
              <option value="" hidden>As chosen</option>{Object.entries(lengths).map(([value, name]) => <option value={value}>{name}</option>)}
            </select>
          </Field>
          <Days span={span} zone={zone} choose={zoom} />
          <ZoneField label="Farm's time" zone={zone} choose={(to) => (keepZone(to), set({ zone: to }))} />
          <Field label="Show"><select value={statistic} onInput={(e) => set({ show: e.currentTarget.value })}>{offered.map((s) => <option value={s}>{statisticNames[s]}</option>)}</select></Field>
          {!isCode(kind) && <Field label="As"><select value={search.relative ?? ""} onInput={(e) => set({ relative: e.currentTarget.value })}><option value="">Measured</option><option value="true">Less the farm's median</option></select></Field>}
          <span class="buttons last">{kind && ["CSV", "Parquet"].map((name) => <a class="button" href={prefix + trendsPath(asked, 600, name.toLowerCase())} download>{name}</a>)}</span>
        </div>
      </div>
      <Problem error={kind ? error : noSensor(farm, sensor)} />
      {kind && against && (sensors.has(against)
        ? <Scatter key={`${sensor} ${against}`} {...{ catalog, farm, sensors, sensor, against, statistic, span, zone, chosen, alert, choose }} />
        : <Problem error={noSensor(farm, against)} />)}
      {kind && !error && (
        <Card title={<>{capital(sensor)} <span class="quiet">{kind.unit}</span></>} aside={<span class="quiet">{moment(span[0], zone)} to {moment(span[1], zone)} {zone}</span>}>
          <div class="trend" aria-busy={!table}>
            {isBlank && <p>These values were imported without their {statisticNames[statistic].toLowerCase()}, so show their mean.</p>}
            {lines && !isBlank && <p><Readout lines={lines} zone={zone} at={at} farm={farm.id} chosen={chosen} /></p>}
            {lines && !isBlank && <TrendPlot lines={lines} span={span} zone={zone} chosen={chosen} mark={alert && millis(alert.time) / 1000} height={380} label={`Trend of ${sensor}`} zoom={zoom} choose={choose} hover={hover} />}
            {table && !lines && <p>This machine has no trends of it for that time. Each ten minutes' values come a minute or two after they are over, once the farm's link is up. A farm keeps its last 32 days.</p>}
            {lines && !isCode(kind) && lines.shown.size < 3 && <p class="quiet">A median needs three turbines.</p>}
            {hasEvents(kind) && (
              <p><span>{isCode(kind) && "Codes are never averaged. "}<a href={`/events${query({ farm: farm.id, turbine: chosen || "", sensor, since: utc(span[0]), until: utc(span[1]) })}`}>List its changes</a></span></p>
            )}
          </div>
        </Card>
      )}
      {lines && !isBlank && lines.apart.size >= 3 && <Ranking lines={lines} unit={kind!.unit} farm={farm.id} chosen={chosen} choose={choose} />}
    </>
  );
}

export function TrendsPage({ search }: { search: URLSearchParams }): VNode {
  const { farms } = useSite(), { data: catalog, error } = useLoad<Catalog>("/catalog");
  const farm = farms.find((f) => !search.has("farm") || f.id === Number(search.get("farm")));
  if (catalog && farm && search.has("import")) return <ImportPage key={farm.id} catalog={catalog} farm={farm} />;
  if (catalog && farm) return <FarmTrends search={Object.fromEntries(search)} catalog={catalog} farm={farm} />;
  return <Problem error={catalog && (farms.length || !catalog.farms?.length) ? new Error("there is no such farm here") : error} />;
}
