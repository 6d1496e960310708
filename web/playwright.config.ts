import { availableParallelism } from "node:os";
import { defineConfig } from "@playwright/test";
import { chromium } from "./tests/support/chromium";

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
    {
      name: "tests",
      testMatch: chromium
        ? "*.test.ts"
        : ["*conversion.test.ts", "outside-reader.test.ts", "queue.test.ts", "types.test.ts"],
    },
    { name: "60 Hz", testMatch: "bench.ts", timeout: 900_000 },
    {
      // At 60 Hz a key waits up to 16.7 ms for the next frame, whatever the page does.
      name: "unpaced",
      testMatch: "bench.ts",
      timeout: 900_000,
      use: { launchOptions: { executablePath: chromium, args: ["--disable-frame-rate-limit"] } },
    },
    { name: "together", testMatch: "together.ts", timeout: 900_000 },
    { name: "pictures", testMatch: ["pictures.ts", "showcase.ts"] },
  ],
});
