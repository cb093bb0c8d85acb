// Importing a SCADA system's file. Headquarters reads it, as "windsnap trends import" would, and nothing is stored before its preview has been seen.
import type { VNode } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { base64Of, call, query } from "../lib/api";
import { Card, Field, Problem, useAction, useMore } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import { TurbineSelect } from "../lib/turbines";
import type { Catalog, CatalogFarm, TrendFile, TrendFileImport, TrendFileImported } from "../lib/types";
import { count, millis, number } from "../lib/words";
import { moment } from "../lib/zones";
import { SensorField, SensorList, sensorNamed, sensorsOn, ZoneField, type Sensors } from "./fields";

const maxMB = 50, answerWithin = 30 * 60_000;

type Options = Omit<TrendFileImport, "name" | "data">;

/** The reader names the command's flags, which are fields here. */
const fields: Record<string, string> = { turbine: "“Turbine”", zone: "“Time zone”", stamps: "“A time is the”", dates: "“Dates”", decimal: "“Decimal mark”", column: "“Columns” below", farm: "“Farm”" };
const onPage = (message: string): string => message.replace(/such as --zone /g, "such as ").replace(/(?<= |^)--([a-z]+)/g, (flag, name) => fields[name] ?? flag);

async function send(file: File, options: Options, signal = new AbortController().signal): Promise<TrendFileImported> {
  if (file.size > maxMB * 1e6) throw new Error(`${file.name} has over ${maxMB} MB: gzip it, split it, or use "windsnap trends import"`);
  return call("POST", "/trends/file", { ...options, name: file.name, data: await base64Of(file) }, AbortSignal.any([signal, AbortSignal.timeout(answerWithin)]));
}

/** It gives nothing that is of another file or other options than these. unknown grows, so that a column keeps its field. */
function usePreview(file: File | undefined, options: Options): { found?: TrendFileImported; error?: Error; unknown: string[] } {
  const [got, setGot] = useState<{ file?: File; options?: Options; found?: TrendFileImported; error?: Error; unknown: string[] }>({ unknown: [] });
  useEffect(() => {
    if (!file) return;
    const stop = new AbortController();
    const keep = (found?: TrendFileImported, error?: Error): void => {
      if (!stop.signal.aborted) setGot((old) => ({ file, options, found, error, unknown: [...new Set([...(old.file === file ? old.unknown : []), ...(found?.file.unknown ?? [])])] }));
    };
    send(file, { ...options, dry_run: true }, stop.signal).then(keep, (error: Error) => keep(undefined, error));
    return () => stop.abort();
  }, [file, options]);
  return got.file !== file ? { unknown: [] } : got.options === options ? got : { unknown: got.unknown };
}

function Contents({ file, zone }: { file: TrendFile; zone: string }): VNode {
  const [sensors, more] = useMore(file.sensors ?? [], 20);
  return (
    <>
      <p class="lead" role="status">
        <b>{count(file.values, "value")} of {count(file.sensors?.length ?? 0, "sensor")} on {count(file.turbines, "turbine")}</b>, from {moment(millis(file.since!) / 1000, zone)} to {moment(millis(file.until!) / 1000, zone)} {zone}.
      </p>
      <table>
        <thead><tr><th>Sensor</th><th>Has</th><th class="num">Values</th><th class="num">Lowest mean</th><th class="num">Highest mean</th><th>Unit</th></tr></thead>
        <tbody>
          {sensors.map((s) => <tr><td>{s.sensor}</td><td>{s.figures.join(", ")}</td><td class="num">{count(s.values)}</td><td class="num">{number(s.lowest)}</td><td class="num">{number(s.highest)}</td><td>{s.unit}</td></tr>)}
        </tbody>
      </table>
      {more}
    </>
  );
}

function LeftOut({ file }: { file: TrendFile }): VNode {
  const [odd, more] = useMore(file.odd ?? [], 10), columns = file.left_out ?? [];
  return (
    <Card title="Left out" id="import-left">
      <ul class="notes stack body">
        {columns.length > 0 && <li>{count(columns.length, "column")}, for naming no sensor.</li>}
        {file.notes?.map((note) => <li>{note}</li>)}
        {odd.map((line) => <li class="quiet">{line}</li>)}
        {!columns.length && !file.notes && <li>Only cells with no number, such as empty ones.</li>}
      </ul>
      {more}
    </Card>
  );
}

function Columns({ names, sensors, given, give }: { names: string[]; sensors: Sensors; given: Record<string, string>; give(columns: Record<string, string>): void }): VNode {
  const [shown, more] = useMore(names, 24, 1000);
  const choose = (name: string, typed: string): void => {
    const sensor = typed.trim() && sensorNamed(sensors, typed), others = Object.entries(given).filter(([other]) => other !== name);
    if (sensor !== (given[name] ?? "")) give(Object.fromEntries(sensor ? [...others, [name, sensor]] : others));
  };
  return (
    <Card title="Columns" id="import-columns" aside="To bring one in, name its sensor, and add min, max or std if it is no mean.">
      <div class="filters body">{shown.map((name) => <SensorField key={name} label={name} none="Left out" sensors={sensors} sensor={given[name]} choose={(to) => choose(name, to)} />)}</div>
      {more}
      <SensorList sensors={sensors} />
    </Card>
  );
}

