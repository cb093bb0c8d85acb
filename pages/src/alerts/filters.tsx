// The search above the list of alerts.
import type { VNode } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { prefix, query, useLoad } from "../lib/api";
import { Field } from "../lib/parts";
import { go } from "../lib/router";
import { useSite } from "../lib/site";
import { TurbineSelect, type Place } from "../lib/turbines";
import type { Catalog, Rule } from "../lib/types";
import { capital, instant, ruleName } from "../lib/words";
import { Bell } from "./bell";
import type { Row } from "./fold";
import type { Search } from "./live";
import { verdicts } from "./review";

const statuses = {
  "active=true": "Active", "acked=false": "Not acknowledged", "active=false": "Cleared", "shelved=true": "Shelved",
  "standing=provisional": "Provisional", "standing=withdrawn": "Withdrawn",
  "state=collecting": "Snapshot collecting", "state=partial": "Snapshot partial", "state=complete": "Snapshot complete",
};

/** What a day with no time, and a minute, stand for at each end of a search. Both ends include them whole. */
const ends = {
  since: { label: "From", minute: "00:00", seconds: "00" },
  until: { label: "To", minute: "23:59", seconds: "59.999999999" },
};

/** A day, and a time that may be left out. A browser's box for both gives nothing until both are filled in. */
function Moment({ end, value = "", set }: { end: keyof typeof ends; value?: string; set(changes: Search): void }): VNode {
  const { label, minute, seconds } = ends[end];
  const utc = Number.isNaN(Date.parse(value)) ? "" : instant(Date.parse(value));
  const day = utc.slice(0, 10), time = utc.slice(11, 16);
  const dayBox = useRef<HTMLInputElement>(null), timeBox = useRef<HTMLInputElement>(null);
  // The boxes follow the address, except while someone is typing in them.
  useLayoutEffect(() => {
    if (document.activeElement === dayBox.current || document.activeElement === timeBox.current) return;
    dayBox.current!.value = day;
    timeBox.current!.value = time === minute ? "" : time;
  }, [value]);
  const changed = (): void => {
    const newDay = dayBox.current!.value, newTime = timeBox.current!.value;
    // A year that is still being typed, such as 0020, is no search yet.
    const typed = newDay >= "1970" && newDay < "2200";
    set({ [end]: typed ? `${newDay}T${newTime || minute}:${seconds}Z` : "" });
  };
  return (
    <div class="field">
      <span>{label} (UTC)</span>
      <span class="moment" onInput={changed}>
        <input type="date" aria-label={`${label} day`} max="2199-12-31" ref={dayBox} />
        <input type="time" aria-label={`${label} time`} ref={timeBox} disabled={!day} />
      </span>
    </div>
  );
}

const typingMs = 300;

/** A box that searches once its typing pauses. It follows the address, except while someone is typing in it. */
function Typed({ value = "", set, isNumber }: { value?: string; set(value: string): void; isNumber?: boolean }): VNode {
  const box = useRef<HTMLInputElement>(null), pause = useRef<number>(undefined), latest = useRef(set);
  latest.current = set;
  useLayoutEffect(() => {
    if (document.activeElement !== box.current) box.current!.value = value;
  }, [value]);
  useLayoutEffect(() => () => clearTimeout(pause.current), []);
  const typed = (): void => {
    clearTimeout(pause.current);
    pause.current = setTimeout(() => latest.current(box.current!.value), typingMs);
  };
  return isNumber ? <input type="number" ref={box} onInput={typed} /> : <input type="search" placeholder="In names and notes" ref={box} onInput={typed} />;
}

/** The names of rules that are no longer in force, by id. A farm may know one only from its alerts. */
function removedRules(rules: Rule[], rows: Row[], chosen?: string): [number, string][] {
  const names = new Map<number, string>();
  if (Number(chosen)) names.set(Number(chosen), `Rule ${chosen}`);
  for (const [a] of rows) names.set(a.rule, ruleName(a));
  for (const rule of rules) {
    if (rule.removed) names.set(rule.id, rule.name);
    else names.delete(rule.id);
  }
  return [...names];
}

export function Filters({ search, rules, rows = [], unseen }: { search: Search; rules?: Rule[]; rows?: Row[]; unseen?: Row[] }): VNode {
  const { fleet, farms, atHQ } = useSite();
  const kinds = useLoad<Catalog>("/catalog").data?.kinds ?? [];
  const components = [...new Set([...kinds.map((k) => k.component.toLowerCase()), search.component])].filter(Boolean).sort();
  const removed = rules ? removedRules(rules, rows, search.rule) : [];
  const set = (changes: Search) => go(`/alerts${query({ ...search, ...changes })}`, true);
  const bind = (name: string) => ({ value: search[name] ?? "", onInput: (e: Event) => set({ [name]: (e.target as HTMLInputElement).value }) });
  const at = { farm: Number(search.farm) || 0, turbine: Number(search.turbine) || 0 };
  const setTurbine = (to: Place): void => set({ ...(farms.length > 1 && to.farm > 0 && { farm: String(to.farm) }), turbine: String(to.turbine || "") });
  const status = Object.keys(statuses).find((s) => search[s.split("=")[0]] === s.split("=")[1]) ?? "";
  const setStatus = (s: string) => set({ active: "", acked: "", shelved: "", standing: "", state: "", ...Object.fromEntries(new URLSearchParams(s)) });
  return (
    <div class="filters" role="search">
      {atHQ && <Field label="Farm"><select {...bind("farm")}><option value="">All</option>{fleet?.farms.map((f) => <option value={f.id}>Farm {f.id} {f.name}</option>)}</select></Field>}
      <Field label="Turbine"><TurbineSelect farms={at.farm ? [at.farm] : undefined} none="All" value={at} choose={setTurbine} /></Field>
      <Field label="Rule">
        <select {...bind("rule")}>
          <option value="">All</option>
          {rules?.filter((r) => !r.removed).map((r) => <option key={r.id} value={r.id}>{r.name}</option>)}
          {removed.length > 0 && <optgroup label="Removed">{removed.map(([id, name]) => <option key={id} value={id}>{name}</option>)}</optgroup>}
        </select>
      </Field>
      <Field label="Severity"><select {...bind("severity")}><option value="">All</option><option value="alert">Alert and critical</option><option value="critical">Critical</option></select></Field>
      <Field label="Status">
        <select value={status} onInput={(e) => setStatus(e.currentTarget.value)}>
          <option value="">All</option>{Object.entries(statuses).map(([value, label]) => <option value={value}>{label}</option>)}
        </select>
      </Field>
      {atHQ && (
        <Field label="Verdict">
          <select {...bind("verdict")}><option value="">All</option><option value="none">No verdict</option>{verdicts.map((v) => <option value={v}>{capital(v)}</option>)}</select>
        </Field>
      )}
      <Field label="Component"><select {...bind("component")}><option value="">All</option>{components.map((c) => <option key={c} value={c}>{capital(c)}</option>)}</select></Field>
      <Field label="Code"><Typed isNumber value={search.code} set={(code) => set({ code })} /></Field>
      <Field label="Words"><Typed value={search.words} set={(words) => set({ words })} /></Field>
      <div class="filters times">
        <Moment end="since" value={search.since} set={set} />
        <Moment end="until" value={search.until} set={set} />
      </div>
      {query(search) && <a class="button" href="/alerts">Reset</a>}
      <span class="buttons last"><Bell unseen={unseen} /><a class="button" href={`${prefix}/alerts.csv${query(search)}`} download>CSV</a></span>
    </div>
  );
}
