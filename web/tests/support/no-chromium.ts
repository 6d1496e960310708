// The last word of a run that found no browser, so that nobody takes it for a full one.

const WARNING = `THE EDITOR WAS NOT TESTED IN A BROWSER, because no Chromium was found.
Install Chromium, or run \`npx playwright install chromium\` in web/, or set CHROMIUM to its path.
Then run \`make test-editor\`.`;

export default function warn() {
  if (process.env.CI) throw new Error(WARNING);
  console.warn(`\n${WARNING}`);
}
