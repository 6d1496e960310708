import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

const NAMES = ["chromium", "chromium-browser", "google-chrome"];
const folders = (process.env.PATH ?? "").split(delimiter);

export const chromium = NAMES.flatMap((name) => folders.map((folder) => join(folder, name))).find(
  (path) => existsSync(path),
);

if (!chromium) {
  console.error("The editor's tests were skipped: there is no Chromium on the PATH.");
  process.exit(process.env.CI ? 1 : 0);
}
