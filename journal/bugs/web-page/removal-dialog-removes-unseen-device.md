# A removal included a device that its dialog had never shown

Found by the tests of the clients.

## How it showed

While "Remove device…" was open, the target admitted a device. Remove then removed that one too, and the notice named only the target.
A member that a stolen admin admitted meanwhile was named neither by the dialog nor by the result. The prompt of `remove --device` had the
first of these faults.

## Cause

The preview was loaded only when an option changed, and the removal computes a new plan. The page dropped the reply's `admitted_devices`
and `admitted_members`.

## Fix

After the confirmation, the page and the command load the plan again, and remove nothing if its devices differ from those shown. The page's
result names the further devices that were removed, and the members that stay.

## Other attempts and what remains

Comparing the whole preview was rejected: a thief who keeps sharing or retracting changes it before every click, and would block the
removal. The files of a preview are therefore those at its loading. A device that the admin's daemon learns of between the second preview and the
removal is still removed, and is named in the result. Closing that interval needs the reviewed device IDs in the request.

## Test

`test_removal_stops_at_a_device_that_was_admitted_while_its_dialog_was_open` and
`test_removal_reports_a_member_that_was_admitted_while_its_dialog_was_open` in `tests/browser`, and
`removal/prompt_removes_only_shown_devices.py`.

## Cost

One more preview for each confirmed removal of a device. A thief who keeps admitting devices can make the confirmation fail repeatedly;
`remove --yes` and the removal of the member do not compare.
