import { expect, type Page } from "@playwright/test";
import { strToU8, zipSync } from "fflate";
import { press, test, visit } from "./support/office";

const hits = (page: Page) => page.locator(".hits li");

test("words are found apart, in quotation marks and in deleted documents", async ({ office }) => {
  const [ann] = await office.found("The purple heron clause is void.");
  await office.ask(ann, "filing", { make: { name: "Old", text: "A heron, once purple." } });
  const { id } = (await office.ask(ann, "documents"))[1];
  await office.ask(ann, "filing", { delete: { document: id } });
  const page = await office.open(ann);
  await visit(page, "Search");
  for (const [words, found] of Object.entries({
    "purple heron": [/purple heron clause/, /Old · deleted · the words are apart/],
    "“purple heron”": [/purple heron clause/],
    "once ": [/Old · deleted/],
    "void purple": [/apart.*heron clause/],
    '"void purple"': [],
  })) {
    await page.getByRole("searchbox").fill(words);
    await expect(hits(page)).toHaveText(found);
  }
});

test("every result can be reached, and the search is still there after a visit to one", async ({
  office,
}) => {
  const [ann] = await office.found("Rent is due.\n".repeat(230));
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("rent");
  await expect(page.getByText("The first 200 results")).toBeVisible();
  await press(page, "Show more results");
  await expect(page.getByText("230 results")).toBeVisible();
  await hits(page).last().getByRole("link").click();
  await expect(page.locator(".cm-content")).toBeVisible();
  await page.goBack();
  await expect(page.getByRole("searchbox")).toHaveValue("rent");
  await expect(hits(page)).toHaveCount(230);
});

test("Word, e-mail and text exhibits are searched, and any other is named as left out", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const runs = ["We met at the am", "ber lighthouse."].map((it) => `<w:r><w:t>${it}</w:t></w:r>`);
  const word = zipSync({
    "word/document.xml": strToU8(
      `<w:document><w:body><w:p>${runs.join("")}</w:p></w:body></w:document>`,
    ),
  });
  const mail = [
    "From: clerk@example.org\r\nContent-Type: multipart/mixed; boundary=b\r\n",
    "--b\r\nContent-Type: text/html\r\nContent-Transfer-Encoding: quoted-printable\r\n",
    "<p>The <b>am=\r\nber</b>&nbsp;lighthouse is lit.</p>",
    "--b\r\nContent-Type: application/octet-stream\r\nContent-Transfer-Encoding: base64\r\n",
    `${Buffer.from(word).toString("base64")}\r\n--b--\r\n`,
  ];
  const files = {
    "letter.docx": word,
    "mail.eml": Buffer.from(mail.join("\r\n")),
    "memo.txt": Buffer.from("From: Ann\nNote: the lighthouse is amber"),
    "note.txt": Buffer.from("\ufeffAn amber\nlighthouse.", "utf16le"),
    "tape.bin": Buffer.from([0, 0, 1, 2, 255]),
  };
  for (const [name, bytes] of Object.entries(files))
    await office.ask(ann, `attach?name=${name}`, new Blob([new Uint8Array(bytes)]));
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("amber lighthouse");
  await expect(hits(page)).toHaveText([
    /^letter/,
    /^mail.*is lit/,
    /^mail.*We met/,
    /^memo/,
    /^note/,
  ]);
  await page.getByText("Not searched: 1 exhibit").click();
  await expect(page.getByText("tape.bin is not a PDF")).toBeVisible();
  await hits(page).first().getByRole("link").click();
  await page.getByText("The words in it").click();
  await expect(page.locator(".page-words")).toHaveText("We met at the amber lighthouse.");
});

test("a search takes in the exhibits that arrive while it is on screen", async ({ office }) => {
  const [ann, ben] = await office.found("Text.", { Ben: "editor" });
  await office.ask(ben, "attach?name=note.txt", new Blob(["An amber lighthouse."]));
  await office.sync(ben, ann);
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("amber");
  await expect(page.getByText("Not searched: 1 exhibit")).toBeVisible();
  await office.ask(ann, "exhibits", { keep_all: true });
  await expect(hits(page)).toHaveCount(1);
  await expect(page.getByText("Not searched")).toBeHidden();
  await visit(page, "Exhibits");
  await expect(page.getByText("All are here.")).toBeVisible();
});