export function ImportPage({ catalog, farm }: { catalog: Catalog; farm: CatalogFarm }): VNode {
  useTitle("Import trends");
  const { farms } = useSite(), sensors = useMemo(() => sensorsOn(catalog, farm), [catalog, farm]);
  const [file, setFile] = useState<File>(), [options, setOptions] = useState<Options>({ farm: farm.id }), [done, setDone] = useState<TrendFileImported>();
  const { found, error, unknown } = usePreview(file, options), storing = useAction();
  const set = (changes: Options): void => (setOptions({ ...options, ...changes }), setDone(undefined), storing.forget());
  const pick = (input: HTMLInputElement): void => (setFile(input.files![0]), set({ columns: {} }));
  // A browser tells of no change if the same file is chosen again, as after it has been mended.
  const forget = (input: HTMLInputElement): void => ((input.value = ""), pick(input));
  const choice = (label: string, name: "dates" | "decimal", values: string[]): VNode => (
    <Field label={label}><select onInput={(e) => set({ [name]: e.currentTarget.value })}><option value="">As the file shows</option>{values.map((v) => <option>{v}</option>)}</select></Field>
  );
  const problem = found?.problem ?? error?.message, sound = found && !problem ? found.file : undefined;
  const drawn = sound && `/trends${query({ farm: farm.id, sensor: sound.sensors?.[0].sensor, turbine: options.turbine, since: sound.since, until: sound.until, zone: options.zone })}`;
  return (
    <>
      <div class="title"><h1><a href={`/trends${query({ farm: farm.id })}`}>Trends</a> / Import</h1></div>
      <fieldset class="card body stack" id="import" disabled={storing.busy}>
        <p>Ten-minute values from a SCADA system, as CSV of up to {maxMB} MB, which may be gzipped. They replace earlier imports, and never what windsnap has measured.</p>
        <div class="filters">
          {farms.length > 1 && <Field label="Farm"><select value={farm.id} onInput={(e) => go(`/trends${query({ farm: e.currentTarget.value, import: "file" })}`)}>{farms.map((f) => <option value={f.id}>Farm {f.id} {f.name}</option>)}</select></Field>}
          <Field label="File"><input type="file" onClick={(e) => forget(e.currentTarget)} onChange={(e) => pick(e.currentTarget)} /></Field>
          <Field label="Turbine"><TurbineSelect farms={[farm.id]} none="As a column says" value={{ farm: farm.id, turbine: Number(options.turbine) }} choose={(to) => set({ turbine: String(to.turbine || "") })} /></Field>
          <ZoneField label="Time zone" none="The file's, or UTC" zone={options.zone ?? ""} choose={(zone) => set({ zone })} />
          <Field label="A time is the"><select onInput={(e) => set({ stamped_at_end: !!e.currentTarget.value })}><option value="">Start of ten minutes</option><option value="end">End of ten minutes</option></select></Field>
          {choice("Dates", "dates", ["day-first", "month-first"])}
          {choice("Decimal mark", "decimal", ["point", "comma"])}
        </div>
        <label><input type="checkbox" onInput={(e) => set({ remove: e.currentTarget.checked })} /> Take away what importing this file has added</label>
        {file && !found && !error && <p class="quiet" role="status">Reading {file.name}…</p>}
        <Problem error={problem ? new Error(onPage(problem)) : storing.error} />
        {done ? (
          <p role="status">
            <b>{options.remove ? "Removed" : "Imported"} {count(done.stored, "value")}.</b> {done.measured > 0 && `Left ${count(done.measured, "value")} ${options.remove ? "that this file had not added" : "as windsnap has measured them"}. `}<a href={drawn}>Show in Trends</a>
          </p>
        ) : sound && (
          <div class="buttons">
            <button class="primary" onClick={() => storing.run(async () => setDone(await send(file!, options)))}>{options.remove ? "Remove" : "Import"} {count(sound.values, "value")}</button>
            <span class="quiet">{storing.busy ? "Storing. Keep this page open: an import that stops is safe to run again." : "Nothing has been changed yet."}</span>
          </div>
        )}
      </fieldset>
      {sound && <Card title={options.remove ? "To be removed" : "To be stored"} id="import-stored"><Contents file={sound} zone={options.zone || "UTC"} /></Card>}
      {found && (sound || found.file.notes) && <LeftOut file={found.file} />}
      {unknown.length > 0 && <fieldset disabled={storing.busy}><Columns names={unknown} sensors={sensors} given={options.columns ?? {}} give={(columns) => set({ columns })} /></fieldset>}
    </>
  );
}
