// Choosing and showing a role and its farms.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../lib/parts";
import { useSite } from "../lib/site";
import { numbered } from "../lib/words";

export const roles = ["viewer", "responder", "operator", "admin"];

export const grantWords = (role = "", farms: number[] = []): string => (farms.length ? `${role} of ${numbered("farm", farms)}` : role);

/** What a Ticks field gives when nothing is ticked. An empty text would mean all. */
const nothing = "none";

export function ticked(text: string, what: string): string[] {
  if (text === nothing) throw new Error(`tick at least one ${what}`);
  return text ? text.split(",") : [];
}

export const farmsIn = (text: string): number[] => ticked(text, "farm").map(Number);

interface TicksProps { label: string; name: string; all: string; among: [value: string, label: string][]; chosen?: string[] }

/** A box for each choice, and one that stands for the lot. */
export function Ticks({ label, name, all, among, chosen }: TicksProps): VNode {
  const [some, setSome] = useState(chosen?.length ? chosen : undefined);
  const toggle = (value: string): void => setSome(among.map(([one]) => one).filter((one) => (one === value) !== !!some?.includes(one)));
  return (
    <fieldset class="ticks">
      <legend>{label}</legend>
      <input type="hidden" name={name} value={some ? some.join() || nothing : ""} />
      <label><input type="checkbox" checked={!some} onChange={() => setSome(some ? undefined : [])} />{all}</label>
      {among.map(([value, words]) => <label key={value}><input type="checkbox" checked={!!some?.includes(value)} onChange={() => toggle(value)} />{words}</label>)}
    </fieldset>
  );
}

export const Choose = ({ label, name, among, value }: { label: string; name: string; among: string[]; value?: string }): VNode => (
  <Field label={label}><select name={name}>{among.map((one) => <option key={one} selected={one === value}>{one}</option>)}</select></Field>
);

export function FarmsField({ name = "farms", farms = [] }: { name?: string; farms?: number[] }): VNode {
  const names = new Map([...farms.map((id) => [id, ""] as const), ...useSite().farms.map((f) => [f.id, f.name ?? ""] as const)]);
  const among = [...names].sort(([a], [b]) => a - b).map(([id, words]): [string, string] => [String(id), `Farm ${id} ${words}`.trim()]);
  return <Ticks label="Farms" name={name} all="All farms" among={among} chosen={farms.map(String)} />;
}
