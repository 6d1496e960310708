/** Rolls that follow from a seed, which is not zero. */
export function dice(seed: number) {
  return (sides: number) => (seed = (seed * 48271) % 0x7fffffff) % sides;
}
