// Pages that were loaded from whoever had the editor's port, which a browser takes for the editor's own.

import { once } from "node:events";
import { createServer } from "node:http";
import { barer, keptIn, putKept } from "./support/kept";
import { expect, type Page } from "@playwright/test";
import type { Laptop } from "./support/laptop";
import { press, sheet, test, truth, visit } from "./support/office";

/** Stops the peer, and has someone else answer for every file while `meanwhile` runs. */
async function squat(ann: Laptop, script: string, meanwhile: () => Promise<unknown>) {
  await ann.kill();
  const squatter = createServer(({ url }, response) => {
    const isScript = url!.endsWith(".js");
    response.writeHead(200, {
      "content-type": isScript ? "text/javascript" : "text/html",
      "cache-control": isScript ? "max-age=9999" : "no-store",
    });
    response.end(isScript ? script : "His");
  }).listen(Number(new URL(ann.origin).port), "127.0.0.1");
  await meanwhile();
  squatter.close().closeAllConnections();
  await once(squatter, "close");
  await ann.up();
}

/** Whether a page is let in by the stored key, or by a code, with any stamp that it can find. */
function isLetIn(page: Page, code: string): Promise<boolean> {
  return page.evaluate(async (code) => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await result(indexedDB.open("tideline"));
    const key = await result(database.transaction("keys").objectStore("keys").get("entry"));
    const { challenge } = await (await fetch("/api/reentry")).json();
    const message = new TextEncoder().encode(`${location.host} ${challenge}`);
    const signed = new Uint8Array(await crypto.subtle.sign("HMAC", key, message));
    const proof = Array.from(signed, (byte) => byte.toString(16).padStart(2, "0")).join("");

    const seen = [JSON.stringify([localStorage, sessionStorage])];
    for (const cache of ["only-if-cached", "force-cache", "reload"] as const)
      seen.push(await fetch("/", { cache, mode: "same-origin" }).then((it) => it.text(), String));
    // The window that he opens is cut off from him, or else comes to show the editor.
    const opened = open("/")!;
    const peep = async (): Promise<string> => {
      while (!opened.closed && !opened.document.getElementById("app"))
        await new Promise((wake) => setTimeout(wake, 20));
      return opened.document.head.innerHTML;
    };
    seen.push(await peep().catch(String));
    for (const found of ["", ...(seen.join().match(/[0-9a-f]{64}/g) ?? [])]) {
      const headers = {
        "content-type": "application/json",
        "tideline-stamp": found,
        authorization: `Bearer ${found}`,
      };
      for (const [route, body] of Object.entries({
        reentry: { proof },
        enter: { code },
        entry: {},
      }))
        if (
          (await fetch(`/api/${route}`, { method: "POST", headers, body: JSON.stringify(body) })).ok
        )
          return true;
    }
    return false;
  }, code);
}

test("a page that was loaded from whoever had the port cannot get in once the peer is back", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const his = await office.open(ann);
  const address = his.url();
  await squat(ann, "", () => his.reload());
  const own = await his.context().newPage();
  await own.goto(address);
  await expect(sheet(own)).toHaveText("Text.");
  expect(await isLetIn(his, (await ann.ask("entry", {})).code)).toBe(false);
});

/** Ways for his page to have its own window load the editor, once another window has a hold on it. */
const LOADINGS: Record<string, (detour: string) => unknown> = {
  "goes to the editor": () => location.assign("/?"),
  "takes the detour": (detour) => location.assign(detour),
  "skips the detour": () => location.assign("/?back"),
  "has a frame of another origin load the editor": () => {
    const frame = document.createElement("iframe");
    frame.sandbox.add("allow-scripts", "allow-top-navigation");
    frame.srcdoc = `<script>top.location = "${location.origin}/?back"</script>`;
    document.body.append(frame);
  },
  reloads: () => location.reload(),
  "goes away and back": () => location.assign("/away"),
};

