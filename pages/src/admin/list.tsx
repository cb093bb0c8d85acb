// A card of things that an admin adds and removes.
import type { ComponentChildren, VNode } from "preact";
import { useMemo } from "preact/hooks";
import { call, useLoad } from "../lib/api";
import { Card, FormDialog, Problem, useMore } from "../lib/parts";
import { useSite } from "../lib/site";

interface Props<T> {
  title: string;
  path: string;
  adding: string;
  /** What a removal does. */
  warning: string;
  add(done: () => void): VNode;
  nameOf(item: T): string;
  /** What people call it, if that is not nameOf. */
  titleOf?(item: T): string;
  removed?(name: string): void;
  cells(item: T, changed: () => void): ComponentChildren;
}

export function Managed<T>({ title, path, adding, warning, add, nameOf, titleOf = nameOf, removed, cells }: Props<T>): VNode {
  const { showDialog } = useSite();
  const { data, error, reload } = useLoad<T[]>(path, { every: 5000 });
  // What has been added since the page was opened comes first, where it is seen.
  const old = useMemo(() => new Set(data?.map(nameOf)), [!data]);
  const [shown, more] = useMore(data?.toSorted((a, b) => Number(old.has(nameOf(a))) - Number(old.has(nameOf(b)))) ?? [], 20);
  const remove = (name: string, title: string): void => showDialog(
    <FormDialog title={`Remove ${title}?`} verb="Remove" act={() => call("DELETE", `${path}/${encodeURIComponent(name)}`).then(() => removed?.(name)).then(reload)}><p>{warning}</p></FormDialog>,
  );
  return (
    <Card title={title} id={path.slice(1)} aside={<button class="small" onClick={() => showDialog(add(reload))}>{adding}</button>}>
      <Problem error={error} />
      {data?.length === 0 && <p class="empty">None yet.</p>}
      <table class="managed">
        <tbody>{shown.map((item) => <tr key={nameOf(item)}>{cells(item, reload)}<td class="num"><button class="small" onClick={() => remove(nameOf(item), titleOf(item))}>Remove…</button></td></tr>)}</tbody>
      </table>
      {more}
    </Card>
  );
}
