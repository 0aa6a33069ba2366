# An earlier release gave the next version of a project file to the group

## Found

By a test that rolled a sharer back to `8964bde`, and ran `share --replaces` with the ID of a project file.

## Cause

That release knows no audience. Before it signs a version, it checks four things: the replaced file is live or offered, its own member shared it, no unconfirmed entry
lists it, and its version number has a successor. It does not need the file's key.

## Fix

The first three are inputs of the index, which has to stay equal. So every project file ends with a terminal link, whose number is `u32::MAX`, and has its real link in
the wrap before. `62e5c46` and `8964bde` read only the last wrap, and fail before they sign anything. The two releases before them have no `--replaces`.

## Test

`upgrades/earlier_release_cannot_replace_project_file.py`, with both real binaries.

## Attempts and wrong guesses

| Option | Verdict |
|---|---|
| List the real number as `version_number` on this release | Rejected. `list` would differ between releases, which it must not |
| A lost successor with the highest number, which the earlier release would link past | Rejected. It has to be a live file, so every project file would be listed twice |
| Retract such a version from an upgraded sibling | Rejected. The group has the key by then |

## Cost

114 bytes in each `Offer` and `Share` of a project, and 80 bytes less for its attributes. `version_number` in `list` is a placeholder for project files, and the real number has its own field.

The earlier release's error advises a share without `--replaces`, which goes to the whole group like any share there. No format can change that text or stop that share,
since it refers to no project file. `project list` names the devices to upgrade.
