// A test of a bug that is still open. It runs, and must fail for its own reason.

import { expect } from "@playwright/test";
import { type Office, test } from "./office";

export function knownBug(
  title: string,
  reason: RegExp,
  body: (fixtures: { office: Office }) => Promise<void>,
) {
  test(`known bug: ${title}`, async ({ office }) => {
    await expect(body({ office }), "if it is fixed, make it an ordinary test").rejects.toThrow(
      reason,
    );
  });
}