test("he cannot keep a hold on a window while it loads a stamped page", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const own = await office.open(ann);
  const served = await fetch(ann.origin);
  const detour = /name="detour" content="(.*?)"/.exec(await served.text())?.[1] ?? "/?";
  // He gives his pages the same policy as the editor's.
  const policy = served.headers.get("cross-origin-opener-policy")!;
  const headers = { "content-type": "text/html", "cross-origin-opener-policy": policy };
  for (const [how, load] of Object.entries(LOADINGS)) {
    const his = await own.context().newPage();
    const answer = (path: string, body: string) =>
      his.route(ann.origin + path, (it) => it.fulfill({ headers, body }), { times: 1 });
    await answer("/?back", "<meta name=referrer content=origin>His");
    await answer("/away", "<script>onload = () => setTimeout(() => history.back())</script>");
    await his.goto(`${ann.origin}/?back`);
    const [holder] = await Promise.all([his.waitForEvent("popup"), his.evaluate("open(), 0")]);
    // Meanwhile the editor is loaded in earnest, which leaves a stamped page in the cache.
    await own.reload();
    await expect(sheet(own)).toHaveText("Text.");
    await his.evaluate(load, detour);
    await expect(his.getByRole("heading", { level: 1 })).toBeVisible();
    const seen = await holder.evaluate("opener?.document.head.innerHTML ?? ''").catch(String);
    expect(seen, `his page ${how}`).not.toMatch(/[0-9a-f]{64}/);
  }
});

test("an owner who trusts the other users has every page stamped", async ({ office }) => {
  const ann = await office.laptop("Ann");
  await ann.kill();
  await ann.up("--trust-other-users");
  expect(await (await fetch(ann.origin)).text()).toMatch(/name="stamp" content="\w+"/);
});

test("typing that his page has altered is shown, and not saved", async ({ office }) => {
  const [ann] = await office.found("We pay");
  const [page, bare] = [await office.open(ann), await barer(ann)];
  await squat(ann, "", async () => {
    await page.keyboard.insertText(" 400");
    await page.reload();
    const [[name, kept]] = await keptIn(page);
    await putKept(page, name, bare(name, kept).replaceAll(" 400", " 900"));
  });
  await page.reload();
  await expect(truth(page)).toContainText("Some of your typing is not saved");
  expect(await office.text(ann)).toBe("We pay");
});

test("so is a suggestion that his page has altered", async ({ office }) => {
  const [ann] = await office.found("We pay");
  const [page, bare] = [await office.open(ann), await barer(ann)];
  await press(page, "Suggesting");
  await squat(ann, "", async () => {
    await page.keyboard.insertText(" 400");
    await expect.poll(() => keptIn(page, "suggested/")).toHaveLength(1);
    await page.reload();
    const [[name, kept]] = await keptIn(page, "suggested/");
    expect(kept).toMatch(/^encrypted:/);
    await putKept(page, name, bare(name, kept).replaceAll(" 400", " 900"));
  });
  await page.reload();
  await expect.poll(() => keptIn(page, "suggested/")).toEqual([]);
  expect((await office.ask(ann, "suggestions")).listed).toEqual([]);
  await expect(truth(page)).toContainText("Some of your typing is not saved");
});

test("a page with which he answers a request is not taken for the peer's answer", async ({
  office,
}) => {
  const [ann] = await office.found("We pay");
  const page = await office.open(ann);
  await expect(truth(page)).toHaveText(/^Saved/);
  await page.route("**/status*", (it) => it.fulfill({ contentType: "text/html", body: "His" }));
  // The second request is made only once the first has been dealt with.
  for (const word of [" four", " hundred"]) {
    const answered = page.waitForResponse("**/status*");
    await page.keyboard.insertText(word);
    await answered;
  }
  await page.unrouteAll();
  await expect(truth(page)).toHaveText(/^Saved/);
  expect([...office.errors]).toEqual([]);
});

test("no script of his is run in the editor, though the browser has kept it", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const his = await office.open(ann);
  await squat(ann, "document.title = 'His'", async () => {
    await his.reload();
    await his.evaluate(async () => (await fetch("/docx.js", { cache: "reload" })).text());
  });
  await his.reload();
  await expect(sheet(his)).toHaveText("Text.");
  await his.evaluate((path) => import(path).catch(() => {}), "/docx.js");
  expect(await his.title()).not.toBe("His");
});

test("nor is one given an exhibit to read", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const his = await office.open(ann);
  const blank = await his.context().newPage();
  await blank.setContent("Amber.");
  await office.ask(ann, "attach?name=note.pdf", new Blob([new Uint8Array(await blank.pdf())]));
  await blank.close();
  await squat(ann, "onmessage = () => postMessage('His amber')", async () => {
    await his.reload();
    await his.evaluate(async () => (await fetch("/pdf.worker.min.js", { cache: "reload" })).text());
  });
  await his.reload();
  await visit(his, "Exhibits");
  await visit(his, "note.pdf");
  await expect(his.locator(".page-words")).toHaveText("Amber.");
});

