import { expect } from "@playwright/test";
import { photograph } from "./support/council";
import { dialog, press, sheet, test, visit } from "./support/office";

test("one link, pasted with its message, lets someone in once the words are compared", async ({
  office,
}) => {
  const [ann] = await office.found("The port sold the pier.");
  const anns = await office.open(ann);
  await visit(anns, "People");
  await press(anns, "Send a link…");
  await anns.getByLabel("Their name").fill("Dee");
  await press(anns, "Make the link");
  const link = await anns.locator(".shareable code").innerText();
  await press(anns, "Done");

  const dee = await office.laptop("Dee");
  await dee.ask("identity", { name: "Dee" });
  const dees = await office.browse(dee);
  await press(dees, "Join with an invitation");
  await dees.getByLabel("Invitation").fill(`Dee, here it is:\n${link}\nAnn`);
  await press(dees, "Join");
  const words = await dialog(dees).locator(".fingerprint").textContent();

  await press(anns, "Check and approve…");
  await expect(dialog(anns).locator(".fingerprint")).toHaveText(words!);
  await press(anns, "The words match: approve");
  await expect(sheet(dees)).toHaveText("The port sold the pier.");
  await expect(anns.getByRole("list", { name: "People" })).toContainText("Dee");
  await expect(anns.getByRole("button", { name: "Check and approve…" })).toHaveCount(0);
});

test("the wrong person is refused, and the link can then be withdrawn", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const { link: ticket } = await office.ask(ann, "invite", { name: "Dee", role: "editor" });
  const [mal, dee] = [await office.laptop("Mal"), await office.laptop("Dee")];
  await expect(mal.ask("join", { ticket })).rejects.toThrow(/yet to approve/);
  const page = await office.open(ann);
  await visit(page, "People");
  await expect(page.getByRole("button", { name: "Refuse" })).toBeVisible();
  await photograph(page);
  await press(page, "Refuse");
  await expect(page.getByText("Not yet used: the link for Dee")).toBeVisible();
  await expect(mal.ask("join", { ticket })).rejects.toThrow(/refused your request/);
  await expect(office.ask(ann, "approve", { key: mal.key })).rejects.toThrow(/not waiting/);

  await expect(dee.ask("join", { ticket })).rejects.toThrow(/yet to approve/);
  await expect(page.getByRole("button", { name: "Check and approve…" })).toHaveCount(1);
  await press(page, "Withdraw the link for Dee");
  await expect(page.getByText("the link for Dee")).toBeHidden();
  await expect(dee.ask("join", { ticket })).rejects.toThrow(/withdrawn this link/);
  await expect(office.ask(ann, "approve", { key: dee.key })).rejects.toThrow(/not waiting/);
});
