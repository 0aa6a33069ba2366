# `watch` froze the daemon while the volume of a subscription hung

Found by the tests of the operator's tools.

## How it showed

`watch` on a local directory never returned, and after two attempts neither did `status`.

## Cause

The handlers compared the rules' directories on a worker of the runtime, without a timeout.

## Fix

The comparison runs on its own thread. After 10 s, only the paths are compared.

## Test

The script, which fails without the fix.

## Cost

A link or a second mount on a volume that hangs is not noticed until the watch next starts.
