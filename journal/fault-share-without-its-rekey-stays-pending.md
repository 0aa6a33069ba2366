# A share stays pending after its sharer's database is restored

Found by the reviewer of the checks, in the simulators.

## How it showed

In seed 3872 of the fault simulator at `79d07f7`, a device removed another, shared a file and got a restored database.
Three devices fetched the copy, and none pinned it.

## Cause

Not verified. The `Share` had spread, but probably not the `Rekey` that its key is wrapped under, and a holder pins only
once it has that.

## Fix

Not fixed. The sharer could fail such a share once it has reconciled.

## Test

None in CI: the seeds that show it change with the protocol.
