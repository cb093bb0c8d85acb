// The Fleet page: links, backlog and machines.
import { useState } from "preact/hooks";
import { Card, Meter, Tag, Twisty } from "./lib/parts";
import { useTitle } from "./lib/router";
import { useSite } from "./lib/site";
import type { Farm, Fleet, Machine } from "./lib/types";
import { between, bytes, capital, count, duration, number, sentence, when } from "./lib/words";

/** Rules that are this many seconds behind are worth telling everyone about. */
const lagging = 10;

const lagOf = (farm: Farm) => Math.max(0, ...farm.edges.map((m) => m.horizon_lag_s));

function machineTroubles(machines: Machine[]): string[] {
  return machines.flatMap((m) => (m.state === "down" ? [`${m.name} is down.`] : (m.problems ?? []).map((p) => `${m.name}: ${sentence(p)}`)));
}

function farmTroubles(farm: Farm, atHQ: boolean): string[] {
  const since = farm.last_contact ? ` since ${when(farm.last_contact)} UTC` : "";
  if (!farm.link_up && atHQ) return [`No link to farm ${farm.id}${since}: its alerts ring on site, and will arrive here late.`];
  return [
    ...(farm.link_up ? [] : [`No link to headquarters${since}: alerts still ring here, and snapshots wait at the farm.`]),
    ...machineTroubles(farm.edges),
    ...(lagOf(farm) >= lagging ? [`A rule on farm ${farm.id} is ${duration(lagOf(farm))} behind its sensors.`] : []),
  ];
}

/** What is wrong in the fleet, in sentences. */
export function troubles(fleet: Fleet, atHQ: boolean): string[] {
  return [...(fleet.problem ? [sentence(fleet.problem)] : []), ...machineTroubles(fleet.hq ?? []), ...fleet.farms.flatMap((f) => farmTroubles(f, atHQ))];
}

const MachineState = ({ machine: m }: { machine: Machine }) => (
  <><Tag tone={({ live: "good", joining: "busy", down: "bad" } as const)[m.state]}>{capital(m.state)}</Tag> {m.leader && <Tag>Leader</Tag>}</>
);

const Budget = ({ used, of }: { used: number; of: number }) => (
  <td class="nowrap"><Meter share={of ? used / of : 0} tone={used > 0.8 * of ? "warn" : "plain"} /> {bytes(used)} <span class="quiet">of {bytes(of)}</span></td>
);

const Lag = ({ seconds }: { seconds: number }) => (seconds >= lagging ? <Tag tone="warn">{duration(seconds)} behind</Tag> : <>{duration(seconds)}</>);

