// A table in which each farm has rows of its own, so that none hides another.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { useSite } from "./site";
import { count } from "./words";

interface Props<T> {
  items: T[];
  /** What stands for the farm of an item that has none. */
  none: string;
  /** How many of a farm's rows are shown at first. A printout has all. */
  first: number;
  cells(item: T): VNode;
}

function FarmRows<T>({ farm, items, none, first, cells }: Props<T> & { farm: number }): VNode {
  const [isOpen, setOpen] = useState(false), name = useSite().farms.find((f) => f.id === farm)?.name;
  const shown = isOpen ? items.length : first;
  return (
    <tbody>
      {items.map((item, i) => (
        <tr key={i} class={`${i ? "same" : ""} ${i < shown ? "" : "folded"}`}><td>{i === 0 && <><b>{farm ? `Farm ${farm}` : none}</b> {name}</>}</td>{cells(item)}</tr>
      ))}
      {items.length > shown && <tr class="same"><td /><td><button class="small" onClick={() => setOpen(true)}>Show {count(items.length - shown)} more</button></td></tr>}
    </tbody>
  );
}

/** The farms are in the order of their first items. */
export function ByFarm<T>({ farmOf, ...props }: Props<T> & { farmOf(item: T): number | undefined }): VNode {
  const farms = [...Map.groupBy(props.items, (item) => farmOf(item) ?? 0)];
  return <table class="by-farm">{farms.map(([farm, items]) => <FarmRows key={farm} {...props} farm={farm} items={items} />)}</table>;
}
