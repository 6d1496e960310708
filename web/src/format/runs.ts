// A value for each of a row of slots, run-length encoded. It is never changed in place, and a
// changed copy shares all but a few short chunks with the original.

export interface Run {
  length: number;
  value: string;
}

export interface Stretch {
  from: number;
  to: number;
  value: string;
}

interface Chunk {
  length: number;
  runs: Run[];
}

const CHUNK_RUNS = 128;

export class Runs {
  private constructor(private readonly chunks: Chunk[]) {}

  static blank(length: number): Runs {
    return new Runs(chunksOf([{ length, value: "" }]));
  }

  /** The value in a slot, which is empty beyond the end. */
  at(slot: number): string {
    return this.between(slot, slot + 1)[0]?.value ?? "";
  }

  /** All the stretches within a range, cut to it. No two neighbours have the same value. */
  between(from: number, to: number): Stretch[] {
    const found: Stretch[] = [];
    let start = 0;
    for (const chunk of from < to ? this.chunks : []) {
      if (start >= to) break;
      if (start + chunk.length <= from) start += chunk.length;
      else
        for (const { length, value } of chunk.runs) {
          const [first, end] = [Math.max(from, start), Math.min(to, (start += length))];
          if (first >= end) continue;
          if (found.at(-1)?.value === value) found.at(-1)!.to = end;
          else found.push({ from: first, to: end, value });
        }
    }
    return found;
  }

  /** Puts some runs in place of a range. */
  replace(from: number, to: number, runs: Run[]): Runs {
    const { chunks } = this;
    let [first, start] = [0, 0];
    while (first < chunks.length - 1 && start + chunks[first].length <= from)
      start += chunks[first++].length;
    let [last, end] = [first, start + chunks[first].length];
    while (last < chunks.length - 1 && end < to) end += chunks[++last].length;
    const [before, after] = [this.between(start, from), this.between(to, end)];
    const middle = chunksOf([...before.map(runOf), ...runs, ...after.map(runOf)]);
    return new Runs([...chunks.slice(0, first), ...middle, ...chunks.slice(last + 1)]);
  }
}

function runOf({ from, to, value }: Stretch): Run {
  return { length: to - from, value };
}

/** Chunks of about equal size, so that splitting one does not leave a sliver. */
function chunksOf(runs: Run[]): Chunk[] {
  const joined: Run[] = [];
  for (const { length, value } of runs) {
    if (joined.at(-1)?.value === value) joined.at(-1)!.length += length;
    else if (length) joined.push({ length, value });
  }
  const size = Math.ceil(joined.length / Math.ceil(joined.length / CHUNK_RUNS));
  const chunks: Chunk[] = [];
  for (let index = 0; index < joined.length; index += size) {
    const runs = joined.slice(index, index + size);
    chunks.push({ length: runs.reduce((sum, { length }) => sum + length, 0), runs });
  }
  return chunks;
}
