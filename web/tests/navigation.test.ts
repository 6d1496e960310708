import { expect } from "@playwright/test";
import { test } from "./support/office";

test("a page that is chosen just as a dossier opens is not replaced by its first document", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const page = await office.open(ann);
  await page.getByRole("link", { name: "All dossiers" }).click();
  await expect(page.locator(".cards a")).toBeVisible();
  await page.evaluate(() => {
    const watcher = new MutationObserver(() => {
      if (!document.querySelector(".documents a")) return;
      watcher.disconnect();
      // A busy browser draws the page before it tells of the new address.
      const people = document.querySelector<HTMLAnchorElement>('.pages a[href$="/people"]')!;
      history.pushState(null, "", people.href);
      setTimeout(() => dispatchEvent(new HashChangeEvent("hashchange")), 500);
    });
    watcher.observe(document.body, { childList: true, subtree: true });
  });
  await page.locator(".cards a").click();
  await expect(page.getByRole("link", { name: "People" })).toHaveAttribute("aria-current", "page");
});
