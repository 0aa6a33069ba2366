# `remove` took a late holder's last copy on the word of a late witness

Found by the tests of the operator's tools.

## How it showed

The last holder and another laptop were off at a retraction. The holder still announced its pin after the admin's grace period had
ended, and was then turned off. `remove` exited 0, and `recover` failed with a third of the holder's period left.

## Cause

A pin counted as ended if the grace period had ended on any one device since the last contact with the holder. On a device that
received the retraction late, it ends late, which says nothing about the holder's.

## Fix

Witnesses report when each retraction arrived, in the new query `RetractionAges`, and the admin's device applies one grace period to
the earliest arrival. A pin that was announced after that end counts until the holder has been silent for a grace period.

## Other attempts and what remains

The finder proposed not to ask witnesses about a retraction that the admin's device has dated. That leaves the same loss if the admin's
device is the late one, which `--late-admin` shows, or has no record. A holder that received the retraction late, and stopped before
the earliest grace period ended, still looks like any laptop that was off at the expiry.

## Test

`removal/refuses_last_holder_despite_late_witness.py`, which fails without the fix, its `--late-admin` and its control.

## Cost

The removal of a stopped device that announces such pins waits for up to 8 witnesses, for at most 10 s, and each reads its audit record.
A witness whose clock has jumped ahead can make it need `--force` until the holder has been silent for a grace period.
