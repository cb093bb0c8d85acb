// Which streams a snapshot has, and how they are grouped into plots.
import { query } from "../lib/api";
import type { Catalog, Clock, Key, Kind, Limit, Picture, Sensors, Span, Turbine } from "../lib/types";
import type { Place } from "../lib/turbines";
import { between, capital, offset, place, shortTurbine } from "../lib/words";

export interface Stream extends Key { step?: number; farm: number }

/** Reads a name such as "farm3.turbine41.kind7.sensor2". */
export const parse = (name: string) => Object.fromEntries([...name.matchAll(/([a-z]+)(\d+)/g)].map(([, field, n]) => [field, Number(n)])) as unknown as Stream;

export interface Line {
  stream: string;
  label: string;
  colour: string;
  weight?: "strong" | "faint" | "dashed" | "dotted";
  kind?: Kind;
}

export interface PlotSpec {
  title: string;
  unit?: string;
  lines: Line[];
  note?: string;
  /** The same sensors on other turbines, whose median is drawn. */
  peers?: string[];
  limits?: Limit[];
  /** A span that ends at the alert, in seconds, and what happened in it. */
  marked?: { seconds: number; words: string };
}

/** Some sensors of one kind on one turbine, which share a plot. */
export interface Choice { farm: number; turbine: number; kind: number; sensors: number[]; neighbours?: number[] }

const maxLines = 64, maxPeers = 256;
const sensorsAtFirst = 16;
const plotsAtFirst = 24;

const palette = ["#1f77b4", "#d9730d", "#2a9d6f", "#9a5fc4", "#c9486b", "#16a2b8", "#8c6d3f", "#7f9a1f", "#5b6ee1", "#d062b5", "#b5960a", "#64798c"];
const colour = (i: number) => palette[i % palette.length];

export const kindOf = (p: Picture, id = 0) => p.kinds.find((k) => k.id === id)!;
/** Its numbers only name things, so they are never averaged. */
export const isCode = (kind?: Kind): boolean => kind?.class === "state" || (kind?.class !== "switch" && !!kind?.states?.length);
export const hasEvents = (kind?: Kind): boolean => kind?.class === "switch" || isCode(kind);
export const sensorName = (kind: Kind, sensor: number) => (kind.count > 1 ? `${kind.name} ${sensor}` : kind.name);
export const streamName = (c: Omit<Choice, "sensors">, sensor: number) => `farm${c.farm}.turbine${c.turbine}.kind${c.kind}.sensor${sensor}`;
export const sameGroup = (a: Choice, b: Choice) => a.farm === b.farm && a.turbine === b.turbine && a.kind === b.kind;
export const upTo = (n: number) => Array.from({ length: n }, (_, i) => i + 1);

export const sensorsOf = ({ first_sensor, count }: Omit<Sensors, "kind">): number[] => upTo(count).map((n) => first_sensor + n - 1);

/** "+8 s". */
export const clockOffset = (clock: Clock): string => offset(Number(clock.offset_ns) / 1e9);

/** Names the kinds of some lists of sensors, or the first few. */
export function kindsAmong(p: Picture, lists: { sensors: { kind: number }[] }[]): string {
  const kinds = [...new Set(lists.flatMap((list) => list.sensors.map((run) => kindOf(p, run.kind).name)))];
  return kinds.length > 5 ? `${kinds.slice(0, 4).join(", ")} and ${kinds.length - 4} more` : kinds.join(", ");
}

/** Says which offsets were added to the times of a plot's lines, and how far those and the values can be trusted, or is empty. */
export function offsetNote(p: Picture, spec: PlotSpec): string {
  const shifts = (clock: Pick<Clock, "farm" | "turbine" | "sensors">, s: Stream): boolean => {
    const onTurbine = !s.step && s.farm === clock.farm && s.turbine === clock.turbine;
    return onTurbine && (clock.sensors?.some((run) => run.kind === s.kind && sensorsOf(run).includes(s.sensor!)) ?? true);
  };
  const streams = spec.lines.map((line) => parse(line.stream));
  const offsets = new Set(p.clocks?.filter((clock) => streams.some((s) => shifts(clock, s))).map(clockOffset));
  const words = new Set(p.timings?.filter((t) => t.timing !== "measured" && streams.some((s) => shifts(t, s))).map((t) => t.timing.replace("_", " ")));
  const unsure = p.unsure?.some((u) => streams.some((s) => shifts(u, s)));
  return [unsure && "Values unsure", offsets.size && `Times shifted by ${[...offsets].join(", ")}`, words.size && `Times: ${[...words].join(", ")}`].filter(Boolean).join(". ");
}

