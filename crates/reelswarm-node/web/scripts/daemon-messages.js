// The daemon words its messages for the command line. This replaces the options, commands and IDs that the page has a
// control for, or never shows. Advice that needs the command line stays.

import { capitalizeText } from "./format.js";

/** The daemon quotes every name and path, and those must not change. */
const QUOTED_TEXT = /"(?:[^"\\]|\\.)*"/;
const REPLACEMENTS = [
  [/^Failed to deserialize [^:]*: (?:[\w.[\]]+: )?| at line \d+ column \d+$| \(os error \d+\)/, ""],
  [/; `reelswarm [\w -]+` (?:shows|lists) the (?:names and IDs|IDs|queue|versions)/, ""],
  [/there is no (?:job \d+|rule "\w+")/, "it no longer exists"],
  [/\bjob \d+(?= already)/, "another fetch"],
  [/\bjob \d+(?= cannot)/, "this fetch"],
  [/\brule \w+(?= has the same| is for an earlier)/, "another rule"],
  [/\bfile [0-9a-f]{152}/, "this file"],
  [/pass --force/, "select “Stolen or gone for good”"],
  [/pass --keep ID/, "select “Keep”"],
  [/pass --everyone to adopt it/, "choose “All files” to adopt it"],
  [/adopt it too, or pass its ID to discard it/, "adopt it too"],
  [/pass --project NAME, or --everyone for the whole group/, "choose one under “Share with”"],
  [/run `reelswarm watch` with the same options and --project NAME or --everyone/, "use “Choose audience…”"],
  [/(?:to run|with) `reelswarm project add`/, "in Members"],
  [/pass a shorter --name/, "enter a shorter name"],
  [/pass --name/, "enter a name"],
  [/pass its file with --root-key/, "enter its path under “Root key file”"],
  [/pass --offline to use the local index/, "try again once it is ready"],
  [/`reelswarm watches resume \w+`/, "“Resume…”"],
  [/`--follow-links`/, "“Follow links”"],
  [/without --replaces/, "with “Share…”"],
  [/with --device/, "with “Remove device…”"],
  [/`reelswarm invite --device`/, "“Add my device…”"],
  [/`reelswarm remove MEMBER`/, "“Remove…”"],
  [/run `reelswarm reshare[^`]*`/, "use “Reshare”"],
  [/run `reelswarm subscribe DIRECTORY --addressed`/, "add an inbox in Subscriptions"],
  [/run `reelswarm fetch \w+`/, "fetch it"],
  [/run `reelswarm unconfirmed`/, "decide in Members"],
  [/with `reelswarm (?:unconfirmed|enrollment approve)`/, "in Members"],
  [/, or use the full ID if you trust the removed device: \w+/, ""],
].map(([pattern, replacement]) => [new RegExp(`(${QUOTED_TEXT.source})|${pattern.source}`, "g"), replacement]);

export function rewordMessage(message) {
  return REPLACEMENTS.reduce(
    (text, [pattern, replacement]) => text.replace(pattern, (_, quotedText) => quotedText ?? replacement),
    message,
  );
}

export function formatMessage(message) {
  return capitalizeText(rewordMessage(message));
}
