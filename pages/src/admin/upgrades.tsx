// Upgrades over the link: the packages, the stages, and what each farm runs.
import type { VNode } from "preact";
import { useRef } from "preact/hooks";
import { call, useLoad } from "../lib/api";
import { Card, Field, FormDialog, Problem, Tag, type Tone, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { FarmUpgrade, Upgrade, Upgrades as Shown } from "../lib/types";
import { bytes, capital, when } from "../lib/words";

type Done = { done(): void };

const uploadWithin = 15 * 60_000;
const tones: Record<string, Tone> = { fetching: "busy", switching: "busy", going_back: "busy", upgraded: "good", final: "good", failed: "bad", went_back: "warn" };

const base64 = (file: File): Promise<string> => new Promise((resolve, reject) => {
  const reader = new FileReader();
  reader.onload = () => resolve((reader.result as string).split(",")[1] ?? "");
  reader.onerror = () => reject(new Error(`${file.name} can't be read`));
  reader.readAsDataURL(file);
});

function AddPackage({ done }: Done): VNode {
  const input = useRef<HTMLInputElement>(null);
  const add = async (): Promise<void> => {
    for (const file of input.current!.files!) {
      await call("POST", "/upgrades/packages", { data: await base64(file) }, AbortSignal.timeout(uploadWithin));
      done();
    }
  };
  return (
    <FormDialog title="Add a package" verb="Add" act={add}>
      <Field label="Signed .upgrade files"><input ref={input} type="file" accept=".upgrade" multiple required /></Field>
      <p class="quiet">Sign them with <code>windsnap upgrade sign</code>, away from headquarters. Nothing is sent to a farm yet.</p>
    </FormDialog>
  );
}

function stagesOf(text: string): number[][] {
  if (/[^\d\s,]/.test(text)) throw new Error("write each stage on a line, as farms' numbers with commas between them");
  return text.split("\n").map((line) => line.match(/\d+/g)?.map(Number) ?? []).filter((stage) => stage.length);
}

function Start({ releases, done }: Done & { releases: string[] }): VNode {
  const start = async ({ release, stages, trial, pause }: Record<string, string>): Promise<void> => {
    await call("POST", "/upgrades", { release, stages: stagesOf(stages), trial_s: Number(trial), pause_s: 60 * Number(pause) });
    done();
  };
  return (
    <FormDialog title="Upgrade farms" verb="Start" act={start}>
      <Field label="Release"><select name="release">{releases.map((r) => <option key={r}>{r}</option>)}</select></Field>
      <Field label="Stages, with each one's farms on a line"><textarea name="stages" rows={3} placeholder="All farms: one, then two, then four, and so on" /></Field>
      <Field label="Each edge's trial, in seconds"><input name="trial" type="number" min={1} max={300} defaultValue="60" required /></Field>
      <Field label="Pause between stages, in minutes"><input name="pause" type="number" min={0} max={10080} defaultValue="10" required /></Field>
      <p class="quiet">Edges restart one at a time. One that fails goes back by itself, and that stops the rest.</p>
    </FormDialog>
  );
}

function Latest({ upgrade: u }: { upgrade: Upgrade }): VNode {
  const title = `The upgrade to ${u.release}, started by ${u.by} at ${when(u.started)},`, stage = `stage ${u.stage} of ${u.stages.length}`;
  if (u.state === "stopped") return <p class="problem" role="alert">{title} has stopped in {stage}: {u.why}.</p>;
  if (u.state === "done") return <p>{title} is done.</p>;
  return <p>{title} {u.next_stage ? `has done ${stage}. The next begins at ${when(u.next_stage)}` : `is in ${stage}`}.</p>;
}

export function Upgrades(): VNode {
  const { showDialog } = useSite();
  const { data, error, reload } = useLoad<Shown>("/upgrades", { every: 2000 });
  const [farms, more] = useMore(data?.farms ?? [], 20);
  const isRunning = data?.latest?.state === "running", releases = [...new Set(data?.packages.map((p) => p.release).reverse())];
  const ask = (label: string, title: string, path: string, warning: string, farm?: number): VNode => {
    const act = () => call("POST", `/upgrades/${path}`, path === "stop" ? undefined : { farms: farm ? [farm] : [] }).then(reload);
    return <button class="small" onClick={() => showDialog(<FormDialog title={title} verb={label} act={act}><p>{warning}</p></FormDialog>)}>{label}…</button>;
  };
  const back = "Edges restart one at a time, with the release that they have kept. An upgrade that is under way stops.";
  const final = "Edges may then store their data in the new release's formats. They can't go back after that.";
  const row = (f: FarmUpgrade): VNode => (
    <tr key={f.farm}>
      <td class="nowrap">Farm {f.farm}</td>
      <td class="nowrap" title={f.edges.map((e) => `${e.name}: ${e.release ?? "out of reach"}`).join("\n")}>{f.releases.join(", ")}</td>
      <td class="wide">{f.state !== "idle" && <Tag tone={tones[f.state]}>{capital(f.state.replace("_", " "))}</Tag>} <span class="quiet">{f.detail}</span></td>
      <td class="num">{f.kept && ask("Go back", `Have farm ${f.farm} go back to ${f.kept}?`, "back", back, f.farm)}</td>
    </tr>
  );
  const mayGoBack = data?.farms.some((f) => f.kept);
  return (
    <Card title="Upgrades" id="upgrades" aside={<button class="small" onClick={() => showDialog(<AddPackage done={reload} />)}>Add a package…</button>}>
      <Problem error={error} />
      <div class="body stack">
        {data?.packages.length === 0 && <p class="quiet">No package yet.</p>}
        {data?.packages.map((p) => <p key={p.release + p.processor}>Release {p.release} for {p.processor} <span class="quiet" style={{ overflowWrap: "anywhere" }}>{bytes(p.bytes)}, signed by {p.key}</span></p>)}
        {data?.latest && <Latest upgrade={data.latest} />}
      </div>
      <table class="managed"><tbody>{farms.map(row)}</tbody></table>
      {more}
      <div class="body buttons">
        {isRunning && ask("Stop", "Stop the upgrade?", "stop", "No more farms begin, and those that are half way go back. Those that have finished stay.")}
        {!isRunning && releases.length > 0 && <button class="small" onClick={() => showDialog(<Start releases={releases} done={reload} />)}>Upgrade farms…</button>}
        {mayGoBack && ask("All go back", `Have every farm go back from ${data?.latest?.release}?`, "back", back)}
        {mayGoBack && !isRunning && ask("Make final", "Make the upgrade final on every farm that has finished?", "final", final)}
      </div>
    </Card>
  );
}
