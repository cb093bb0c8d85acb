// People and tokens.
import { Fragment, type VNode } from "preact";
import { useState } from "preact/hooks";
import { call, callChecked } from "../lib/api";
import { Conflict, Field, FormDialog, Tag } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Token, User } from "../lib/types";
import { numbered, when } from "../lib/words";
import { Choose, FarmsField, farmsIn, grantWords, roles } from "./grants";
import { Managed } from "./list";
import { Secret } from "./secret";

const warning = "It stops working here at once. A farm whose link is down accepts it until the link is back.";
const unconfirmed = <Tag tone="warn">From a backup, and not confirmed</Tag>;

function AddPerson({ done }: { done(): void }): VNode {
  const save = ({ farms, ...rest }: Record<string, string>): Promise<void> => call("POST", "/users", { ...rest, farms: farmsIn(farms) }).then(done);
  return (
    <FormDialog title="Add a person" verb="Save" act={save}>
      <Field label="Name"><input name="name" autocomplete="off" required /></Field>
      <Choose label="Role" name="role" among={roles} />
      <FarmsField />
      <Field label="Password"><input name="password" type="password" autocomplete="new-password" minLength={10} required /></Field>
    </FormDialog>
  );
}

const grantOf = (user: User): string => grantWords(user.role, user.farms);

/** Saves what it shows, unless somebody else has changed the person since that was filled in. */
function ChangePerson({ user, done }: { user: User; done(): void }): VNode {
  const [filled, fill] = useState({ from: user, times: 0 }), [seen, setSeen] = useState(user), [theirs, setTheirs] = useState<User>();
  const check = async (): Promise<void> => {
    const now = (await call<User[]>("GET", "/users")).find(({ name }) => name === user.name);
    if (!now) throw new Error(`somebody else has removed ${user.name}`);
    if (grantOf(now) === grantOf(seen)) return;
    setTheirs(now);
    throw new Error("nothing has been saved yet");
  };
  const save = async ({ role, farms: text, password }: Record<string, string>): Promise<void> => {
    const farms = farmsIn(text);
    const edits = { role: role === seen.role ? undefined : role, farms: `${farms}` === `${seen.farms ?? []}` ? undefined : farms, password: password || undefined };
    await (Object.values(edits).some(Boolean) ? callChecked("PATCH", `/users/${encodeURIComponent(user.name!)}`, edits, check) : check()).finally(done);
  };
  const keep = (): void => {
    setSeen(theirs!);
    setTheirs(undefined);
  };
  const takeTheirs = (): void => {
    fill({ from: theirs!, times: filled.times + 1 });
    keep();
  };
  return (
    <FormDialog title={`Change ${user.name}`} verb="Save" act={save} disabled={!!theirs}>
      <Fragment key={filled.times}>
        <Choose label="Role" name="role" among={roles} value={filled.from.role} />
        <FarmsField farms={filled.from.farms} />
      </Fragment>
      <Field label="New password, if any"><input name="password" type="password" autocomplete="new-password" minLength={10} /></Field>
      {theirs && <Conflict what={`Somebody else made ${user.name} ${grantOf(theirs)}`} keep={keep} discard={takeTheirs} />}
    </FormDialog>
  );
}

export function People(): VNode {
  const { showDialog } = useSite();
  const cells = (user: User, changed: () => void): VNode => (
    <>
      <td>{user.name}</td>
      <td class="wide">{grantWords(user.role, user.farms)} {user.unconfirmed && unconfirmed}</td>
      <td class="num"><button class="small" onClick={() => showDialog(<ChangePerson user={user} done={changed} />)}>Change…</button></td>
    </>
  );
  return <Managed<User> title="People" path="/users" adding="Add a person…" warning={warning} add={(done) => <AddPerson done={done} />} nameOf={(user) => user.name!} cells={cells} />;
}

function TokenDialog({ made }: { made(token: Token): void }): VNode {
  const save = async ({ name, role, farms: text, gateway, day }: Record<string, string>): Promise<void> => {
    const farms = farmsIn(text), farm = role === "gateway" ? farms.shift() : undefined;
    made(await call<Token>("POST", "/tokens", { name, role, farm, farms, gateway: gateway.trim() || undefined, expires: day ? `${day}T23:59:59Z` : undefined }));
  };
  return (
    <FormDialog title="Make a token" verb="Make it" act={save}>
      <Field label="Name"><input name="name" autocomplete="off" required /></Field>
      <Choose label="Role" name="role" among={[...roles, "gateway"]} />
      <FarmsField />
      <Field label="Gateway that it is for"><input name="gateway" autocomplete="off" placeholder="One with the token's name" /></Field>
      <Field label="Last day (UTC), if any"><input name="day" type="date" max="2199-12-31" /></Field>
    </FormDialog>
  );
}

export function Tokens(): VNode {
  const { fleet, node } = useSite();
  const [fresh, setFresh] = useState<Token>();
  const add = (done: () => void): VNode => <TokenDialog made={(token) => { setFresh(token); done(); }} />;
  const cells = (t: Token): VNode => (
    <>
      <td>{t.name}</td>
      <td class="wide">{grantWords(t.role, t.farm ? [t.farm] : t.farms)}{t.gateway && t.gateway !== t.name && `, for ${t.gateway}`}{t.turbines && `, ${numbered("turbine", t.turbines)}`} {t.unconfirmed && unconfirmed}</td>
      <td class="nowrap quiet">{t.expires && (t.expires < (fleet ?? node).now ? <Tag tone="warn">Expired {when(t.expires)} UTC</Tag> : `Until ${when(t.expires)} UTC`)}</td>
    </>
  );
  return (
    <>
      {fresh && <Secret words={`The token ${fresh.name} is not shown again`} secret={fresh.secret!} />}
      <Managed<Token> title="Tokens" path="/tokens" adding="Make a token…" warning={warning} add={add} nameOf={(t) => t.name} cells={cells} removed={(name) => name === fresh?.name && setFresh(undefined)} />
    </>
  );
}

export function PasswordDialog(): VNode {
  const save = async ({ old, fresh, again }: Record<string, string>): Promise<void> => {
    if (fresh !== again) throw new Error("the two new passwords differ");
    await call("POST", "/session/password", { old, new: fresh });
    location.reload();
  };
  return (
    <FormDialog title="Change your password" verb="Change it" act={save}>
      <Field label="Old password"><input name="old" type="password" autocomplete="current-password" required /></Field>
      <Field label="New password"><input name="fresh" type="password" autocomplete="new-password" minLength={10} required /></Field>
      <Field label="Once more"><input name="again" type="password" autocomplete="new-password" required /></Field>
      <p class="quiet">This signs you out everywhere.</p>
    </FormDialog>
  );
}
