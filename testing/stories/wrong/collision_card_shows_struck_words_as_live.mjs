#!/usr/bin/env node
// A clause reads "shall [struck: not] pay 400", and Ann and Ben change its figure apart. The card gives each wording as a plain "The tenant shall not pay…", the opposite of what either had, and of what Use this gives. `tideline collisions` does the same.
// Promise: 34, 60, 47.
// Right result: the card shows the striking, or says that it is there.
// Cause: tideline content/collisions.rs `describe` gives bare text, which web/src/screens/Collisions.tsx `Words` draws.
import { desk, sleep, verdict, Peer, FAULT } from "../lib/desk.mjs";
import { open } from "../lib/papers.mjs";
verdict(await desk(async (it) => {
  const { page, peer, place, dossier } = it, ben = new Peer(`${place}/ben`);
  await write(it, [["", FAULT ? "The tenant shall not pay 400 pounds." : "The tenant shall now pay 400 pounds."]], FAULT ? [["strike", "not "]] : []);
  await peer.ask(`dossiers/${dossier}/grant`, { who: JSON.parse(ben.cli("--json", "id")).key, role: "editor", name: "Ben" });
  const carry = (from, to, file) => (from.cli("bundle", "write", "case", `${place}/${file}`), to.cli("bundle", "read", `${place}/${file}`));
  carry(peer, ben, "out");
  for (const [who, figure] of [[peer, "500"], [ben, "900"]]) who.cli("edit", "case", "lease", "--at", "25", "--delete", "3", "--insert", figure);
  carry(ben, peer, "back");
  const his = page.getByRole("group", { name: /As Ben/ });
  await his.waitFor();
  const live = await his.locator(".words").evaluate(function live(node) {
    return node.nodeType === 3 ? node.data : getComputedStyle(node).textDecorationLine.includes("line-through") ? "" : [...node.childNodes].map(live).join("");
  });
  const saysSo = /struck|strik/i.test(await page.locator("article.collision").innerText());
  return live.includes("not") && !saysSo ? [`the card says that Ben had "${live}"`] : [];
}));

/** Opens a new document of [style, text] lines, with some [attribute, words, value], and gives ways to work on it by keyboard. */
async function write(it, lines, looks = []) {
  const text = lines.map(([, words]) => words).join("\n"), values = [], spans = [];
  const add = (attribute, from, length, value) => spans.push({ attribute, from, to: from + length, value: values.push(value) - 1 });
  lines.reduce((slot, [style, words]) => (style && add("paragraph", slot, 1, style), slot + words.length + 1), 0);
  for (const [attribute, words, value = "1"] of looks) add(attribute, text.indexOf(words) + 1, words.length, value);
  const { op: id } = await it.peer.ask(`dossiers/${it.dossier}/filing`, { make: { name: "lease", text, formats: { values, spans } } });
  await open(it, id);
  await it.page.locator(".cm-content").focus();
  const press = async (key, times = 1) => { while (times--) await it.page.keyboard.press(key); };
  const read = async () => (await sleep(800), it.peer.ask(`dossiers/${it.dossier}/history/${id}/1000000000`));
  const before = async (words) => { const at = (await read()).text.indexOf(words); if (at < 0) throw new Error(`no ${words}`); await press("Control+Home"); await press("ArrowRight", at); };
  const select = async (words) => { await before(words); await press("Shift+ArrowRight", words.length); };
  return { id, press, read, before, select };
}
