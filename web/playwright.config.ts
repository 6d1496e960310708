import { availableParallelism } from "node:os";
import { defineConfig } from "@playwright/test";
import { chromium } from "./tests/support/chromium";

const tests = (names: string[]) => names.map((name) => `${name}.test.ts`);
const browserless = tests(["*conversion", "keys", "outside-reader", "queue", "types"]);
/** What `make test` runs. `make test-long` runs the rest. */
const quick = [...browserless, ...tests(["documents", "entry", "formatting", "typing", "undo"])];
/** These wait for seconds of the peer's work at a low priority, which a crowded machine starves. */
const alone = /@alone/;

export default defineConfig({
  testDir: "tests",
  globalTeardown: chromium ? undefined : "./tests/support/no-chromium.ts",
  fullyParallel: true,
  // Each test runs a browser and several peers.
  workers: Math.max(2, Math.floor(availableParallelism() / 4)),
  reporter: "list",
  timeout: 120_000,
  expect: { timeout: 20_000 },
  use: {
    launchOptions: { executablePath: chromium },
    viewport: { width: 1200, height: 760 },
    actionTimeout: 20_000,
  },
  projects: [
    { name: "tests", testMatch: chromium ? quick : browserless },
    { name: "long", testMatch: chromium ? "*.test.ts" : [], testIgnore: quick, grepInvert: alone },
    { name: "alone", testMatch: chromium ? "*.test.ts" : [], grep: alone },
    { name: "60 Hz", testMatch: "bench.ts", timeout: 900_000 },
    {
      // At 60 Hz a key waits up to 16.7 ms for the next frame, whatever the page does.
      name: "unpaced",
      testMatch: "bench.ts",
      timeout: 900_000,
      use: { launchOptions: { executablePath: chromium, args: ["--disable-frame-rate-limit"] } },
    },
    { name: "windows", testMatch: "windows.ts", timeout: 600_000, expect: { timeout: 60_000 } },
    { name: "together", testMatch: "together.ts", timeout: 900_000 },
    { name: "pictures", testMatch: ["pictures.ts", "showcase.ts"] },
  ],
});
