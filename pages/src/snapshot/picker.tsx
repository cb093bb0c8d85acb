// Lists one turbine's streams, to add them to the plots.
import { useEffect, useRef, useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, Problem, Twisty } from "../lib/parts";
import type { Place } from "../lib/turbines";
import type { Catalog, Kind, Picture, Series, Turbine } from "../lib/types";
import { capital, count, number, place, turbinesOf } from "../lib/words";
import { arrival, catalogPath, choiceOf, home, kindsOn, peersOf, placesOf, sameGroup, sensorName, streamName, turbineIn, upTo, type Choice } from "./streams";

export interface Choosing { picture: Picture; choices: Choice[]; choose(choices: Choice[]): void }

function Figures({ series }: { series: (Series | undefined)[] }) {
  const known = series.filter((s) => s !== undefined), some = known.filter((s) => s.min !== "NaN");
  const extreme = (pick: typeof Math.min, field: "min" | "max") => (some.length ? number(pick(...some.map((s) => Number(s[field])))) : "–");
  return (
    <>
      <td class="num">{extreme(Math.min, "min")}</td>
      <td class="num">{extreme(Math.max, "max")}</td>
      <td class="num">{known.length ? count(known.reduce((sum, s) => sum + s.count, 0)) : "–"}</td>
    </>
  );
}

function KindRows({ picture, choices, choose, at, kind, turbine, figures }: Choosing & {
  at: Place; kind: Kind; turbine?: Turbine; figures: Map<string, Series>;
}) {
  const [open, setOpen] = useState(false);
  const fresh = choiceOf(at, kind), chosen = choices.find((c) => sameGroup(c, fresh));
  const set = (next: Choice) => choose(!next.sensors.length ? choices.filter((c) => c !== chosen) : chosen ? choices.map((c) => (c === chosen ? next : c)) : [...choices, next]);
  const sensors = chosen?.sensors ?? [];
  const toggle = (sensor: number) => set({ ...(chosen ?? fresh), sensors: upTo(kind.count).filter((s) => sensors.includes(s) !== (s === sensor)) });
  const neighbours = (turbine?.neighbours ?? []).filter((id) => kindsOn(picture, at.farm, id).includes(kind));
  const peers = peersOf(picture, at, kind), hasPeers = peers.length > neighbours.length && chosen?.neighbours?.length === peers.length;
  const series = (sensor: number) => figures.get(streamName(fresh, sensor));
  return (
    <tbody>
      <tr>
        <td class="nowrap">
          <label><input type="checkbox" checked={!!chosen} onChange={() => set({ ...fresh, sensors: chosen ? [] : fresh.sensors })} /> {capital(kind.name)}</label>
          {kind.count > 1 && <> <span class="quiet">× {kind.count}</span> <Twisty open={open} label={`Sensors of ${kind.name}`} toggle={() => setOpen(!open)} /></>}
        </td>
        <td>{kind.component}</td>
        <td class="quiet">{(kind.count === 1 && kind.tags?.[0]) || kind.aliases?.[0]}</td>
        <td>{kind.unit}</td>
        <td class="num">{kind.on_change ? "on change" : `${turbine?.hz ?? kind.hz} Hz`}</td>
        <Figures series={upTo(kind.count).map(series)} />
        <td class="num">
          {neighbours.length > 0 && (
            <button class="small" aria-pressed={!!chosen?.neighbours} title={`Overlay ${turbinesOf(at.farm, neighbours)}`} onClick={() => set({ ...(chosen ?? fresh), neighbours: chosen?.neighbours ? undefined : neighbours })}>
              Neighbours
            </button>
          )}
          {peers.length > neighbours.length && (
            <button class="small" aria-pressed={hasPeers} title="Overlay one sensor of every saved turbine, and their median" onClick={() => set({ ...fresh, sensors: [sensors[0] ?? 1], neighbours: hasPeers ? undefined : peers })}>
              Peers
            </button>
          )}
        </td>
      </tr>
      {open && upTo(kind.count).map((sensor) => (
        <tr class="sub">
          <td colSpan={2}><label><input type="checkbox" checked={sensors.includes(sensor)} onChange={() => toggle(sensor)} /> {sensorName(kind, sensor)}</label></td>
          <td colSpan={3} class="quiet">{kind.tags?.[sensor - 1]}</td>
          <Figures series={[series(sensor)]} /><td />
        </tr>
      ))}
    </tbody>
  );
}

export function Picker(props: Choosing) {
  const { picture } = props, { alert } = picture;
  const [at, setAt] = useState(home(picture));
  const [search, setSearch] = useState("");
  // The figures need all of the turbine's samples to be decoded, so they wait until someone looks.
  const box = useRef<HTMLDivElement>(null);
  const [inSight, setInSight] = useState(false);
  const [version, setVersion] = useState<string>();
  useEffect(() => {
    const watch = new IntersectionObserver((entries) => setInSight(entries.at(-1)!.isIntersecting));
    watch.observe(box.current!);
    return () => watch.disconnect();
  }, []);
  useEffect(() => void (inSight && setVersion(arrival(picture))), [inSight, picture]);
  const extremes = useLoad<Series[]>(version && `/alerts/${alert.id}/extremes${query({ ...at, revision: alert.revision })}`, { version });
  const catalog = useLoad<Catalog>(version && catalogPath(picture)).data;

  const figures = new Map(extremes.data?.map((s) => [s.stream, s]));
  const turbine = turbineIn(catalog, at);
  const places = placesOf(picture);
  const words = search.toLowerCase().split(/\s+/);
  const kinds = kindsOn(picture, at.farm, at.turbine).filter((k) => {
    const text = [k.name, k.component, k.aliases, k.tags].join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  });
  const controls = (
    <>
      {places.length > 1 && (
        <select aria-label="Turbine" value={places.findIndex((p) => p.farm === at.farm && p.turbine === at.turbine)} onInput={(e) => setAt(places[Number(e.currentTarget.value)])}>
          {places.map((p, i) => <option value={i}>{place(p)}</option>)}
        </select>
      )}
      <input type="search" placeholder="Name, component or tag" aria-label="Find a stream" value={search} onInput={(e) => setSearch(e.currentTarget.value)} />
    </>
  );
  return (
    <Card title="Streams" id="streams" aside={controls}>
      <Problem error={extremes.error} />
      <div class="scroll" ref={box}>
        <table class="picker">
          <thead><tr><th>Plot</th><th>Component</th><th>Tag</th><th>Unit</th><th class="num">Rate</th><th class="num">Minimum</th><th class="num">Maximum</th><th class="num">Samples</th><th /></tr></thead>
          {kinds.map((kind) => <KindRows key={kind.id} {...props} at={at} kind={kind} turbine={turbine} figures={figures} />)}
        </table>
        {!kinds.length && <p class="empty">This snapshot has no such stream. <b>Get more</b> fetches others while the farm has them, and a rule's <code>snapshot</code> step saves them every time.</p>}
      </div>
    </Card>
  );
}
