# Requests to sharers

## The problem

A hire needs a project's earlier files, and a wrap needs them gone. Only a sharer can reshare or retract its files, so both took every sharer at a terminal, with the right filter, and nobody could tell who was done.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who signs | Each sharer's daemon, by itself, on an admin's entry | It gives an admin every earlier key, which the requirements forbid |
| | **The sharer, after a review** | Chosen |
| When a request ends | An entry for each acceptance | It can be true while a file from across a partition is still listed, and it is missing after a plain `reshare` |
| | **When the log shows no file that it concerns** | Chosen. `project status` is the same pure function on every device, and needs no sharer online |
| What an acceptance names | The admin's entry | A reshare goes to the whole roster. An admin could add itself between the review and the acceptance |
| | **A hash of the kind, the files and everyone who would gain a key** | Chosen. Any change gives another ID, and the earlier one is refused |

A request that is derived from the log would return when a member leaves and is added again without one. It therefore counts only if it cites every removal of that member.

## What remains

- A sharer cannot decline. Its warning stays until the files are reshared or retracted, or the member leaves the project.
- The files of a removed member stay in `project status` until an admin [discards them](leavers.md), also after their adoption.
- The fault test closes a project only in its `leavers` scenario, with one sharer and no partition.
