// The Sensors page: what one turbine's gateways are sending, for whoever is connecting them.
import { useSite } from "./lib/site";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "./lib/api";
import { isStation } from "./lib/names";
import { Card, Field, fieldsOf, Problem, Tag, useMore } from "./lib/parts";
import { go, useTitle } from "./lib/router";
import type { Connection, Farm, Reception, Refusal, SensorState, Time } from "./lib/types";
import { between, capital, count, duration, number, place, sentence, shortTurbine, when } from "./lib/words";

/** An answer that is this many seconds old says so. */
const oldSeconds = 6;

const hertz = (hz: number): string => `${number(hz, 3)} Hz`;

function SensorRow({ sensor: s }: { sensor: SensorState }): VNode {
  const value = s.value ?? s.last_value, time = s.time ?? s.last_time;
  return (
    <tr>
      <td>{s.name} <span class="quiet">{s.tag}</span></td>
      <td class="num">{value === undefined ? "–" : `${number(value)} ${s.unit ?? ""}`}</td>
      <td class="num" data-label="at">{time ? when(time) : "–"}</td>
      <td class="num" data-label="rate">{s.hz ? hertz(s.hz) : "–"}</td>
      <td class="num" data-label="declared">{s.on_change ? "on change" : hertz(s.declared_hz)}</td>
      <td class="num" data-label="delay">{s.delay_s === undefined ? "–" : duration(s.delay_s)}</td>
      <td>{s.problems?.map((problem) => <Tag key={problem} tone="warn">{capital(problem)}</Tag>)}</td>
    </tr>
  );
}

type Filter = [words: string, set: (words: string) => void];

function Sensors({ sensors, at, filter: [words, setWords] }: { sensors: SensorState[]; at: Time; filter: Filter }): VNode {
  const troubled = sensors.filter((s) => s.problems);
  const matches = (s: SensorState): boolean => `${s.name} ${s.tag ?? ""}`.toLowerCase().includes(words.trim().toLowerCase());
  const [shown, more] = useMore([...troubled, ...sensors.filter((s) => !s.problems)].filter(matches), 100);
  const find = <input type="search" aria-label="Find a sensor" placeholder="Find a name or tag" value={words} onInput={(e) => setWords(e.currentTarget.value)} />;
  return (
    <Card title={`${count(troubled.length)} of ${count(sensors.length, "sensor")} had a problem at ${when(at)} UTC`} aside={find}>
      <table class="sensors">
        <thead>
          <tr><th>Sensor</th><th class="num">Last value</th><th class="num">At</th><th class="num">Rate</th><th class="num">Declared</th><th class="num">Delay</th><th>Problems</th></tr>
        </thead>
        <tbody>{shown.map((s) => <SensorRow key={s.stream} sensor={s} />)}</tbody>
      </table>
      {more}
    </Card>
  );
}

function Refusals({ refusals }: { refusals: Refusal[] }): VNode {
  const [shown, more] = useMore(refusals, 10);
  return (
    <Card title="Refused in the last 10 minutes">
      <table>
        <thead><tr><th>Gateway</th><th>Protocol</th><th class="num">Times</th><th class="num">Last</th><th>Why</th></tr></thead>
        <tbody>
          {shown.map((r) => (
            <tr><td>{r.gateway ?? "Not known"}</td><td>{r.protocol}</td><td class="num">{count(r.count)}</td><td class="num">{when(r.last)}</td><td class="wide">{sentence(r.message)}</td></tr>
          ))}
        </tbody>
      </table>
      {more}
    </Card>
  );
}

function Connections({ connections }: { connections: Connection[] }): VNode {
  return (
    <Card title="Connections to the turbine">
      <table>
        <thead><tr><th>Address</th><th>Edge</th><th>State</th><th>Trouble</th></tr></thead>
        <tbody>
          {connections.map((c) => (
            <tr key={c.address + c.edge}>
              <td>{c.address}</td>
              <td>{c.edge}</td>
              <td>{!c.connected ? <Tag tone="warn">Down</Tag> : c.in_use ? "In use" : "Standing by"}</td>
              <td class="wide">{c.problem ? sentence(c.problem) : c.warnings?.join(" ")}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  );
}

/** Asks once, since each answer crosses the farm's link. */
function Turbine({ farm, turbine, filter }: { farm: string; turbine: string; filter: Filter }): VNode {
  const { data, error } = useLoad<Reception>(`/turbines/${encodeURIComponent(turbine)}/sensors${query({ farm })}`);
  const { fleet } = useSite();
  if (!data) return error ? <Problem error={error} /> : <p class="quiet">Asking the farm…</p>;
  const age = fleet ? between(data.now, fleet.now) : 0;
  return (
    <>
      <p class="quiet">{place(data)}, as it was at {when(data.now)} UTC. {age > oldSeconds && <Tag tone="warn">{duration(age)} old: press Show now</Tag>}</p>
      {data.problem && <p class="problem">{data.problem}.</p>}
      {data.connections && <Connections connections={data.connections} />}
      {data.refusals.length > 0 && <Refusals refusals={data.refusals} />}
      <Sensors sensors={data.sensors} at={data.now} filter={filter} />
    </>
  );
}

/** Links to each turbine that a farm has not heard lately. */
export function SilentTurbines({ farm }: { farm: Farm }): VNode {
  const silent = farm.silent_turbines ?? [], [shown, more] = useMore(silent, 12);
  return (
    <div class="buttons">
      <Tag tone="warn">{silent.some((id) => isStation(farm.id, id)) ? count(silent.length) : count(silent.length, "turbine")} silent on farm {farm.id}</Tag>
      {shown.map((turbine) => <a key={turbine} href={`/sensors${query({ farm: farm.id, turbine })}`}>{shortTurbine(farm.id, turbine)}</a>)}
      {more}
    </div>
  );
}

export function SensorsPage({ search }: { search: URLSearchParams }): VNode {
  const farm = search.get("farm") ?? "";
  const turbine = search.get("turbine") ?? "";
  const [asked, setAsked] = useState(0);
  const filter = useState("");
  const turbines = useSite().farms.filter((f) => !farm || f.id === Number(farm)).flatMap((f) => f.turbines);
  const troubled = useSite().fleet?.farms.filter((f) => f.silent_turbines && (!farm || f.id === Number(farm)));
  useTitle("Sensors");
  const show = (e: SubmitEvent): void => {
    go(`/sensors${query({ farm, turbine: fieldsOf(e).turbine.trim() })}`);
    setAsked(asked + 1);
  };
  return (
    <>
      <div class="title"><h1>Sensors{farm && ` of farm ${farm}`}</h1></div>
      <form class="card body buttons" onSubmit={show}>
        <Field label="Turbine's number or name"><input key={turbine} name="turbine" defaultValue={turbine} list="turbines" autocomplete="off" required /></Field>
        <datalist id="turbines">{turbines.map((t) => <option value={t.name ?? t.id}>{t.name && !t.station && `turbine ${t.id}`}</option>)}</datalist>
        <button class="primary">Show now</button>
        {troubled?.map((f) => <SilentTurbines key={f.id} farm={f} />)}
      </form>
      {turbine && <Turbine key={`${farm} ${turbine} ${asked}`} farm={farm} turbine={turbine} filter={filter} />}
    </>
  );
}
