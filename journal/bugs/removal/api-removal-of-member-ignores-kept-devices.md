# `POST /v1/remove` removed a device that the request kept

Found by the tests of the clients.

## How it showed

`{"member": "ben", "kept_devices": [LAPTOP]}` replied 200, and removed the laptop permanently.

## Cause

`kept_devices` and `should_keep_admitted` apply only to the removal of a device. The command line required `--device` for
them, and the API did not.

## Fix

The removal and its preview fail with a usage error if either is set without `device`. An empty `kept_devices`, which the
web page sends, is accepted.

## Test

The script, which fails without the fix, and its control.

## Cost

None.
