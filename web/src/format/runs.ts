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
    const { chunk, run } = this.find(slot);
    return this.chunks[chunk]?.runs[run].value ?? "";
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
    const lengthened = from === to && runs.length === 1 && this.lengthen(from - 1, runs[0]);
    if (lengthened) return lengthened;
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

  /** What most keystrokes do: adds slots after one, if it has their value. */
  private lengthen(slot: number, { length, value }: Run): Runs | undefined {
    const { chunk, run } = this.find(slot);
    const old = this.chunks[chunk];
    if (slot < 0 || old?.runs[run].value !== value) return;
    const runs = old.runs.with(run, { length: old.runs[run].length + length, value });
    return new Runs(this.chunks.with(chunk, { length: old.length + length, runs }));
  }

  /** The index of the chunk that holds a slot, and of the run within it. */
  private find(slot: number): { chunk: number; run: number } {
    let [chunk, run] = [0, 0];
    while (this.chunks[chunk]?.length <= slot) slot -= this.chunks[chunk++].length;
    const runs = this.chunks[chunk]?.runs ?? [];
    while (runs[run]?.length <= slot) slot -= runs[run++].length;
    return { chunk, run };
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
