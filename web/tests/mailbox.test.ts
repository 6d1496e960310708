import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { expect } from "@playwright/test";
import { TIDELINE } from "./support/laptop";
import { test, truth, visit } from "./support/office";

test("work that is left at a hub is not said to be held by a colleague", async ({ office }) => {
  const [ann, ben] = await office.found("Notes.", { Ben: "editor" });
  const addresses = ["--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"];
  const process = spawn(TIDELINE, ["--home", `${office.folder}/hub`, "hub", ...addresses]);
  try {
    const { hub } = JSON.parse((await once(createInterface(process.stdout), "line"))[0]);
    await ann.ask(`dossiers/${office.dossier}/hubs`, { add: [hub] });
    await office.sync(ben, ann);
    await ben.disconnect();
    const page = await office.open(ben);
    await page.keyboard.type(" From the field.");
    await expect(truth(page)).toContainText("Saved · only on this computer");

    await ben.ask(`dossiers/${office.dossier}/sync`, {});
    await expect(truth(page)).toContainText("Saved · left at a hub");
    await office.sync(ben, ann);
    await expect(truth(page)).toHaveText("Saved · held by 1 colleague");

    await visit(page, "Sync");
    await expect(page.getByRole("list", { name: "Connected colleagues" })).toContainText(
      "Connected directly",
    );
    await expect(page.getByText("Everything is left at the hub")).toBeVisible();
    await ben.disconnect();
    await expect(page.getByLabel("Why nobody is connected")).toContainText(
      "only when it is told to",
    );
    process.kill("SIGKILL");
    await expect(page.getByText("There is trouble with the hub")).toBeVisible();
  } finally {
    process.kill("SIGKILL");
  }
});
