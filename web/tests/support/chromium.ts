// Finds a Chromium: the one that CHROMIUM names, one on the PATH, or Playwright's own.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium as playwrights } from "@playwright/test";

const NAMES = ["chromium", "chromium-browser", "google-chrome"];
const folders = (process.env.PATH ?? "").split(delimiter);
const onPath = NAMES.flatMap((name) => folders.map((folder) => join(folder, name)));

export const chromium =
  process.env.CHROMIUM ?? [...onPath, playwrights.executablePath()].find(existsSync);
