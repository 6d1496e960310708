// Putting pictures in a document, as a person does, and reading which it has.
import { writeFileSync } from "node:fs";
import { Peer, sleep } from "./desk.mjs";
import { picture } from "./papers.mjs";

export async function until(condition, what) {
  for (let tries = 0; tries < 300; tries++, await sleep(100)) if (await condition()) return;
  throw new Error(`never happened: ${what}`);
}
export const ask = ({ peer, dossier }, path, body) => peer.ask(`dossiers/${dossier}/${path}`, body);
export const textOf = ({ peer, dossier }) => peer.cli("cat", dossier, "first");
export async function choose({ page }, menu, choice) {
  await page.getByRole("button", { name: menu, exact: true }).click();
  await page.getByText(choice, { exact: true }).click();
}
export async function hasPicture(desk) {
  const { formats: { values, spans } } = await ask(desk, `history/${desk.first}/1000000000`);
  return spans.some(({ value }) => values[value].startsWith("picture "));
}
/** Chooses a photograph under Insert, and does not wait for it. */
export async function choosePicture(desk) {
  const path = `${desk.place}/roof.png`;
  writeFileSync(path, await picture(desk, 40, 40, [["red", 0, 0, 40, 40]]));
  const [chooser] = await Promise.all([desk.page.waitForEvent("filechooser"), choose(desk, "Insert", "Picture…")]);
  await chooser.setFiles(path);
}
/** Adds a photograph with the cursor in some line of "first", and waits until that is saved. */
export async function addPicture(desk, line) {
  await desk.page.getByRole("group", { name: "Formatting" }).waitFor();
  await desk.page.locator(".cm-line").nth(line).click();
  await choosePicture(desk);
  await until(() => hasPicture(desk), "the picture is saved");
}
/** Ben, an editor who has joined, and whose peer is stopped. */
export async function colleague(desk) {
  const { peer: ann, dossier, place } = desk, peer = await new Peer(`${place}/ben`).up();
  try {
    await peer.ask("identity", { name: "Ben" });
    const { ticket } = await ask(desk, "grant", { who: peer.key, role: "editor", name: "Ben" });
    await peer.ask("join", { ticket });
  } finally { await peer.kill(); }
  return { peer, dossier, sync: () => peer.cli("sync", dossier, "--with", `${ann.key}@${ann.listen}`) };
}
export function replace(desk, old, words) {
  const at = textOf(desk).indexOf(old);
  desk.peer.cli("edit", desk.dossier, "first", "--at", `${at}`, "--delete", `${old.length}`, "--insert", words);
}
export async function markRead(desk) {
  const { api, token } = desk.peer, body = JSON.stringify({ version: (await ask(desk, "unread")).version });
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  if (!(await fetch(`${api}/api/dossiers/${desk.dossier}/unread`, { method: "POST", body, headers })).ok) throw new Error("not marked as read");
}
