// Where some wordings of one sentence differ, so that a reader need not compare them word by word.

export interface Part {
  text: string;
  /** Whether any of the other wordings lacks it at that place. */
  differs: boolean;
}

/** Comparing is quadratic, so what is left between the common ends is compared only up to this. */
const COMPARED_WORDS = 300;

/** Cuts a text into the words that all the others share with it, and those that they do not. */
export function contrast(text: string, others: string[]): Part[] {
  const words = wordsOf(text);
  const shared = others.map((other) => sharedWith(words, wordsOf(other)));
  const parts: Part[] = [];
  for (const [index, word] of words.entries()) {
    const differs = shared.some((it) => !it[index]);
    if (parts.at(-1)?.differs === differs) parts.at(-1)!.text += word;
    else parts.push({ text: word, differs });
  }
  return parts;
}

function wordsOf(text: string): string[] {
  return text.match(/[\p{L}\p{M}\p{N}]+|[^]/gu) ?? [];
}

/** For each of our words, whether it is in a longest common subsequence. */
function sharedWith(ours: string[], theirs: string[]): boolean[] {
  const shortest = Math.min(ours.length, theirs.length);
  let [start, end] = [0, 0];
  while (start < shortest && ours[start] === theirs[start]) start++;
  while (start + end < shortest && ours.at(-1 - end) === theirs.at(-1 - end)) end++;
  const shared = ours.map((_, index) => index < start || index >= ours.length - end);
  const [one, other] = [ours, theirs].map((words) => words.slice(start, words.length - end));
  if (Math.max(one.length, other.length) > COMPARED_WORDS) return shared;

  const lengths = Array.from({ length: one.length + 1 }, () => new Uint16Array(other.length + 1));
  for (let i = one.length - 1; i >= 0; i--)
    for (let j = other.length - 1; j >= 0; j--)
      lengths[i][j] =
        one[i] === other[j]
          ? lengths[i + 1][j + 1] + 1
          : Math.max(lengths[i + 1][j], lengths[i][j + 1]);
  for (let [i, j] = [0, 0]; i < one.length && j < other.length;) {
    if (one[i] === other[j]) [shared[start + i++], j] = [true, j + 1];
    else if (lengths[i + 1][j] >= lengths[i][j + 1]) i++;
    else j++;
  }
  return shared;
}
