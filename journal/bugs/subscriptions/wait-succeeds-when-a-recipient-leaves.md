# `delivery --wait` exited 0 when the last missing device left its site or project

## How it showed

A cut was sent to a site of two devices, one of which was off. Its removal ended a running `--wait` with exit code 0, above a table that listed it as `failed`. `project remove` did the same to a send to a project.

## Cause

A site and a project stand for their present devices and members. Only a recipient that was named stays after its removal.

## Fix

A running `--wait` exits 1, and names the device, if the recipients become fewer and a missing device is no longer among them.

A later command still counts the present ones. The log does not order a removal against a send, and counting every removed device would make each send to its site wait forever.
A list of the site's devices in the send would cost 16 entries for 800.

## Test

`delivery/wait_fails_when_a_missing_recipient_leaves.py`.

## Cost

None. A device that leaves within the same one-second poll in which another joins is missed.

## What held

No `verified` came from playback, `--include` (also of every item in turn), a cancelled or failed fetch, `--latest` of a replaced version, or a file of the same name and size in the inbox. An output of `8964bde` counted after the upgrade.
Deleting the entry database of the sharer or of a recipient changed no answer. `--wait` exited 6 at a retraction, and 8 when its daemon stopped.
