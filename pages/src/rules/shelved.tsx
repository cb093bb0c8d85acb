// Where a rule watches, but doesn't ring.
import type { VNode } from "preact";
import { useLoad } from "../lib/api";
import { Tag, Waiting } from "../lib/parts";
import type { Rule, Shelf } from "../lib/types";
import { count, numbered, placeWords, when } from "../lib/words";

export const useShelves = (): Shelf[] => useLoad<Shelf[]>("/shelves", { every: 5000 }).data ?? [];

const where = (shelf: Shelf): string => placeWords(shelf) || "every farm";

/** For the list of rules. It leaves out turbines that are shelved whole, which would mark every rule. */
export function ShelvedTag({ rule, shelves }: { rule: Rule; shelves: Shelf[] }): VNode | null {
  const own = shelves.filter((s) => s.rule === rule.id);
  if (!own.length) return null;
  const wide = own.find((s) => !s.farm) ?? own.find((s) => !s.turbine) ?? own[0];
  const waiting = !wide.ended && wide.waiting_farms?.length ? ` (still rings on ${numbered("farm", wide.waiting_farms)})` : "";
  return <Tag tone="warn">Shelved on {where(wide)}{waiting}{own.length > 1 && `, and ${count(own.length - 1)} more`}</Tag>;
}

/** Lists a rule's own shelves, and those of whole turbines on its farms. */
export function ShelvedLines({ rule, shelves }: { rule: Rule; shelves: Shelf[] }): VNode {
  const quiets = (s: Shelf): boolean => (s.rule ? s.rule === rule.id : rule.coverage!.farms.some((f) => f.farm === s.farm));
  return (
    <>
      {shelves.filter(quiets).map((s) => (
        <p key={s.id} class="body">
          <Tag tone="warn">Shelved</Tag> {s.rule ? "This rule is quiet" : "Every rule is quiet"} on {where(s)}{" "}
          {s.ended ? "until the farm hears that the shelf has ended" : `until ${when(s.until)} UTC`}. <span class="quiet">{s.by}: </span><q>{s.reason}</q>{" "}
          {!s.ended && <Waiting farms={s.waiting_farms} words="Still rings on" />}
        </p>
      ))}
    </>
  );
}
