import { createRequire } from "node:module";
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import type axe from "axe-core";
import { DOCUMENT, test } from "./support/office";
import { inEachGuise, tour } from "./support/tour";

const AXE = readFileSync(createRequire(import.meta.url).resolve("axe-core/axe.min.js"), "utf8");

const HOSTILE =
  ` <img src="/stolen" onerror="pwned=1"><script>pwned=1</script><iframe src="/stolen"></iframe>` +
  `![x](/stolen) [y](javascript:pwned=1) "><style>@import "/stolen"</style>`;

test("no screen has a serious accessibility fault, light, dark or narrow", async ({ office }) => {
  test.slow();
  const faults: string[] = [];
  await tour(office, async (name, page) => {
    if (await page.evaluate(() => !("axe" in window))) await page.evaluate(AXE);
    await inEachGuise(page, async (guise) => {
      // Darkness changes nothing but colours.
      const rules = guise === "dark" ? { runOnly: ["color-contrast"] } : {};
      const found = await page.evaluate(async (rules) => {
        const { violations } = await (window as unknown as { axe: typeof axe }).axe.run({
          ...rules,
          resultTypes: ["violations"],
        });
        const serious = violations.filter(
          ({ impact }) => impact === "serious" || impact === "critical",
        );
        const overflows =
          document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : [];
        return [...overflows, ...serious.map(({ id, nodes }) => `${id} at ${nodes[0].target}`)];
      }, rules);
      faults.push(...found.map((fault) => `${name}, ${guise}: ${fault}`));
    });
  });
  expect(faults).toEqual([]);
});

test("hostile text, names and comments are only ever text", async ({ office }) => {
  let appearances = 0;
  await tour(
    office,
    async (_name, page) => {
      await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
      await expect(
        page.locator(
          'body :is(script, iframe, style, [onerror], [src*="stolen"], [href*="stolen"], [href^="javascript"])',
        ),
      ).toHaveCount(0);
      expect(await page.evaluate(() => "pwned" in window)).toBe(false);
      appearances += Number((await page.locator("#app").textContent())!.includes("<script>"));
    },
    HOSTILE,
  );
  expect(appearances).toBeGreaterThan(15);
});

test("the page's policy would stop markup and requests even if they got in", async ({ office }) => {
  const [ann, other] = await office.found("Text.", { Ben: "reader" });
  const page = await office.open(ann);
  const outcomes = await page.evaluate(async (elsewhere) => {
    const attempts = [
      async () => (document.body.innerHTML = "<b>markup</b>"),
      async () =>
        document.body.append(Object.assign(document.createElement("script"), { text: "1" })),
      () => fetch(elsewhere, { mode: "no-cors" }),
      () => Object.assign(new Image(), { src: `${elsewhere}/icon.svg` }).decode(),
    ];
    return (await Promise.allSettled(attempts.map((attempt) => attempt()))).map(
      ({ status }) => status,
    );
  }, other.origin);
  expect(outcomes).toEqual(Array(4).fill("rejected"));
  await expect.poll(() => office.errors.join()).toMatch(/icon\.svg/);
  office.errors.length = 0;
});

test("one panel is open beside the text at a time", async ({ office }) => {
  const [ann, ben] = await office.found("We pay 400.", { Ben: "editor" });
  await Promise.all([ann.disconnect(), ben.disconnect()]);
  for (const [laptop, insert] of [
    [ann, "500"],
    [ben, "900"],
  ] as const)
    await office.ask(laptop, "edit", { document: DOCUMENT, at: 7, delete: 3, insert });
  await office.sync(ben, ann);
  const page = await office.open(ann);
  const panels = page.locator(".desk-body aside");
  await expect(panels).toHaveAccessibleName("Collisions");
  for (const name of ["Outline", "Comments", "Collisions"]) {
    await page.getByRole("button", { name }).click();
    await expect(panels).toHaveAccessibleName(name);
  }
});
