"""Drives real daemons under load and faults, and checks the recorded history against PROMISES.md."""
