# The additional frames of a second render extended the first

Found by a second reading of trees.

## How it showed

A recursive watch shared frames 1 to 3 singly, and then frames 1 to 4 of another render. The subscriber had frames 1 to 3 of the first and frame 4 of
the second under their plain names, which a player opens as one sequence.

## Cause

A subscription chose each name by itself, and frame 4 had no earlier version.

## Fix

A frame gets a timestamp if another frame of its sequence has one. That alone fails for a render that starts earlier, because a watch shares in the order
of the paths, and seals four items at once. A watch therefore shares a new frame only after the sealing of each changed one, which costs a quiet period.

## Other attempts and what remains

Compared by reasoning only. The subscriber could wait for further shares, but cannot know when the sharer has finished. A link from the new frame to its render needs
a new field in the entry. The sequence as one share is the right unit, but needs [a source of selected files](../../trees.md#what-is-an-item).

Two renders without a common frame look like one that has continued. A render that starts earlier still mixes if it comes from `share` or another watch.

## Test

`trees/second_render_does_not_extend_the_first`, whose second render is longer at both ends, and a unit test of the names.

## Cost

After one frame is repaired, the frames that extend the same render get timestamps too.
