# An unavailable metrics address stopped the daemon

Found by the tests of the operator's tools.

## How it showed

After DHCP changed the machine's address, the daemon exited 1 at each start, because `metrics_listen` had the old one.

## Cause

A failed bind ended the whole API server.

## Fix

The daemon runs, tries the address every 5 s, and names the key in `status` and `doctor` meanwhile.

## Other attempts and what remains

The metrics do not follow to the new address: they have no authentication, and the scraper has the old address too.

## Test

`daemon_runs_and_warns_until_the_metrics_address_is_available`.

## Cost

None.
