// Company sign-in by OpenID Connect.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call, useLoad } from "../lib/api";
import { Card, Field, FormDialog, Problem } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Grant, Provider } from "../lib/types";
import { Choose, FarmsField, farmsIn, grantWords, roles } from "./grants";

function ProviderDialog({ now, done }: { now: Provider; done(): void }): VNode {
  const [rows, setRows] = useState<Partial<Grant>[]>(now.grants ?? [{}]);
  const save = async ({ issuer, client_id, client_secret, groups_claim, ...fields }: Record<string, string>): Promise<void> => {
    const grants = rows.map((_, i) => ({ group: fields[`group${i}`], role: fields[`role${i}`], farms: farmsIn(fields[`farms${i}`]) })).filter((grant) => grant.group);
    await call("PUT", "/provider", { issuer, client_id, client_secret, groups_claim, grants, version: now.version });
    done();
  };
  return (
    <FormDialog title="Company sign-in" verb="Save" act={save}>
      <p>At your provider, add a confidential web client with the redirect address <code>{now.redirect}</code></p>
      <Field label="Issuer"><input name="issuer" type="url" defaultValue={now.issuer} required /></Field>
      <Field label="Client id"><input name="client_id" defaultValue={now.client_id} required /></Field>
      <Field label="Client secret"><input name="client_secret" type="password" autocomplete="new-password" placeholder={now.issuer && "Unchanged"} /></Field>
      <Field label="Claim"><input name="groups_claim" defaultValue={now.groups_claim ?? "groups"} /></Field>
      {rows.map((row, i) => (
        <div key={i} class="filters">
          <Field label="Group"><input name={`group${i}`} defaultValue={row.group} /></Field>
          <Choose label="Role" name={`role${i}`} among={roles} value={row.role} />
          <FarmsField name={`farms${i}`} farms={row.farms} />
        </div>
      ))}
      <p><button type="button" class="small" onClick={() => setRows([...rows, {}])}>Another group</button> <span class="quiet">Empty a group's name to remove it.</span></p>
    </FormDialog>
  );
}

export function CompanySignIn(): VNode {
  const { showDialog } = useSite();
  const { data, error, reload } = useLoad<Provider>("/provider", { every: 2000 });
  const turnOff = (): void => showDialog(
    <FormDialog title="Turn company sign-in off?" verb="Turn it off" act={() => call("DELETE", "/provider").then(reload)}><p>Everybody who used it is signed out.</p></FormDialog>,
  );
  const buttons = data && (
    <>
      <button class="small" onClick={() => showDialog(<ProviderDialog now={data} done={reload} />)}>Set up…</button>
      {data.issuer && <button class="small" onClick={turnOff}>Turn off…</button>}
    </>
  );
  return (
    <Card title="Company sign-in" id="provider" aside={buttons}>
      <Problem error={error} />
      {data && !data.issuer && <p class="empty">Off. People sign in with local accounts.</p>}
      {data?.issuer && (
        <table>
          <thead><tr><th>Group at {data.issuer}</th><th>Role</th></tr></thead>
          <tbody>{data.grants?.map((grant) => <tr><td>{grant.group}</td><td>{grantWords(grant.role, grant.farms)}</td></tr>)}</tbody>
        </table>
      )}
    </Card>
  );
}
