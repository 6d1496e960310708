import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { expect, type Page } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
import { agree, dialog, downloaded, press, sheet, test, visit } from "./support/office";

const FILES = {
  "Bank/2019/scan 10.txt": "Ten",
  "Bank/2019/scan 9.txt": "Nine",
  "Bank/Thumbs.db": "",
  "Müller & Co.txt": "",
  ".git/config": "",
};

/** Drops a real folder on the text, as from the desktop. */
async function drop(page: Page, folder: string) {
  const [browser, { x, y }] = [
    await page.context().newCDPSession(page),
    (await sheet(page).boundingBox())!,
  ];
  const data = { items: [], files: [folder], dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"] as const)
    await browser.send("Input.dispatchDragEvent", { type, x: x + 20, y: y + 10, data });
}

test("a dropped folder goes in once, waits at the hub, and is a tree for a colleague who was away", async ({
  office,
}) => {
  const folder = join(office.folder, "Case");
  for (const [name, text] of Object.entries(FILES)) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), text);
  }
  const anywhere = ["--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"];
  const hub = spawn(TIDELINE, ["--home", join(office.folder, "hub"), "hub", ...anywhere], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  try {
    const [ready] = await once(createInterface(hub.stdout), "line");
    const [ann, ben] = await office.found("Text.", { Ben: "reader" });
    await office.ask(ann, "hubs", { add: [JSON.parse(ready).hub] });
    const anns = await office.open(ann);
    await drop(anns, folder);
    await expect(dialog(anns)).toContainText("3 files, 7 bytes in all");
    await press(anns, /^Add$/);
    await expect(dialog(anns).getByRole("list", { name: "Left out" }).locator("bdi")).toHaveCount(
      2,
    );
    await expect(dialog(anns)).toContainText("3 exhibits of yours have yet to reach a hub");
    // These peers dial only when they are told to.
    await office.ask(ann, "left-exhibits", {});
    await expect(dialog(anns)).toContainText("Your 3 exhibits are left at the hub");
    await agree(anns, "Done");

    await press(anns, "Add a folder…");
    await dialog(anns).getByLabel("A folder, with all").setInputFiles(folder);
    await press(anns, /^Add$/);
    await expect(dialog(anns)).toContainText("Added 0 files. 3 files had been added before.");
    await office.sync(ben, ann);
    await ann.kill();

    const bens = await office.open(ben);
    await visit(bens, "Exhibits");
    for (const name of ["Case", "Bank", "2019"])
      await bens.getByRole("button", { name, exact: true }).click();
    const scans = bens.getByRole("list", { name: "Case/Bank/2019/" });
    await expect(scans.getByRole("link")).toHaveText(["scan 9.txt", "scan 10.txt"]);
    await visit(bens, "scan 9.txt");
    expect((await downloaded(bens, "Save a copy")).toString()).toBe("Nine");
    await visit(bens, "All exhibits");
    await bens.getByRole("button", { name: "Fetch Case/", exact: true }).click();
    await expect(bens.getByText("3 files, 7 bytes. All on this laptop.")).toBeVisible();
    await bens.getByLabel("Filter by name or folder").fill("muller case");
    await expect(
      bens.getByRole("list", { name: "Exhibits that match" }).getByRole("link"),
    ).toHaveText(["Case/Müller & Co.txt"]);
  } finally {
    hub.kill("SIGKILL");
    await once(hub, "exit");
  }
});
