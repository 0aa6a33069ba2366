"""Checks a history against PROMISES.md. It reads nothing but the history file."""