test("the list of dossiers is in natural order, and keeps up", async ({ office }) => {
  const ann = await office.laptop("Ann");
  await ann.ask("identity", { name: "Ann" });
  for (const name of ["Matter 10", "Matter 1"]) await ann.ask("dossiers", { name });
  const page = await office.browse(ann);
  await expect(page.locator(".cards bdi")).toHaveCount(2);
  await ann.ask("dossiers", { name: "matter 2" });
  await expect(page.locator(".cards bdi")).toHaveText(["Matter 1", "matter 2", "Matter 10"]);
});

test("an exhibit that is past a limit is named with the reason, and the others are searched @alone", async ({
  office,
}) => {
  const [ann] = await office.found("Text.");
  const word = (body: string) =>
    zipSync({ "word/document.xml": strToU8(`<w:document>${body}</w:document>`) }, { level: 1 });
  const attached = "--b\r\nContent-Type: image/gif\r\n\r\nGIF89a\r\n".repeat(1001);
  const files = {
    "bomb.docx": word("<a/>".repeat(2_000_001)),
    "chart.docx": word("<w:p><c:chart/></w:p>"),
    "crowd.eml": `From: a@example.org\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n${attached}--b--`,
    "long.txt": `Amber.\n\n${"x\n\n".repeat(2_100_000)}Amber.`,
    "torn.docx": word("<w:p>").slice(0, 50),
  };
  for (const [name, bytes] of Object.entries(files))
    await office.ask(ann, `attach?name=${name}`, new Blob([bytes as BlobPart]));
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("amber");
  await page.getByText("Not searched: 5 exhibits").click();
  await expect(page.getByLabel("Exhibits that were not searched").locator("li")).toHaveText([
    /^bomb.docx is too large/,
    /^chart.docx has pictures, charts/,
    /^crowd.eml has more than 1000 attachments/,
    /^long.txt is so long that only its start was read/,
    /^torn.docx is damaged/,
  ]);
  await expect(hits(page)).toHaveText([/^long.txt/]);
});

test("a mail or a page is quoted with its striking and its raised figures", async ({ office }) => {
  const [ann] = await office.found("Text.");
  const terms =
    "<p>Rent <s>400</s>900, deposit 500<sup>1</sup>, <b class=old>no </b>pets<i hidden> or deposit</i>.";
  const html = `<html><title>Offer</title><style>.old { text-decoration: line-through }</style>${terms}`;
  const mail = [
    "From: clerk@example.org\r\nContent-Type: multipart/alternative; boundary=b\r\n",
    "--b\r\nContent-Type: text/plain\r\n\r\nRent 400900, deposit 5001,\r\n*no *pets.\r\n\r\nA deposit is due.",
    `--b\r\nContent-Type: text/html\r\n\r\n${html}\r\n--b--\r\n`,
  ];
  const files = {
    "mail.eml": mail.join("\r\n"),
    "page.html": html,
    "ruled.html": "<html><style>p > b { text-decoration: line-through }</style><p><b>Void</b>",
  };
  for (const [name, text] of Object.entries(files))
    await office.ask(ann, `attach?name=${name}`, new Blob([text]));
  const page = await office.open(ann);
  await visit(page, "Search");
  await page.getByRole("searchbox").fill("deposit");
  const both = [
    /Rent 4\u03360\u03360\u0336900, deposit 500¹, n\u0336o\u0336 pets\.$/,
    /\[hidden\] or deposit$/,
  ];
  await expect(hits(page)).toHaveText([/^mail.*is due/, ...both, ...both]);
  await page.getByText(/: 1 exhibit/).click();
  await expect(page.getByText("ruled.html has styles that may strike out words")).toBeVisible();
});
