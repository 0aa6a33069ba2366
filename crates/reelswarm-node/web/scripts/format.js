// Converts values to display text.

const SIZE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const SIZE_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function formatSize(sizeBytes) {
  const roundedBytes = Number(Math.round(sizeBytes).toPrecision(3));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(roundedBytes, 1)) / 3), SIZE_UNITS.length - 1);
  return `${SIZE_FORMAT.format(roundedBytes / 1000 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

export function formatRate(bytesPerSecond) {
  return `${formatSize(bytesPerSecond)}/s`;
}

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.ceil(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** `unixSeconds` may come from another member's clock and exceed the range of `Date`. */
export function formatTime(unixSeconds) {
  const date = new Date(unixSeconds * 1000);
  return Number.isNaN(date.getTime()) ? "Unknown" : TIME_FORMAT.format(date);
}

/** The API encodes a path that is not UTF-8 as an array of bytes. */
export function formatPath(path) {
  return Array.isArray(path) ? new TextDecoder().decode(Uint8Array.from(path)) : path;
}

export function formatBaseName(path) {
  return formatPath(path).split("/").findLast(Boolean) ?? "/";
}

export function formatId(id) {
  return id.slice(0, 12);
}

/** Maps strings that differ only in case, accents or Unicode normalization to one string. */
export function foldText(text) {
  return text
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "")
    .toLowerCase();
}

export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** A current member can have the name of a former one. */
export function formatSharer(name, isRemoved) {
  return isRemoved ? `${name} (former)` : name;
}