function Edges({ edges }: { edges: Machine[] }) {
  return (
    <table class="inner">
      <thead>
        <tr><th>Machine</th><th>State</th><th class="num">Sensors heard</th><th class="num">Horizon lag</th><th class="num">Clock</th><th class="num">History</th><th>Hold</th><th>Outbox</th></tr>
      </thead>
      <tbody>
        {edges.map((m) => (
          <tr key={m.name}>
            <td><span class="nowrap">{m.name}</span>{m.problems?.map((p) => <p class="problem">{sentence(p)}</p>)}</td>
            <td><MachineState machine={m} /></td>
            {m.state === "down" ? <td colSpan={6} class="quiet">No figures: it does not answer.</td> : (
              <>
                <td class="num">{count(m.sensors_seen)} <span class="quiet">of {count(m.sensors_due)}</span></td>
                <td class="num"><Lag seconds={m.horizon_lag_s} /></td>
                <td class="num">{duration(m.clock_offset_s)}</td>
                <td class="num">{bytes(m.memory_bytes)}</td>
                <Budget used={m.hold_bytes} of={m.hold_budget} />
                <Budget used={m.outbox_bytes} of={m.outbox_budget} />
              </>
            )}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

function FarmRows({ farm, fleet }: { farm: Farm; fleet: Fleet }) {
  const { atHQ } = useSite();
  const [chosen, choose] = useState<boolean>();
  const open = chosen ?? (fleet.farms.length <= 2 || machineTroubles(farm.edges).length > 0);
  const live = farm.edges.filter((m) => m.state === "live").length;
  const old = atHQ && !farm.link_up ? "old" : "";
  return (
    <tbody>
      <tr>
        <td class="nowrap"><Twisty open={open} label={`Machines of farm ${farm.id}`} toggle={() => choose(!open)} /> <b>Farm {farm.id}</b> {farm.name} <span class="quiet">{count(farm.turbines, "turbine")}</span></td>
        <td>
          {farm.link_up
            ? <><Tag tone="good">Up</Tag> {farm.link_bits_per_s > 0 && `${number(farm.link_bits_per_s / 1e6, 2)} Mbps`}</>
            : <><Tag tone="bad">Down</Tag> {farm.last_contact ? `for ${duration(between(farm.last_contact, fleet.now))}` : "never heard from"}</>}
        </td>
        <td class={old}>{live < farm.edges.length ? <Tag tone="bad">{live} of {farm.edges.length} live</Tag> : `${live} live`}</td>
        <td class={`num ${old}`}>{farm.backlog_bytes ? bytes(farm.backlog_bytes) : "none"}</td>
        <td class={`num ${old}`}>{farm.oldest_unsent ? duration(between(farm.oldest_unsent, fleet.now)) : "–"}</td>
        <td class={`num ${old}`}>{count(farm.open_cuts)}</td>
        <td class={`num ${old}`}><Lag seconds={lagOf(farm)} /></td>
        <td>{farm.config >= fleet.config ? "Current" : <Tag tone="warn">Waiting for a change</Tag>}</td>
      </tr>
      {open && farm.edges.length > 0 && (
        <tr class="detail">
          <td colSpan={8}>
            {old && farm.last_contact && <p class="quiet">As last reported, at {when(farm.last_contact)} UTC.</p>}
            <div class={old}><Edges edges={farm.edges} /></div>
          </td>
        </tr>
      )}
    </tbody>
  );
}

export function FleetPage() {
  useTitle("Fleet");
  const { fleet } = useSite();
  if (!fleet) return null;
  const edges = fleet.farms.flatMap((f) => f.edges);
  const figure = (label: string, value: string) => <div><dt>{label}</dt><dd>{value}</dd></div>;
  return (
    <>
      <div class="title"><h1>Fleet</h1></div>
      <dl class="card figures">
        {figure("Links up", `${fleet.farms.filter((f) => f.link_up).length} of ${fleet.farms.length}`)}
        {figure("Edge machines live", `${edges.filter((m) => m.state === "live").length} of ${edges.length}`)}
        {figure("Waiting to be sent", bytes(fleet.farms.reduce((sum, f) => sum + f.backlog_bytes, 0)))}
        {figure("Longest horizon lag", duration(Math.max(0, ...fleet.farms.map(lagOf))))}
      </dl>
      <Card title="Farms" aside="Horizon lag is how far the slowest rule is behind the sensors.">
        <table>
          <thead>
            <tr><th>Farm</th><th>Link</th><th>Machines</th><th class="num">Backlog</th><th class="num">Oldest unsent</th><th class="num">Open snapshots</th><th class="num">Horizon lag</th><th>Rules</th></tr>
          </thead>
          {fleet.farms.map((farm) => <FarmRows key={farm.id} farm={farm} fleet={fleet} />)}
        </table>
      </Card>
      {fleet.hq && (
        <Card title="Headquarters">
          <table>
            <tbody>
              {fleet.hq.map((m) => (
                <tr key={m.name}><td class="nowrap"><b>{m.name}</b></td><td class="nowrap"><MachineState machine={m} /></td><td class="wide">{m.problems?.map((p) => <p class="problem">{sentence(p)}</p>)}</td></tr>
              ))}
            </tbody>
          </table>
        </Card>
      )}
    </>
  );
}
