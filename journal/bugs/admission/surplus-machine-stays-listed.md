# A machine without a slot stayed listed for approval

## How it showed

Three machines used a token for two. After the approval of the second, `status` still told the member to approve the third, which `enrollment approve` then refused.

## Cause

A request was dropped only 15 minutes after its last accepted repetition.

## Fix

Requests are dropped once the member has as many devices as their token allows.

## Test

`enrollment/crashes_and_disk_images_cost_no_slot.py`.

## Cost

None.
