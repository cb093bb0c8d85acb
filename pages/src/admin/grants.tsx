// Choosing and showing a role and its farms.
import type { VNode } from "preact";
import { Field } from "../lib/parts";
import { numbered } from "../lib/words";

export const roles = ["viewer", "responder", "operator", "admin"];

export const grantWords = (role = "", farms: number[] = []): string => (farms.length ? `${role} of ${numbered("farm", farms)}` : role);

/** Reads "2, 5". Anything else is refused, since no farms would mean all of them. */
export function farmsIn(text: string): number[] {
  if (!/^\s*(\d[\d\s,;]*)?$/.test(text)) throw new Error(`give farms by their numbers, as in 2, 5, and not "${text}"`);
  return text.match(/\d+/g)?.map(Number) ?? [];
}

export const Choose = ({ label, name, among, value }: { label: string; name: string; among: string[]; value?: string }): VNode => (
  <Field label={label}><select name={name}>{among.map((one) => <option key={one} selected={one === value}>{one}</option>)}</select></Field>
);

export const FarmsField = ({ name = "farms", farms }: { name?: string; farms?: number[] }): VNode => (
  <Field label="Farms"><input name={name} defaultValue={farms?.join(", ")} placeholder="All" /></Field>
);