/** Changes whenever more of a picture has arrived. */
export const arrival = (p: Picture): string => [p.progress?.share, p.missing?.length, p.missing?.at(-1)?.after].join();

/** Asks for some streams over a span of seconds from the alert, thinned to that many buckets. */
export const plotPath = (p: Picture, streams: string[], span: [number, number], buckets: number): string => streamsPath("plot", p, streams, span, buckets);

export function streamsPath(as: "plot" | "median" | "spectra", { alert }: Picture, streams: string[], [from, to]: [number, number], buckets?: number): string {
  return `/alerts/${alert.id}/${as}${query({ stream: streams, from, to, buckets, revision: alert.revision })}`;
}

/** "−2 s to +30 s", from the alert. */
export const spanIn = (p: Picture, span: Span) => `${offset(between(p.alert.time, span.after))} to ${offset(between(p.alert.time, span.through))}`;

export function kindsOn(p: Picture, farm: number, turbine: number): Kind[] {
  const ids = new Set(p.raw.flatMap((part) => (part.farm === farm && part.turbines.includes(turbine) ? part.kinds : [])));
  const has = p.models.find((m) => m.farm === farm && m.turbines.includes(turbine))?.kinds ?? [];
  return p.kinds.filter((k) => ids.has(k.id) && has.includes(k.id));
}

/** Every turbine that the snapshot has streams of, in order. */
export function placesOf(p: Picture): Place[] {
  return p.models.flatMap((m) => m.turbines.map((turbine) => ({ farm: m.farm, turbine }))).sort((a, b) => a.farm - b.farm || a.turbine - b.turbine);
}

/** Asks for the catalogue as it was when the alert was raised, or the snapshot was asked for. */
export const catalogPath = ({ alert }: Picture): string => `/alerts/${alert.id}/catalog`;

/** What a picture's times are counted from. */
export const zeroName = (p: Picture): string => (p.alert.by_hand ? (["onset", "end"].find((reason) => reason === p.alert.by_hand!.reason) ?? "chosen time") : "alert");

export function turbineIn(catalog: Catalog | undefined, at: Place): Turbine | undefined {
  return catalog?.farms.find((f) => f.id === at.farm)?.turbines.find((t) => t.id === at.turbine);
}

/** The turbine that the page opens on. */
export const home = (p: Picture) => ({ farm: p.alert.farm, turbine: p.alert.turbine ?? p.alert.by_hand?.sensors?.[0].turbine ?? (p.alert.by_hand ?? p.raw[0]).turbines[0] });

export const choiceOf = (at: Place, kind: Kind): Choice => ({ ...at, kind: kind.id, sensors: upTo(Math.min(kind.count, sensorsAtFirst)) });

const context = ["wind speed", "power", "rotor speed", "pitch angle"];

/** What an engineer looks at first: any of the farm's sensors that the rule went by, the turbine's state and load, then the component at fault, then the rest. */
export function firstChoices(p: Picture): Choice[] {
  const at = home(p), kinds = kindsOn(p, at.farm, at.turbine);
  const atFault = p.trigger.inputs.map((name) => kindOf(p, parse(name).kind).component);
  const order = (k: Kind) => [k.class === "state", ...context.map((name) => k.name === name), atFault.includes(k.component), k.component === "vibration", true].indexOf(true);
  const rest = context.length + 3;
  const ofFarm = placesOf(p).filter((s) => s.farm === at.farm && s.turbine !== at.turbine && p.kinds.some((k) => k.of_farm))
    .flatMap((s) => kindsOn(p, s.farm, s.turbine).filter((k) => k.of_farm).map((k) => choiceOf(s, k)));
  const isAcross = p.raw[0].turbines.filter((id) => !ofFarm.some((c) => c.turbine === id)).length > 1;
  const compared = p.trigger.inputs.map(parse).find((s) => s.turbine === at.turbine && isAcross && p.alert.turbine);
  const first = (k: Kind): Choice => (k.id === compared?.kind ? { ...choiceOf(at, k), sensors: [compared.sensor!], neighbours: peersOf(p, at, k) } : choiceOf(at, k));
  const own = kinds.filter((k) => kinds.length <= plotsAtFirst || order(k) < rest).sort((a, b) => order(a) - order(b)).map(first);
  const { causes = [], others = [] } = Object.groupBy(ofFarm, (c) => (p.raw[0].kinds.includes(c.kind) ? "causes" : "others"));
  const named = [...Map.groupBy(p.alert.by_hand?.sensors ?? [], (s) => s.kind ?? 0)].map(([kind, some]): Choice => ({ ...at, kind, sensors: some.map((s) => s.sensor!) }));
  const usual = [...causes, ...own, ...others].filter((c) => !named.some((other) => sameGroup(c, other)));
  return [...named, ...usual].slice(0, Math.max(named.length, plotsAtFirst));
}

