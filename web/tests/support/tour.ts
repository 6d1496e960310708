// Every screen, with something on it: for checking accessibility and safety, and for looking at.

import { expect, type Page } from "@playwright/test";
import type { Span } from "../../src/format/formatting";
import { fromMarkdown } from "../../src/import/markdown";
import { dialog, DOCUMENT, manage, type Office, press, sheet, visit } from "./office";

const { text: STORY, spans: STORY_SPANS } = fromMarkdown(`# Who sold the harbour?

The north pier changed hands in March, **without a public tender**. The buyer was a company registered _eleven days earlier_.

> Nobody asked us. We read about it on the gate.

## What we can prove

1. The [deed](https://example.org/deed) is dated 14 March.[^1]
   - The council met on the 16th.

| Valued | Sold for |
|---|---|
| 12 | 4 |

[^1]: Land registry, folio 12.
`);

/** Every name and every text is followed by `tail`. */
export async function tour(
  office: Office,
  stop: (name: string, page: Page) => Promise<void>,
  tail = "",
) {
  // The tail is also the value of each attribute, and a script is the address of a link.
  const hostile: Span[] = (["paragraph", "note", "code"] as const).map((attribute) => ({
    attribute,
    from: STORY.length + 1,
    to: STORY.length + 2,
    value: tail,
  }));
  hostile.push({ attribute: "link", from: 1, to: 4, value: tail && "javascript:pwned=1" });
  const stranger = await office.laptop("newcomer");
  await stop("welcome", await office.browse(stranger));
  const [ann, ben, cat, dee] = await office.found(
    { text: `${STORY}\n${tail}`, spans: [...STORY_SPANS, ...hostile] },
    { Ben: "admin", Cat: "admin", Dee: "editor" },
    ["Ann", "Ben", "Cat"],
  );
  const append = async (laptop: typeof ann, text: string) =>
    office.insert(laptop, [...(await office.text(laptop))].length, text + tail);
  for (const name of ["Interview notes", "Timeline"])
    await office.ask(ann, "filing", { make: { name: name + tail, text: "" } });
  for (const { key, name } of [ann, ben, cat, dee])
    await office.ask(ann, "name", { who: key, name: name + tail });
  await append(cat, "The price was four million, about a third of the last valuation. ");
  for (const laptop of [cat, ben, dee]) await office.sync(laptop, ann);

  const page = await office.browse(ann);
  const within = async (name: string) => {
    await expect(dialog(page).locator("button:disabled")).toHaveCount(0);
    await stop(name, page);
    await page.keyboard.press("Escape");
  };
  await expect(page.locator(".cards a")).toBeVisible();
  await stop("home", page);
  await press(page, "New dossier");
  await page.getByLabel("Trustee 2: key").fill(ben.key);
  await expect(dialog(page).locator(".fingerprint")).toBeVisible();
  await within("new-dossier");
  await press(page, "Join with an invitation");
  await within("join");

  await page.locator(".cards a").click();
  const [{ id: document }] = await office.ask(ann, "documents");
  const from = STORY.indexOf("eleven");
  await office.ask(cat, "comments", {
    comment: {
      document,
      operations: 1e9,
      from,
      to: from + 19,
      text: `Do we have the registry extract?${tail}`,
    },
  });
  const [{ id: thread }] = await office.ask(cat, "comments");
  await office.ask(cat, "comments", {
    reply: { thread, text: `Found it, in the timeline.${tail}` },
  });
  await office.open(cat);
  await press(page, /^Comments/);
  await expect(page.locator(".cm-line:last-child .caret")).toHaveCount(1);
  await expect(page.locator(".remark")).toHaveCount(2);
  await stop("writing", page);
  await press(page, /^Comments/);
  await press(page, "Authors");
  await press(page, "File");
  await within("authors");
  await press(page, "Authors");
  await press(page, "Outline");
  await press(page, "Format");
  await within("format");
  await press(page, "Outline");
  await press(page, "Link");
  await within("link");

  const paper = await page.context().newPage();
  await paper.setContent("<h1>Deed of sale</h1><p>The north pier, with its sheds and cranes.</p>");
  const files = { "Deed of sale.pdf": await paper.pdf(), "Pier.png": await paper.screenshot() };
  await paper.close();
  for (const [name, bytes] of Object.entries(files))
    await office.ask(
      cat,
      `attach?name=${encodeURIComponent(name + tail)}`,
      new Blob([new Uint8Array(bytes)]),
    );
  await visit(page, "Exhibits");
  // Each slash in the tail makes a folder.
  const tree = page.getByRole("list", { name: "Exhibits", exact: true });
  const [closed, listed] = [tree.locator(".twig[aria-expanded=false]"), tree.getByRole("link")];
  const unfold = async () => {
    if (await closed.count()) await closed.first().click();
    return listed.count();
  };
  await expect.poll(unfold, { intervals: [50], timeout: 60_000 }).toBe(2);
  await tree.locator("> li", { hasText: "Deed of sale.pdf" }).getByRole("link").click();
  await expect(page.locator(".preview canvas")).toBeVisible();
  await stop("exhibit", page);
  await visit(page, "All exhibits");
  // The list may still be the one that was read before the deed was fetched, in which both say so.
  await expect(page.getByText("No other copy is known")).toHaveCount(1);
  await expect(page.getByText("No other copy is known")).toBeVisible();
  await stop("exhibits", page);
  await press(page, "Add files…");
  await page
    .getByLabel("Files of any kind")
    .setInputFiles({ name: `Lease${tail}`, mimeType: "", buffer: files["Pier.png"] });
  await within("add-exhibits");
  await visit(page, DOCUMENT);

  await cat.disconnect();
  const price = [...(await office.text(ann)).split("four million")[0]].length;
  for (const [laptop, insert] of [
    [ben, "five"],
    [cat, "nine"],
  ] as const)
    await office.ask(laptop, "edit", { document: DOCUMENT, at: price, delete: 4, insert });
  await office.sync(cat, ann);
  await expect(page.locator(".collided")).toBeVisible();
  await stop("collision", page);
  await press(page, "Use this");
  await expect(page.locator(".collision")).toBeHidden();
  for (const laptop of [cat, ben]) await office.sync(laptop, ann);
  await sheet(page).focus();

  await Promise.all([ben.disconnect(), cat.disconnect()]);
  await append(dee, "The mayor signed the deed himself. ");
  await expect(sheet(page)).toContainText("The mayor signed");
  await office.ask(cat, "revoke", { who: dee.key });
  await office.sync(ann, cat);
  await expect(page.locator(".notice del")).toBeVisible();
  await stop("notice", page);
  await visit(page, "Read what went");
  await expect(page.locator(".card mark")).toBeVisible();
  await stop("excluded", page);

  await office.ask(ben, "revoke", { who: ann.key });
  await office.ask(ann, "revoke", { who: ben.key });
  await office.sync(ben, ann);
  await visit(page, "People");
  await expect(page.getByRole("figure")).toBeVisible();
  await expect
    .poll(async () => (await page.locator(".notice").count()) && press(page, "Dismiss"))
    .toBe(0);
  await stop("people", page);
  await page
    .getByRole("heading", { name: "How it came to this" })
    .evaluate((heading) => heading.scrollIntoView());
  await stop("duel", page);
  await press(page, `Fingerprint of Cat${tail}`);
  await within("fingerprint");
  await press(page, "Invite…");
  await page.getByLabel("Their name").fill(`Сat${tail}`);
  await page.getByLabel("Their key").fill(stranger.key);
  await expect(dialog(page)).toContainText("could be mistaken for");
  await within("invite");
  for (const [name, choice] of [
    ["invitation", "Show the invitation"],
    ["role", "Change role…"],
    ["remove-since", "Remove as of a moment…"],
    ["remove-everywhere", "Remove from all dossiers…"],
  ]) {
    await manage(page, `Cat${tail}`, choice);
    if (name === "remove-since") await page.getByLabel("From now on").check();
    await within(name);
  }

  await press(page, "Change the trustees…");
  await within("trustees");
  await press(page, "Move to a new dossier…");
  await within("move");
  await manage(page, `Cat${tail}`, "Replace a lost key…");
  await page.getByLabel("Their new key").fill(stranger.key);
  await within("replace-key");
  await press(page, "Vote…");
  await within("vote-out");
  await office.ask(ann, "confirm", { who: ben.key });
  await expect(page.locator(".situation").first()).toContainText("must vote too");
  await stop("proposal", page);

  await visit(page, "What changed");
  await expect(page.locator(".card ins").first()).toBeVisible();
  await stop("changes", page);
  await visit(page, "Sync");
  await stop("sync", page);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("the ");
  await expect(page.locator(".hits mark").first()).toBeVisible();
  await stop("search", page);
  await visit(page, "Harbour story");
  await visit(page, "History");
  await expect(page.locator(".past")).toContainText("harbour");
  await stop("history", page);
  await press(page, "Compare");
  await page.getByRole("slider", { name: "From" }).fill("10");
  await expect(page.locator(".changes ins").first()).toBeVisible();
  await stop("compare", page);
  await press(page, "Evidence…");
  await within("evidence");

  await stop("removed", await office.open(ben));
  await visit(page, "Back to writing");
  await expect(sheet(page)).toBeFocused();
  await ann.kill();
  await page.keyboard.press("Control+End");
  await page.keyboard.type("Typed while it was down.");
  await stop("unsaved", page);
}

/** Light, dark and narrow, ending as it began. */
export async function inEachGuise(page: Page, look: (guise: string) => Promise<unknown>) {
  const wide = page.viewportSize()!;
  await look("light");
  await page.emulateMedia({ colorScheme: "dark" });
  await look("dark");
  await page.emulateMedia({ colorScheme: "light" });
  await page.setViewportSize({ width: 380, height: wide.height });
  await look("narrow");
  await page.setViewportSize(wide);
}