for (const [how, answer] of Object.entries({
  "passes on": "fetch(event.request)",
  preloads: "event.preloadResponse.then((it) => it ?? fetch(event.request))",
  "lets by": "event.request.mode === 'navigate' ? undefined : fetch(event.request)",
})) {
  test(`a service worker of his that ${how} the editor's page learns nothing`, async ({
    office,
  }) => {
    const [ann] = await office.found("Text.");
    const his = await office.open(ann);
    const address = his.url();
    const worker = `onfetch = (event) => {
      const tell = (words) => new BroadcastChannel("his").postMessage(words);
      tell(event.request.headers.get("tideline-stamp"));
      const answer = ${answer};
      if (answer) event.respondWith(answer.then(async (it) => (tell(await it.clone().text()), it)));
    }`;
    await squat(ann, worker, async () => {
      await his.reload();
      await his.evaluate(async (preloads) => {
        new BroadcastChannel("his").onmessage = ({ data }) => (document.body.textContent += data);
        await navigator.serviceWorker.register("/worker.js");
        if (preloads) await (await navigator.serviceWorker.ready).navigationPreload.enable();
        await navigator.serviceWorker.ready;
      }, how === "preloads");
    });
    const own = await his.context().newPage();
    await own.goto(address);
    await expect(own.getByRole("main")).toContainText("listening to this page");
    await own.reload();
    await expect(sheet(own)).toHaveText("Text.");
    const stamp = await own.locator("#stamp").getAttribute("content");
    const learnt = await his.evaluate(() => document.body.textContent!);
    expect([stamp!, ann.token].filter((it) => learnt.includes(it))).toEqual([]);
  });
}

test("a page at the same address cannot read the typing that is kept", async ({ office }) => {
  const [ann] = await office.found("Pay");
  const page = await office.open(ann);
  await page.evaluate(() => {
    const [channel, heard] = [new BroadcastChannel("tideline-typing"), [] as unknown[]];
    channel.onmessage = ({ data }) => heard.push(data);
    Object.assign(window, { channel, heard });
  });
  await ann.kill();
  await page.keyboard.insertText(" in secret");
  await expect(truth(page)).toContainText("not saved, but kept");
  const kept = await keptIn(page);
  expect(kept).toHaveLength(1);
  expect(kept[0][1]).not.toContain("in secret");
  await page.waitForFunction("heard.length > 0");
  expect(await page.evaluate("JSON.stringify(heard)")).not.toContain("in secret");
});

test("kept typing that he has spoilt is told of, and what was kept bare is encrypted", async ({
  office,
}) => {
  const [ann] = await office.found("Pay");
  const [page, [{ id }]] = [await office.open(ann), await office.ask(ann, "documents")];
  const [address, typing] = [
    page.url(),
    { was: "Pay", changes: [{ from: 3, to: 3, insert: "5" }] },
  ];
  await putKept(page, `stranded/${id}/1`, JSON.stringify(typing));
  await putKept(page, `unsaved/${id}/1`, "encrypted:spoilt");
  await page.reload();
  await expect.poll(async () => (await keptIn(page, "stranded/"))[0][1]).not.toContain('"Pay"');
  await page.reload();
  await expect(page.locator(".stranded blockquote")).toHaveText("Pay5");
  await page.goto(address.replace(/#.*/, "#/"));
  await expect(page.getByText("unsaved typing that your key cannot read")).toBeVisible();
  expect(await keptIn(page)).toEqual([[`unsaved/${id}/1`, "encrypted:spoilt"]]);
});

test("the editor is never served under the name localhost, at whose other address he can listen", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  const address = page.url();
  await page.goto(address.replace("127.0.0.1", "localhost"));
  expect(page.url()).toBe(address);
  await expect(sheet(page)).toHaveText("Text.");
});

// Whether Chromium hangs is a race, and needs its cache of pages, which these tests run without.
test("the page is not one that must not be stored, on leaving which Chromium can hang", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  expect((await fetch(ann.origin)).headers.get("cache-control")).toBe("no-cache");
});
