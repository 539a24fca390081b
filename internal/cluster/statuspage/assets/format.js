// Converts values to text.

export function formatCount(count) {
  return count.toLocaleString("en-US", { maximumFractionDigits: count < 10 ? 1 : 0 });
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = byteCount < 1024 ? 0 : Math.floor(Math.log2(byteCount) / 10);
  return `${formatCount(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatByteRate(bytesPerSecond) {
  return `${formatBytes(bytesPerSecond)}/s`;
}

// A duration of 0 was not measured.
export function formatSeconds(seconds) {
  if (!seconds) return "–";
  if (seconds < 1e-3) return `${formatCount(seconds * 1e6)} µs`;
  return seconds < 1 ? `${formatCount(seconds * 1e3)} ms` : `${formatCount(seconds)} s`;
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}
