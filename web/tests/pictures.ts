import { test } from "./support/office";
import { inEachGuise, tour } from "./support/tour";

test("pictures of every screen", ({ office }) =>
  tour(office, (name, page) =>
    inEachGuise(page, (guise) =>
      page.screenshot({ path: `test-results/pictures/${name}-${guise}.png` }),
    ),
  ));
