// The plots that a person has chosen, which are kept in the address.
import { useState } from "preact/hooks";
import { useRemembered } from "../lib/router";
import type { Picture } from "../lib/types";
import { firstChoices, kindsOn, sameGroup, type Choice } from "./streams";

/** "1.41.7.1-2.40-42" is farm 1, turbine 41, kind 7, sensors 1 and 2, with the neighbours 40 and 42. */
function write(c: Choice): string {
  return [c.farm, c.turbine, c.kind, c.sensors.join("-"), ...(c.neighbours ? [c.neighbours.join("-")] : [])].join(".");
}

/** Reads what write wrote, without the streams that the snapshot doesn't have. */
function read(p: Picture, text: string): Choice[] {
  if (!/^\d+\.\d+\.\d+(\.\d+(-\d+)*){1,2}$/.test(text)) return [];
  const [[farm], [turbine], [kind], wanted, others] = text.split(".").map((part) => [...new Set(part.split("-").map(Number))]);
  const savedOn = (id: number) => kindsOn(p, farm, id).find((k) => k.id === kind);
  const most = savedOn(turbine)?.count ?? 0;
  const sensors = wanted.filter((sensor) => sensor >= 1 && sensor <= most);
  const neighbours = others?.filter((id) => id !== turbine && savedOn(id));
  return sensors.length ? [{ farm, turbine, kind, sensors, neighbours: neighbours?.length ? neighbours : undefined }] : [];
}

function linked(p: Picture): Choice[] | undefined {
  const all = new URLSearchParams(location.search).get("plots")?.split("_").flatMap((text) => read(p, text));
  return all?.filter((c, i) => all.findIndex((other) => sameGroup(c, other)) === i);
}

export function useChoices(p: Picture): [Choice[], (choices: Choice[]) => void] {
  const [first] = useState(() => firstChoices(p));
  const [chosen, choose] = useState(() => linked(p));
  useRemembered({ plots: chosen?.map(write).join("_") });
  return [chosen ?? first, choose];
}
