# Ending tokens, comparing names, and keeping the root key offline

## Problem

Three faults were seen on real daemons of 0.1.0. A member who had been invited twice returned after its removal with the second token.
`Ben` could join beside `ben`. And the documented set-up left `root.key` on the founder's laptop, which admitted an admin after its own removal.
In each table, only the chosen option was built, and the others were reasoned about.

## Ending a token

| Option | Outcome |
|---|---|
| The inviter deletes its earlier tokens for the name | Misses other admins' tokens, and the records of 0.1.0 have no name |
| Refuse every name that a former member had | Nobody could return under their name |
| Tell the other admins directly | Two admins' laptops may never be awake together |
| **An `Invite` entry in the log** | One small entry for each name and admin. The local record stays as in 0.1.0 |

The entry holds the number of former members with the name. That number only grows, so any later admission ends the token, whoever
signs it and whether or not a removal follows. No rule has to order a removal against an invitation.

## When the inviter may trust its log

My first rule required the state `ready`. It would have broken the README's example: once the second machine has joined but not started
its daemon, the first is `isolated`, and the third could not join. The rule is now "reconciled since the last start or sleep". The only
survivor of a group never reconciles, so a token that it issues in that state works for 10 minutes.

## A rolled-back volume

| Option | Outcome |
|---|---|
| End all tokens at each start | Complete, but a reboot cancels the invitations of 600 editors |
| Name witnesses in the token, and record each use at a majority of them | Every join fails while they sleep, and a new group has none |
| **After a restart, ask a storage device or a majority, at most 4** | One stale peer no longer suffices. A join in a small group can have to wait for another machine |

A use that no answering device has recorded leaves exactly the state of a reboot with an unused token. Only the first option covers it.

## Names

A name is compared without case, normalization, repeated spaces and default-ignorable code points. Look-alike letters of other scripts are
not folded: only admins choose names. A selector does not prefer the exact spelling, since whoever types `ben` may mean `Ben`.
For `list --sharer`, choosing the present member would hide the former one's files, and refusing always would break scripts after every
re-invitation. It refuses only while the former member has listed files.

## The root key and an admin's token

The admission contains the joiner's key, so the root key cannot sign it at `invite`.

| Option | Outcome |
|---|---|
| The root key signs a delegation to the token | Changes the membership rules, and readers of version 1 would not see the admin |
| The daemon keeps the key in memory until the join | For up to 7 days on a laptop, and in its hibernation file |
| **The token's marker stores the path, and the join reads the key again** | The drive has to be connected for the join |

`init` without `--root-key` still writes `root.key`, because scripts rely on it and the program knows no safe place by itself. A removed
device ignores that file but keeps it, since it may be the only copy. That binds no thief: the key cannot be rotated.
