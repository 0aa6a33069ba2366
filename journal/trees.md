# Trees

The design of `watch --recursive` and `subscribe --preserve-paths` is in [the manual](../docs/trees.md).