/** The farm's other turbines of which a kind was saved. */
export function peersOf(p: Picture, at: Place, kind: Kind): number[] {
  const having = (lists: { farm: number; kinds: number[]; turbines: number[] }[]): number[] => lists.flatMap((l) => (l.farm === at.farm && l.kinds.includes(kind.id) ? l.turbines : []));
  const saved = new Set(having(p.raw));
  return having(p.models).filter((id) => id !== at.turbine && saved.has(id)).sort((a, b) => a - b);
}

export function plotOf(p: Picture, c: Choice): PlotSpec {
  const kind = kindOf(p, c.kind), turbines = [c.turbine, ...(c.neighbours ?? [])], at = home(p);
  const lines = turbines.flatMap((turbine, t) => c.sensors.map((sensor, s): Line => ({
    stream: streamName({ ...c, turbine }, sensor),
    label: [turbines.length > 1 && shortTurbine(c.farm, turbine), kind.count > 1 && sensor].filter(Boolean).join("·"),
    colour: colour(turbines.length > 1 ? t : s),
    weight: t ? "dashed" : undefined,
    kind,
  })));
  const others = lines.slice(c.sensors.length, c.sensors.length + maxPeers).map((line) => line.stream), peers = others.length > 1 ? others : undefined;
  const away = c.farm !== at.farm || c.turbine !== p.alert.turbine;
  const notes = [away && place(c), c.sensors.length < kind.count && `${c.sensors.length} of ${kind.count} sensors`, lines.length > maxLines && `the first ${maxLines} lines`];
  return { title: capital(kind.name), unit: kind.unit, lines: lines.slice(0, maxLines), peers, note: notes.filter(Boolean).join(" · ") };
}

/** The tested value against its limits, with the raw input in the same plot if it has the same scale, or else below. */
export function triggerPlots(p: Picture): PlotSpec[] {
  if (p.alert.by_hand) return [];
  const { inputs, tested, limits, hold_s: hold, same_scale } = p.trigger;
  const silence = p.alert.silent ? { seconds: Number(p.alert.value), words: "nothing arrived" } : undefined;
  const marked = silence ?? (hold ? { seconds: hold, words: "held" } : undefined);
  const shown = sensorsAtFirst * 2;
  const label = (s: Stream) => [s.turbine && s.turbine !== p.alert.turbine && shortTurbine(s.farm, s.turbine), s.sensor && sensorName(kindOf(p, s.kind), s.sensor)].filter(Boolean).join(" ");
  const steps = p.derived.filter((d) => tested.includes(d.stream)).slice(0, shown);
  const overlaid = same_scale && steps.length > 0;
  const raw = inputs.slice(0, shown).map((stream, i): Line => {
    const s = parse(stream);
    return { stream, label: label(s), colour: colour(i), kind: kindOf(p, s.kind), weight: overlaid ? "faint" : inputs.length === 1 ? "strong" : undefined };
  });
  const note = inputs.length > shown ? `${shown} of ${inputs.length} inputs` : undefined;
  const byUnit = [...Map.groupBy(raw, (line) => line.kind!.unit)];
  const input = byUnit.map(([unit, lines]): PlotSpec => ({ title: "Raw input", unit, lines, note, marked: silence }));
  if (!steps.length) return same_scale ? input.map((plot) => ({ ...plot, limits, marked })) : input;
  const computed = steps.map((d, i): Line => (steps.length > 1
    ? { stream: d.stream, label: label(parse(d.stream)), colour: colour(i), weight: "strong" }
    : { stream: d.stream, label: d.text, colour: "var(--ink)", weight: "strong" }));
  const result = { title: "Tested value", unit: steps[0].unit, lines: computed, limits, marked };
  if (overlaid && byUnit.length <= 1) return [{ ...result, lines: [...computed, ...raw], note }];
  return [result, ...input];
}
