// One rule: its editor and read-back, and beside them how it is doing.
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { call, useLoad } from "../lib/api";
import { Card, Field, FormDialog, Problem, Tag, useAction } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Check, Rule, RuleChange } from "../lib/types";
import { Editor, example } from "./editor";
import { History } from "./history";
import { Coverage, WhyNot } from "./watching";

const pauseMs = 200;

const examples = {
  "Too hot": example,
  "Too low, while producing": "read gearbox oil pressure | only while producing | critical if below 1.5 bar for 10s",
  "The odd one out": "read gearbox oil temp | rolling mean 10 min | compare with farm | warn if above 8°C for 30 min",
  "A sensor gone quiet": "read gearbox temps | warn if silent for 30s",
};

/** Checks a text once typing pauses. The last result stays until the next has come. */
function useCheck(text: string) {
  const [got, setGot] = useState<{ text: string; check?: Check; error?: Error }>();
  useEffect(() => {
    if (!text.trim()) return setGot(undefined);
    let wanted = true, timer: number;
    const ask = async () => {
      try {
        const check = await call<Check>("POST", "/rules/check", { text });
        if (wanted) setGot({ text, check });
      } catch (error) {
        if (!wanted) return;
        setGot({ text, error: error as Error });
        timer = setTimeout(ask, 3000);
      }
    };
    timer = setTimeout(ask, got ? pauseMs : 0);
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [text]);
  return { ...got, current: got?.text === text ? got.check : undefined };
}

function ReadBack({ check, fix }: { check: Check; fix?(text: string): void }) {
  return (
    <>
      {check.outcome !== "ok" && (
        <div class={`verdict ${check.outcome}`} role="status">
          <p>{check.message}</p>
          {check.fix && <div class="fix"><pre>{check.fix}</pre><button disabled={!fix} onClick={() => fix!(check.fix!)}>Use this</button></div>}
        </div>
      )}
      {check.read_back && (
        <div class="read-back">
          <h3>Read-back</h3>
          {check.notes?.map((note) => <p><b>{note}</b></p>)}
          <p>{check.read_back}</p>
        </div>
      )}
    </>
  );
}

const Remove = ({ rule }: { rule: Rule }) => (
  <FormDialog title="Remove this rule?" verb="Remove" act={() => call("DELETE", `/rules/${rule.id}`).then(() => go("/rules"))}>
    <p>Every farm stops watching for it. Its alerts and snapshots stay, and you can bring it back.</p>
  </FormDialog>
);

/** Edits base, which is the version that the editing began from, or writes a new rule. */
function Form({ base, first, saved, touched }: { base?: Rule; first: string; saved(rule: Rule): void; touched?(dirty: boolean): void }) {
  const { operates, atHQ, showDialog } = useSite();
  const editable = operates && atHQ;
  const [text, setText] = useState(first), [name, setName] = useState(base?.name ?? "");
  const [confirmed, confirm] = useState<string>();
  const { check, current, error: checkError } = useCheck(text);
  const { busy, error, run } = useAction();
  const newText = text !== base?.text, newName = name !== (base?.name ?? ""), dirty = newText || newName;
  useLayoutEffect(() => touched?.(dirty), [dirty]);
  const asks = current?.outcome === "ask" && newText;
  const ready = !busy && current && current.outcome !== "stop" && (!asks || confirmed === text);
  const save = (trial: boolean) => () => run(async () => {
    const change = { name: newName ? name : undefined, text, trial, confirm: asks, version: base?.version };
    saved(await (base ? call<Rule>("PATCH", `/rules/${base.id}`, change) : call<Rule>("POST", "/rules", change)));
  });
  return (
    <section class="card stack body">
      <Editor text={text} check={current} readOnly={!editable} changed={setText} />
      <Problem error={checkError} />
      {check && <div class={`stack ${current ? "" : "old"}`}><ReadBack check={check} fix={editable && current ? setText : undefined} /></div>}
      {!text && <p class="buttons quiet">Or start from: {Object.entries(examples).map(([label, rule]) => <button class="small" onClick={() => setText(rule)}>{label}</button>)}</p>}
      {editable ? (
        <>
          <Field label="Name (optional)"><input value={name} maxLength={100} placeholder="Shown with each alert" onInput={(e) => setName(e.currentTarget.value)} /></Field>
          {asks && <label><input type="checkbox" checked={confirmed === text} onChange={(e) => confirm(e.currentTarget.checked ? text : undefined)} /> Yes, I mean it as written</label>}
          <Problem error={error} />
          <div class="buttons">
            <button class="primary" disabled={!ready || (!dirty && !base?.trial)} onClick={save(false)}>{!base || base.trial ? "Start rule" : "Save changes"}</button>
            <button disabled={!ready || (!dirty && base?.trial)} onClick={save(true)}>{!base ? "Start as a trial" : base.trial ? "Save, still on trial" : "Put on trial"}</button>
            <span class="quiet wide">A trial counts what it would raise, and never rings.</span>
            {base && <><a class="button" href={`/rules/new?copy=${base.id}`}>Copy</a><button onClick={() => showDialog(<Remove rule={base} />)}>Remove…</button></>}
          </div>
        </>
      ) : <p class="quiet">{atHQ ? "Changing rules needs the role operator." : "Rules are changed at headquarters."}</p>}
    </section>
  );
}

const steps = {
  read: "gearbox temps, pitch angle 2",
  only: "farm 3 turbines 10 to 29",
  "only while": "producing; power above 1.5 MW",
  "group by": "turbine, feeder or farm",
  take: "highest, lowest, average, total or spread",
  rolling: "mean 10s; also max, min, rms, peak",
  "change over": "5 min",
  minus: "ambient temp",
  "compare with": "farm or neighbours",
  "alert if": "above 95 for 30s; outside 2 to 6; silent for 10s. Also warn if, critical if",
  clear: "below 90; manually",
  snapshot: "wind speed from neighbours",
  message: '"Call the duty engineer"',
};

function NewRule({ copy }: { copy: string | null }) {
  useTitle("New rule");
  const { data, error } = useLoad<Rule>(copy ? `/rules/${encodeURIComponent(copy)}` : undefined);
  return (
    <>
      <div class="title"><h1><a href="/rules">Rules</a> / New rule</h1></div>
      <div class="columns rule">
        {copy && !data ? <Problem error={error} /> : <Form first={data?.text ?? ""} saved={(rule) => go(`/rules/${rule.id}`, true)} />}
        <Card title="Steps" aside="Separated by | or a new line">
          <dl class="facts">{Object.entries(steps).map(([step, more]) => <><dt><code>{step}</code></dt><dd>{more}</dd></>)}</dl>
        </Card>
      </div>
    </>
  );
}

function OldRule({ id }: { id: string }) {
  const { atHQ } = useSite();
  const { data, error, reload } = useLoad<Rule>(`/rules/${id}`, { every: 2000 });
  const gone = error?.status === 404, rule = gone ? undefined : data;
  const history = useLoad<RuleChange[]>(atHQ ? `/rules/history?rule=${id}` : undefined, { version: rule?.version }).data;
  // Someone else's change replaces the text only while there is no edit to lose.
  const [base, setBase] = useState<Rule>(), [dirty, setDirty] = useState(false);
  useEffect(() => void (rule && (!base || (!dirty && rule.version > base.version)) && setBase(rule)), [rule, dirty]);
  const name = rule?.name ?? history?.at(-1)?.name ?? `Rule ${id}`;
  useTitle(name);
  return (
    <>
      <div class="title">
        <h1><a href="/rules">Rules</a> / {name}</h1>
        {rule && <Tag tone={rule.trial ? "busy" : "good"}>{rule.trial ? "On trial" : "Running"}</Tag>}
        {gone && history && <Tag>Removed</Tag>}
      </div>
      {!(gone && history) && <Problem error={error} />}
      <div class="columns rule">
        <div>
          {rule && base && <Form key={base.version} base={base} first={base.text} touched={setDirty} saved={(next) => (setBase(next), reload())} />}
          {history && <History changes={history} undone={reload} />}
        </div>
        {rule && <div><Coverage rule={rule} /><WhyNot rule={rule} /></div>}
      </div>
    </>
  );
}

export const RulePage = ({ id, search }: { id: string; search: URLSearchParams }) => (id === "new" ? <NewRule copy={search.get("copy")} /> : <OldRule id={id} />);
