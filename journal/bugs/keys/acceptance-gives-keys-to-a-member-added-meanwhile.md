# An admin who joined a project during an acceptance got its earlier keys

## How it showed

A sharer accepted a request for a hire's history. The admin added itself to the project while the first grant was being written, and could then read 99 of the 100 files. The sharer had reviewed only the hire.

Pausing the sharer's daemon after its first write did not show it: 160 files were reshared before the addition arrived. A frozen volume did at the first attempt, so a slow disk or a large project suffices.

## Cause

The request's ID was compared once. Each later write of up to 32 grants used the roster of its own moment.

## Fix

`ReshareBatch` carries the members that the project had at the comparison, and the replica refuses it in the step that signs if there is any other. The remaining files form a new request, which names the new member.

## Test

`projects/acceptance_gives_no_key_to_a_member_added_meanwhile.py`.

## Cost

One pass over the current devices for each write of an acceptance.
