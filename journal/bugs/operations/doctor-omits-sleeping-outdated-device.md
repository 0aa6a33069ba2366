# `doctor` omitted a sleeping outdated device

Found by the tests of the operator's tools.

## How it showed

A laptop slept during a rolling upgrade. After the admin's own upgrade, `doctor` said nothing about its version.

## Cause

Versions are only in memory, and a device without one was dropped from the list.

## Fix

An admin's `doctor` names the devices whose version is unknown.

## Test

`device_whose_daemon_has_never_answered_has_an_unknown_version_and_is_not_outdated`.

## Cost

None.
