// What the user is told when work stops counting, and counts again.

import { expect, test } from "@playwright/test";
import { Notices } from "../src/peer/notices";

type Update = Parameters<Notices["tally"]>[0];

test("work that is excluded and restored between two looks is not called excluded", async () => {
  const notices = new Notices();
  notices.tally({ excluded: { dee: 1 }, restored: {} } as unknown as Update);
  notices.tally({ excluded: {}, restored: { dee: 1 } } as unknown as Update);
  await notices.announce([], [], async () => "Unseen.");
  expect(notices.shown.value.flatMap((notice) => [...notice.excluded])).toEqual([]);
});
